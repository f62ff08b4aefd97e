# The fence after an accepted loss kept a step too many

Status: fixed.

**Found by** the simulator, in seed 1312006635 (`--always kept`).

**How it showed.** A job with `--keep-last 1` gave step 17 up, and its fence listed the kept steps 14 and 15. No step was lost.

**Cause.** Going back restores the kept steps that later ones had displaced, if a disk still has them. Only the record after the fence applied `--keep-last` to them.

**Fix.** A fence applies it, like every other record.

**Cost.** None.

**Test.** That seed, in `crates/sim/tests/seeds.rs`.
