# Slurm's script misjudges the end after a lost node

**Found by** an independent review of the operator's tools.

**How it showed.** One node was lost, and the other finished the job. The script then requeued it after a notice, and exited with 137 after a kill.

**Cause.** It goes by the hosts' exit codes, and never asks whether the job has finished.

**It is open.** Exiting with 0 whenever `status` says `finished` was rejected. The lost node may have been saving the model after its loop, and the script can't tell. A needless requeue or failure is the safer mistake.
Having each node note the step at which its host ended was rejected too, since a node that is lost writes nothing.

**Test.** Scenario 4010 in tests/attacks is expected to fail.
