# `instep timeline` fails after a takeover

Status: fixed.

**How it showed.** The leader of a job that waited for workers was replaced. The new one knew none of the last steps, and the command ended with an error that said so.
An independent review of `17b4704` found it.

**Cause.** A step's times were kept only in the memory of the leader that committed it.

**Fix.** The leader sends each step's trace to three of the step's hosts. They keep the last 16, and give them to the next leader, without the steps that it has given up. Traces are not saved,
so they are gone if those hosts are lost together with the leader, as in a restart of the whole job.

**Test.** `a_new_leader_has_the_timeline_of_the_last_steps` in `crates/sim/tests/scripts/open_waits.rs`, and `test_a_new_leader_has_the_timeline_of_the_last_steps` in `tests/test_monitoring.py`. Both fail without the fix.

**Cost.** Two new messages. One goes to three hosts in every step, and has about 50 bytes for each host of the job. The other goes back once for each takeover, with 16 traces and their memberships.
