# An independent test of the migration from 759261fb

It ran on real processes, from 759261fb to 9261a096, on a machine with a load of 100 to 300 on 32 cores. **All 60 cases passed.**

Each case ran a NumPy job under 759261fb, with `advance`, a fixed global batch and 1.6 MB of state, and killed it after about 1, 4, 20 or 130 receipts. Twenty had three hosts and a directory store, twenty three hosts and none, and twenty one machine.
The new release was then started three times, in some cases with `--keep-every 3` or `--save snapshots`. Each time it was hit 0 to 300 ms after it had become the leader, announced the migration, admitted its members or given its first receipt.

| the fault, after which everything was killed | times |
| --- | --- |
| none other | 52 |
| 759261fb is then started on the same data | 50 |
| a host is paused for 3 s | 17 |
| a host is replaced by one of 759261fb, on the same directory | 15 |
| the leader is killed and restarted | 14 |
| the ledger is then lost, or put back to before the upgrade. In some of these, 759261fb is started next | 12; 9 |
| a host's directory is then lost, or put back likewise | 5; 6 |

A last run of the new release had to end by itself, with no operator. No step with a receipt was offered again. Every worker's state, and the export, equalled a value worked out from the sample numbers alone.

Of the 59 returns to 759261fb, it went on in 9 and exited with 1 in 48. In two, without a store and with a ledger from before the upgrade, it was still waiting after 15 s, and did no harm.

**Not tried:** etcd, a bucket, PyTorch's state, a power loss, a full disk and a large state. The script was not run against a planted bug.
