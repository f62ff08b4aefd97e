# 603: A stranger's TLS handshakes slowed the job

Status: fixed.

**How it showed.** About a thousand unfinished handshakes a second took the job to a quarter of its pace, or got a host
removed. An independent review of `17b4704` found it.

**Cause.** Key exchanges and signatures ran on the threads that run the job, so every message waited behind them.

**Fix.** Incoming handshakes run on one thread of their own. Their rate is not limited further, since a longer queue
would keep real hosts out sooner.

**Test.** `crates/net/tests/handshake_cost.rs`, which fails without the fix. Scenario 603 passes.

**Cost.** One more thread in each process that listens. A flood can keep that thread busy, and delay new connections.

**A bug in the first fix.** An evicted handshake was closed only when that thread got round to it, in no fixed order, so the bound on descriptors did not hold. `crates/net/tests/flood.rs`
then failed in 25 of 1,000 runs on a loaded machine. The thread now takes its tasks in order, and no connection is accepted while 32 evictions are unfinished. The unchanged test failed in none of 1,000.

**Review.** An independent review read the second fix, without running it, and found no way for `accept` to wait for ever: whenever it takes no connection, it waits for a
timer or for a handshake that has been aborted or has a deadline, and no process that listens goes on after a fork.

A second review gave a coordinator, and then twelve hosts, too few descriptors for their fleet. Those that were connected went on with their steps, and the logs named the cause once in 5 s.
