# Second reading: stops, kept steps, groups and sweeps

Status: record.

An independent review read every change to an existing test since 5bb1e376, none of which it had written. **Three were looser, and are undone.** Two of those were not titled as replacements.

| commit | change | verdict |
| --- | --- | --- |
| a5fc34b1 | A script no longer demanded that a requested step is kept before the next is agreed, but only that some step is within 30 s. | Looser, and undone. It passes as it was, now that `Script::ask` tells the oracle which step the leader has chosen. |
| f6ebd415 | A sweep needed one host that left for a version, and not more than ten. | Looser, and undone. Its three parts have 19, 15 and 19. |
| f9a236c8 | The bytes over the bus leave out snapshots, and count every step. | The upper bounds are stricter. For eight processes the lower one had moved from each step to the mean, and is put back. |
| f6ebd415 | The oracle counts a member that becomes a spare as staying. | Right, since a worker takes its place in the same entry. |
| ca60c477, 2e8d1b41, 25d614d3, e8d009a0 | Tests give `instep resume` where a restart lifted a stop. | They demand the same afterwards, and one demands that a restart keeps the stop. The oracle accepts a kept step only if a leader has chosen it. |
| d2a26b91, f1c25285 | Tests of the wait for a kept step prevent its being overtaken. | The same faults and demands. The expected failure that went is back as a passing test, with its limit of 3%, timed after a warm-up. |
| 458cf42a | A moved tensor's old pages need not be free. | Right: free pages still fault when they are read. |
| 12fb2890 | Workers die 2 ms after their notice. | Stricter, since no other worker is started. |
| 388a198f | A third host comes after the removal. | Both scripts still reach their stall, and a new one covers a host that is there before. |
| 442d00b0 | The long run trains a part of DistilGPT2's first layer, in float32. | The limits are the same, and the rate is five times as high. |
| b7f4deb0 | The oracle doesn't count copies for a record that only marks one as lost. | Right: that record relies on nothing new. Its new steps are still judged, and so is the time until the repair. |
| 0f39df5b | A sweep goes on until a seed has a reload. | The same seeds are checked first, and every further one is checked too. It would not notice that reloads had become ten times as rare, which was never its purpose. |
| 2a8549ff, 5bf60524 | The oracle judges passes, and unlogged steps. | New demands. A member with one pass is judged as before. |
| 72b54894, 5e0596e2, e800bea4, c8a336d8 | A wait for the page's refresh, a count of joiners in place of epochs, a fourth digit, and another refused collective now that the first is allowed. | None is looser. |
