# An outage is blamed on sound samples

Status: fixed.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** Under `global_batch`, while the data server was down, status advised to leave some sound samples out, and after 60 s every worker failed with an error that named them. It is new since 0.2.0.
- **Cause.** `FailingSamples::count_failure` (crates/protocol/src/coordinator/step/failing_samples.rs) takes samples that are no suspects for readable ones, although only an attempt's first abort is counted.
- **Fix.** The leader no longer blames samples under a global batch, where nothing shows that others can be read. The worker's own error names them.
- **Test.** Scenario 2401.
