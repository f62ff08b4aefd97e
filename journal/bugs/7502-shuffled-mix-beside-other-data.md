# A shuffled mix was missed beside other data, and stranded a saved job

Status: fixed.

- **Found by** an independent test of [the plan of the data](../data-plan.md), before its release.
- **How it showed.** A trainer's data set kept a mix and its two sets as attributes, and the mix's weights were ignored again (7502). A job that 0.3.0 had begun on a shuffled mix was refused, and so was the program of its hint (7504).
- **Cause.** Only the first of the stated data was checked for a shuffle, and the sets of a mix were stated too. The refusal made no exception for a job that could no longer have another order.
- **Fix.** Every stated mix is checked, and a trainer leaves out the sets that are in one. A job that 0.3.0 began on that mix goes on as it began.
- **Test.** Scenarios 7502 and 7504 in tests/attacks.
- **Cost.** The orders that 0.3.0 saved for a mix's stages stay in the state.
