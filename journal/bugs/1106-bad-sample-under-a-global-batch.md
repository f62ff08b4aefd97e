# A bad sample was never named under a global batch

Status: fixed.

**Found by** an independent review of the core.

**How it showed.** Four hosts gave one sample up 625 times, and no error named it.

**Cause.** Blame needed failures at three steps, to rule out a data server that is down. Under a global batch the sample stays in one step.

**Fix.** The error of a worker that keeps giving up names its samples. We also let the leader blame samples if at most half of a step's were suspects, and undid that, since it caused 2401.

**Cost.** None is known.

**Test.** Scenario 1106.
