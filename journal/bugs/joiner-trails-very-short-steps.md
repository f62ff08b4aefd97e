# A joiner trails a job of very short steps

Status: open. The members go on, and no step is lost.

- **Found by** the simulator, on `bdb9b062`: `--always additive --trace 1502010629`.
- **How it showed.** Three members take about 280 steps a second, with a store. Two learners on another host load a snapshot 700 steps behind. After 100 s and 28,000 steps they are 625 behind, and were never admitted. `status` then shows a download of 26 kB/s, and 32 kB/s of results.
- **Cause.** It was not found. The learners keep the job's pace and don't gain, like [an earlier joiner](joiner-behind-short-steps.md).
- **Fix.** None was tried, since the code was frozen.
- **Test.** That seed is expected to fail in `crates/sim/tests/seeds.rs`.
