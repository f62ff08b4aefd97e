# `instep keep` and a dry run vouched for data that they had not read

Status: fixed.

- **Found by** an independent review of suspected losses.
- **How it showed.** `instep keep` printed the last step of a stopped job whose snapshot was deleted or damaged (7004). `instep store --dry-run` said that the data could be reached, with a rotten slice or while every read was refused (7010). The exports failed.
- **Cause.** The first believed the commit record, and the second a listing. A job without members is never scrubbed.
- **Fix.** Both wait for the leader to read every needed object, by the same code that verifies the store for the last hosts. Only reads that began after the command count. A running job needs none: its kept step has just been [read back](../reading-back.md), and its members would save the state anew.
  The dry run doesn't read the older kept steps, which may be a hundred states, and now says so. The move reads them.
- **Test.** Scenarios 7004 and 7010, and two scripts in crates/sim/tests/scripts/store_verification.rs.
- **Cost.** On a job without members, each command reads the state once through the leader. That is 13 s for 15.8 GB at 10 Gbit/s, by calculation.
