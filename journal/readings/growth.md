# Second readings: groups, sharding, relays and last copies

Status: record.

A review that wrote none of these changes judged them by reading, under the rule of [first-round.md](first-round.md).

| commit | change | verdict |
| --- | --- | --- |
| `87f73e6b` | A checkpoint's writer is lost before the rename | Accepted. It demands the earlier best where it allowed none, and still demands both warnings. |
| `40ae3fff` | Two kills could leave an unconfirmed sole survivor | Accepted. That wait is promised, so the old tests were wrong in a window of milliseconds. No assertion has changed, and the simulator's scripts cover the window. |
| `d8534ee7` | A host that only its peers reach stays a member | Accepted. The product's rule has changed, and the removal after a whole cut has 1 s in place of 5. |
| `f45c9208` | FSDP2 is no longer refused | Accepted. The first FSDP's refusal is demanded in its place. It also changes that promise's row in a list, which belonged in another commit. |
| `b40a4088` | The page on groups has samples | Accepted. Another test runs them. |
| `6eea3158` | A group's timeout is 10 s in place of 3 | Accepted. Each stretch of work still outlasts the timeout by a second, which is what the test is about. |
| `c41e001e` | The expected crash of a moved tensor is made certain | Accepted. Only SIGSEGV now counts as the expected failure. |
