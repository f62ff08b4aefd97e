# An evicted host with `--attach` stays

Status: open.

- **Found by** an independent test of 0.3.0.
- **How it showed.** It never exits, and each later worker ends as preempted without a step.
- **Cause.** Only a notice ends such a host, while the eviction marks each of its workers as leaving.
- **Fix.** None has been tried. Let the eviction of the whole host end it.
- **Test.** Scenario 7406, which is expected to fail.
- **Cost.** None yet.
