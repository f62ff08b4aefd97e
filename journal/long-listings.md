# No commit waits for a listing of the kept steps

Status: current.

## The problem
A hundred kept steps of 15.8 GB are 95 pages of an S3 listing. An independent review scaled that down (scenarios 5101, 5102 and 5201), and found three things.

- A new leader committed nothing before it had listed the whole store. So each takeover stopped the receipts for 18 s, and the steps for 8.6.
- One SlowDown made a listing begin again. With one request in ten refused, 95 pages succeed once in 22,000 tries. The leader took that for its own fault, and the next began anew.
- In a versioned bucket, each deletion listed every version in the folder.

The first listing has a purpose: a leader must not commit on top of a store that has lost the snapshot or the log.

## A new leader
| option | |
| --- | --- |
| Commit at once, and let the scrub find a loss later | Rejected. Steps would get receipts although they can't be rebuilt. |
| A folder of their own for kept steps | Not built. An object's path follows from its name alone, a snapshot can become a kept one later, and saved jobs would keep their long listing. |
| List the sixteen first digits of the names side by side | Not built. It still grows, and the scrub would send sixteen times as many requests a second. |
| Look up the needed objects in place of the listing | A lookup is one request for each object, so a log of very many small parts would be slower than before. And one object that only gives errors would stop it for good. |
| **Do both, and go on when either has ended** | Chosen, in `store/first_lookup.rs`. The lookup asks for 1,024 objects at a time, and stops when the listing has ended. |

Whatever concerns the kept steps, an operator's command or a host's exit still waits for a whole listing.

## A listing
A page after the first is repeated by itself, as a lookup is. A refusal of the first is reported at once. It costs nothing to repeat, and the leader must hear of a SlowDown to tell a busy store from a lost one.

Reading the code for the same kind showed two more waits.
- **A listing's age counted as its failure's.** After one error, a listing was "failing" until a whole further try had ended, and was at once old enough for an operator to give the store up. Now the time in which it goes on, while the store answers, doesn't count.
- **The last hosts wait for a listing that began after their goodbye,** and gave up after 20 s without progress. That can be two listings, so they could exit with 1 on a sound store. With kept steps they now wait for twice the last listing's time more. A leader that has just taken over has no last listing, so they still exited with 1 if its first took over 20 s. It now counts the time that this one has taken so far, while the store answers.

## A versioned bucket
Each object's versions are listed by its own name, 64 objects at a time. That is one more request for each object, at the price of its put. Skipping through the folder from name to name would take fewer
in a small store, but one after another, and as many as before in a large one.

## Results
One run each, on a machine with a load of about 90 on 32 cores. The earlier figures are the review's.

| scenario | before | now | its control, with a short listing |
| --- | --- | --- | --- |
| 5102: no receipt after the leader's death | 18 s | 1.5 s | 2.3 s |
| 5101: the same, while one request in ten is refused | minutes | 2.4 s | 2.4 s |
| 5201: a restart under that SlowDown | no step in 120 s | passes its limit of 30 s | passes |

The lookup and the repeated page were not measured apart. The versioned deletion has run only against a mock.

## What still grows
- A leader that has no ledger, or hears none of the job's hosts, lists the store once before it begins, since only the objects' names can show that the store has lost its newest records. That listing now survives SlowDown, and runs while new hosts start.
- Each commit record has every kept manifest, 12 KB for each at that size. `--keep-last` bounds that at 500.
- Each term's fence stays in the store, so the listing of records has another page after a thousand takeovers.
- In a running term, a lost object is found by the next whole listing, which comes later the more steps are kept.
