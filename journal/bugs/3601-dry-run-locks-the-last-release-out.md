# A dry run locks the last release out again

Status: open. It is fixed but for one case, which has an expected failure.

- **Found by** an independent review of the newest fixes to the core and the operator's tools.
- **How it showed.** After this version's `instep recover --dir` without `--accept-data-loss`, 0.2.0 refuses the ledger of its job, be it killed, stopped or finished. The guard 3203 fails too.
- **Cause.** The dry run still claims the office in the ledger. Since the fix of 3001, `Body::Term` (job_state/entry.rs) is always written with `keeps_stop`, and 0.2.0 denies unknown fields.
- **Fix.** The entries that a leader writes before its fence leave out the fields that 0.2.0 lacks, while those have their defaults (format/later_fields.rs). That covers a claim, a reserve and a forecast. `skip_serializing_if` would have broken the positional encoding of the messages.
- **Cost.** These rare entries are encoded twice, with the crate `rmpv`, which only the tests used before.
- **What is left.** 0.2.0 still refuses the ledger if a dry run replaces a forecast there with one that has kept steps at risk, or a step of another history.
- **Test.** Scenario 3601 in tests/attacks, and a test of each such entry in format/tests.rs. `a_dry_run_that_finds_kept_steps_at_risk_writes_no_later_field` there has what is left, and is expected to fail.
