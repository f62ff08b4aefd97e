# Work on rank 0 removed every member in turn

Status: fixed.

**Found by** an independent review of the core.

**How it showed.** Three seconds of work before a `broadcast` removed 15 of 16 members.

**Cause.** The work passed to each new rank 0, and the limit grew only for the holder of slow samples.

**Fix.** Each removal for lateness doubles the limit for the rest of the step. If a successor of rank 0 was late too, and then finished, the leader gives rank 0 twice that time in later steps, so that periodic work causes removals only once.

**Cost.** A second member that hangs in the same step, or a rank 0 that hangs after such work, is waited for longer. A new leader learns the time anew.

**Test.** Scenario 1105.
