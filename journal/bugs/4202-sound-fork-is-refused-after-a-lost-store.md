# A sound fork is refused after a lost store

Status: fixed.

- **Found by** an independent review of the newest fixes to the core and the commands.
- **How it showed.** Once a fork has given up a lost store, although no step was lost, the same `instep fork` fails. 0.2.0 says that the fork exists.
- **Cause.** Since the fix of 4103, `has_lost_steps` in crates/cli/src/fork/mod.rs holds for any accepted loss.
- **Fix.** A record that gives up its last state marks its `Origin`, and only that mark is refused. A fork of an earlier release has no mark, and must still have the step.
- **Test.** Scenario 4202 in tests/attacks.
