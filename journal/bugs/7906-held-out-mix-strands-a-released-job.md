# A held-out mix stranded a job of 0.3.0

Status: open.

- **Found by** an independent test of the data's plan.
- **How it showed.** Every run was told to keep a mix that the steps only evaluate.
- **Cause.** 0.3.0 saved such a mix as it did one that the job trains on, and a process that has not made it yet looks like one that has dropped it.
- **Fix.** The job is still refused, since its state can't tell the two apart. The hint and the changelog now say to keep the mix in a global variable too.
- **Test.** Scenario 7906 is expected to fail. Scenario 7920 follows the hint.
- **Cost.** One line in such a program.
