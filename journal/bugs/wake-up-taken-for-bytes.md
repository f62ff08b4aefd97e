# A wake-up was taken for bytes

Status: fixed.

**How it showed.** One host of five lost its large outgoing packets. No step came for over a minute, and nobody was removed. An independent review found it
within minutes of the merge of [lanes](../lanes.md), with `make promises ARGS='--only host_loses_large_packets'`. It was never released.

**Cause.** A link whose bytes keep arriving is slow, and not broken. `Flow` took every poll of a reader for arriving bytes, which was true while a connection had one direction.
Now one task reads and writes it, so each ping that a host sent to a silent peer counted as bytes from that peer. The simulator has payloads arrive whole, and could not show it.

**Fix.** The socket counts its bytes (`agent/src/collective/flow.rs`).

**Test.** `a_wake_up_without_bytes_does_not_count`, and that scenario.
