# Slurm's script misjudges the end after a lost node

Status: open. It is fixed but for one case, which has an expected failure.

**Found by** an independent review of the operator's tools.

**How it showed.** One node was lost, and the other finished the job. The script then requeued it after a notice, and exited with 137 after a kill.

**Cause.** It went by the hosts' exit codes, and never asked whether the job had finished.

**What was rejected.** Exiting with 0 whenever `status` says `finished`: the lost node may have been saving the model after its loop. And having each node note the step at which its host ended, since a node that is lost writes nothing.

**Fix.** The script already asks for the status every 2 s, and now notes the nodes that are there while the job is unfinished. It exits with 0 if the job has finished, and all nodes of the last such note have exited with 0.
A node that is lost within 2 s of the end, or 12 s if it vanishes in silence, still causes a needless requeue or failure. That is the safer mistake.

**Test.** Scenario 4010 in tests/attacks, and 4019 for a node that is lost after the loop. Scenario 4020 loses one in the last step, and is expected to fail.
