# Workers with a stale program confirmed each other's hash

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** Two stale hosts among six got their hash saved, so the job finished with their state (7201) or could not be replayed (7202). So did one stale host whose two workers reported first (7203), and `flush` gave them `True` (7205).
- **Cause.** Two equal hashes were taken for proof. That holds for flipped bits, but stale programs go wrong alike.
- **Fix.** From five hosts on, three members hash each share, a third of the ranks apart. A hash is known, and a `flush` is answered, only once every block has more hashers than there are awake members that have yet to report.
- **A second mistake** showed with the new shares. The shares of two members that contradicted each other could add up to a sum that neither had, and the sound one was told that it had drifted. Reports prove nothing during a contest now.
- **Test.** Scenarios 7201, 7202, 7203 and 7205, and `no_two_stale_hosts_among_five_or_more_spoil_a_hash` in crates/protocol/src/audit/tests.rs.
- **Cost.** From five hosts on, a member's share is half as large again, and twice as large with five or eight members. That is 3/n of the state in place of 2/n, at about 8 GB/s, and was not measured. A result's hash is known only once nearly all members have applied the step.
