# A dry run hides the kept steps that a working store lacks

Status: fixed.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** `instep store --none --dry-run` printed "Nothing would be given up". `--accept-data-loss` then gave up two kept steps that stopped hosts had whole.

**Cause.** `due_forecast` (operator/decisions.rs) ignores damaged kept steps, and `PendingChange::leave_behind` (store/change.rs) ignores the forecast.

**Fix.** A forecast lists the kept steps that are at risk: all of them if a store is given up, and otherwise those that are known to be damaged.
A move succeeds without a kept step only if the ledger's last forecast, if it has one, names that step. Before the leader gives one up, it also asks for the forecast on the operator's machine, as recovery does.
A dry run reads no kept step, so damage that only the move finds makes that move fail, and the next dry run names it.

A dry run also succeeded with a malformed URL, since only the test of the new store read it. The command now checks the URL's form first. A dry run still doesn't test the new store.

**Test.** Scenario 2207 in tests/attacks, `a_move_succeeds_without_a_kept_step_only_if_the_last_dry_run_has_named_it` in the simulator, and `test_a_dry_run_refuses_a_malformed_url`.

**Cost.** A forecast has one more saved field. After a dry run, however old, a move that would lose a further kept step needs another dry run.
