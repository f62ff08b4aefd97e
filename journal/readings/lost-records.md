# Second readings: a wait for records whose loss the store's log shows

An independent review, which wrote none of the code, judged the tests that [this fix](../bugs/log-of-lost-records.md) replaced. The rule is that of
[first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `7d9db5c2` | The oracle allows a wait for records that the log shows to be lost | Accepted. The old oracle demanded that such steps be committed again. The wait is allowed only if a store really took a record with later steps than any in sight, so a job that has lost no record is judged as before. It is **somewhat wider** than the runtime's rule: any listed object that is two steps ahead will do, whatever its name says. The oracle doesn't demand the wait, so only the scripts in `lost_records.rs` would notice its removal |
| `7d9db5c2` | Three scripts hide the store's objects from a stray run until it has put its fence | Accepted. They needed that run to go on beside a log that showed lost records, which was the bug. Their faults and assertions are unchanged. With `rival-below-the-fence`, `rival-below-a-late-put` and `step-carried-past-a-second-history` planted in one build, the oracle objects in all three |
