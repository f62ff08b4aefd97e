# Second readings: the limits of the promises

Each replaced test was read by someone who had written neither it nor the fix. The questions were whether the old test was really wrong,
and whether the new one is as strict.

| commit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| Replace test: a damaged record that nobody has is passed over only by command | Yes. It demanded going on in a state that looks the same as [L13](../bugs/l13-damaged-newest-record.md) or [K28](../bugs/k28-store-without-a-readable-record.md). | The scripts and the test on real processes are. They keep their assertions, and demand that the command gives no step up. The outside check now accepts this wait after any damage to records that comes with another fault, since it can't tell who has the record. It still demands that no step is lost. |
| Replace test: the oracle knows that two leaders may carry out one command | Yes. It dropped steps that were committed after the command, which no operator had given up. | Yes. It counts fewer steps as given up, and so protects more. A new script shows the case. |
| Replace test: no script needs a new process to believe a ledger that names no host | The six scripts relied on [L6](../bugs/l6-ledger-from-before-the-first-host.md) for their set-up. The deleted `a_new_job_needs_no_operator_if_its_leader_dies_before_the_first_host_arrives` demanded something that the documents promised. But a coordinator can't tell that case from L6, so the test and the fix exclude each other. | The six are. The deleted one has no equal: that availability is the cost of the fix. The oracle allows the new wait even if a standby has followed the job, which is more than it must. Scripts demand that no operator is needed then, and two were added: a rolling restart, and a pause of the only coordinator. |
| Replace test: refuse a late defaultdict whose default is no literal | Yes. It demanded the refusal of a state that can be restored exactly. | Yes. It demands the same error for a default that can't be saved, and a new test resumes a job with the old one. |
