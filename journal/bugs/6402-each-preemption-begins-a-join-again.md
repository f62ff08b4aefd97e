# Each preemption begins a join again

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** A joiner downloaded 823 MB for a state of 144 MB, and was not admitted.
- **Cause.** Below eight donors a slice has one holder, and its loss drops the whole copy.
- **Fix.** None has been tried. Give every slice two holders, and use the store after one failure.
- **Test.** Scenario 6402, which is expected to fail.
- **Cost.** None yet.
