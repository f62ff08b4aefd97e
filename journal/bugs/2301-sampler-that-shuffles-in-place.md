# A sampler that shuffles in place had another order after a restart

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** 9 of 32 items were left out of an epoch, and as many came twice.
- **Cause.** A probe for the sampler's state drew with another epoch's seed, and stood for a missed epoch.
- **Fix.** The probe is gone. A process draws the order of every epoch that it has missed.
- **Test.** Scenario 2301 in tests/attacks.
- **Cost.** A joiner runs a sampler of the program's own once for each past epoch.
