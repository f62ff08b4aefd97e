# K19: A sample that makes every worker give its step up doesn't end the job

Status: fixed.

**How it showed.** In the simulator, whichever of 12 workers is dealt one sample gives its step up. Two minutes later the job had committed some 30 further steps without that sample,
and had at times a single member. Seven workers had ended with an error, and each was restarted.
An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** Attempts are counted for each worker, never for a sample. The sample is dealt again after each removal, and steps are committed while it is with nobody.

**Fix.** The leader keeps the unconsumed samples that were in every one of some attempts that workers gave up (`coordinator/failing_samples.rs`). If that has gone on for 60 s, at three
different steps and by three workers on three hosts, or by all if there are fewer, every worker gets a `UsageError` that names them. A data server that is down lets no step through, and a faulty host is only
one, so neither counts. Workers are restarted as after any error, and fail again at the sample's next try, until `--restarts` is used up or the sample is consumed.
No error is sent while the saved data can't rebuild the state.

**Test.** `a_sample_that_every_worker_gives_up_ends_the_job_with_an_error` in `crates/sim/tests/scripts/open_waits.rs`, which fails without the fix. In one run on real processes, three
hosts with eight workers each and `--restarts 1` all exited with 1.

**Cost.** If a part of the data is out of reach for over a minute while the rest is consumed, and the loop gives its step up for that, the job ends. It used to limp on. A new leader
counts afresh. There is one new message.

**Review.** An independent review found that one faulty worker could end a sound job on a single host. With steps of 40 s it was back for every step, was dealt the samples that it had left,
and gave them up again, so all four workers got the error. It now takes three workers too (`one_faulty_worker_on_the_only_host_does_not_get_its_samples_blamed`, which fails without that).
On real processes, six workers that skipped three attempts in ten at random got no error in two minutes. With a data source that was down for two minutes, no sample was blamed either.
Each worker then gets its own error for giving up every 20 s, as before, and so uses up `--restarts`.

**Restarts.** A second review found that a restarted worker counted as another worker, and a restarted host as another host. Hosts are now counted by their disks, and two workers of one host count as two only if
the later to give up had attached before the earlier did, so that they ran side by side. `workers_of_one_host_count_as_several_only_if_they_have_run_side_by_side` in `failing_samples.rs` fails without that.

That review's script was wrong: it made four different workers give the samples up in turn. No script with one restarted worker or host got a sample blamed, with steps of 40 s or 70 s, even before this change.
A restarted worker has its host's last rank, and a restarted host is admitted a step late, so sound workers consume those samples first. Two such scripts remain in `open_waits.rs`.

**Review.** A third review read the rule for `global_batch`, `--max-workers 1` and loops that lower a loss scale, and found no sound job that it would end.

**Review of the restarts.** An independent review ran four workers of one host as real processes, which exited after each `abort` and were started again. One faulty worker got no sample blamed, in eight lives with steps of 3 s
and four with steps of 22 s. Its samples never came back to it, so only the unit test reaches the new rule. A sample that fails everywhere was still blamed, whether or not its workers exited.
