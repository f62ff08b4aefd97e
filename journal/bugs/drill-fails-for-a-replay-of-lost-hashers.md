# The drill fails a run in which a member replays for lost hashers

**Status:** open. No step is lost.

**How it showed.** `instep drill workloads/waves.toml --seed 9102`, on a loaded machine, ended with "h47w0 had to reload under no fault". Three quarters of the hosts had vanished before they reported their hashes,
and that worker [replayed the step](../audit-off-the-path.md), as the manual says it does. The drill's checker excuses a replay only for a sole survivor, so any drill that loses many hosts at once can fail in this way.

**What would fix it.** Either a worker that is no member does the replay, which helps only where there is one; or `crates/check/src/rules/reloads.rs` excuses one replay for a step of twelve or more hosts
of which two or more were lost before they could report. The second makes the checker less strict, and needs an independent review. Neither was tried.
