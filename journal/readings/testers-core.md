# Second readings: the scripts of a sole survivor, the oracle's rule for spares, and a drill

An independent tester of the core, who wrote none of these changes, judged them by the rule of [first-round.md](first-round.md): the old test must have been wrong,
and the new one must be as strict. The old forms of the first three were also put back and run.

| commit | change | verdict |
| --- | --- | --- |
| `81625775` | A sound survivor with a notice must lose no step, and need not commit its snapshot | Accepted. The old script was expected to fail, and still does. It demanded a commit on one hash, which D16 forbids for the drifted survivor that looks the same. The new one is stricter about data, since it destroys both disks after the same 30 s and demands step 6. It is **weaker about waiting**, since it allows `instep recover`. That is [recorded as the fix's cost](../bugs/drift-that-nobody-else-has-hashed.md) |
| `ade2f371` | The oracle excuses a spare's load for a dispute, also after one for an unknown result | Accepted. Its comments gave each cause one load, but both used the same count. With the old oracle every script passes at its usual timings. With 60 timings, `a_spare_that_replays_the_step_only_after_the_survivor_is_lost_is_compared_with_the_survivors_hash` fails under the old one and passes under the new. The new rule is **somewhat wider** than that case: it doesn't check that the dispute began after the first load. It still needs an `apply` that has gone wrong, and refuses a third load |
| `f8b67780` | The set-up holds back only reports that have a member's hash | Accepted. A held message holds up its whole connection, so the old filter also silenced every spare and replacement for good once it reported a replay. With it, 18 scripts fail, most of them by waiting for such a host. The members' hashes are held as before, for the same attempts. Older scripts with a spare or a joiner now hear that worker, as they would on a real connection |
| `2bfe66bf` | A script discards only the hashes of the members that it kills | Accepted, from reading. `Script::discard` is meant only for a connection that is reset, and the spare's was not. The range is now the one that is killed. Only one caller has a spare, and its demands are the same |
| `65accdd5` | A script's last part becomes an argument | Accepted, from reading. The old script makes the same calls in the same order, with the same demands. A second script is added |
| `0bee870f` | The drill of a trace gets cores of its own | Accepted, from reading. Its workload, times, seed and demands are the same, and `make test` still runs it. The test was not shown to be wrong, since none of the 80 recorded runs failed. It no longer runs on starved cores, where no promise says that a host joins within 2 s |

**A fault in a set-up.** With `INSTEP_SIM_TIMINGS=60`, `nor_does_it_if_its_loop_ends_just_as_the_survivor_is_removed` panics in `apply_with_hashes_of`, because host 0 has no worker left to look at.
The oracle does not object, and the usual timings pass.

**`fdb37528`, hosts that must survive full disks are started that way: accepted, from reading the change and the failure's logs.** The old set-up was wrong: its restart of host 2 came after step 20, so the disks were filled before the new workers attached, and the file size limit that imitates a full disk also forbids sizing a worker's shared memory (`ftruncate` on a memfd), which a real full disk does not; the agent turned both workers away (that cause is inferred from the code, since its own warning is missing from the log), and the job rightly waited with 4 of at least 6 members.
The new set-up is as strict, since the intended faults, limits and assertions are unchanged and the same hosts ignore SIGXFSZ; it drops only the restarts, which usually came before the job began and which no assertion was about.
