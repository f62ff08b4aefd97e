# A withdrawn request to keep a step stays in the commit record

Status: fixed. No step was lost, and nobody was told that this one was kept.

- **Found by** the simulator, on `bdb9b062`: `--always steered --trace 1501003453`.
- **How it showed.** A job without members is asked to keep its next step, and the store is slow to take the record of that request. The job is stopped, so `instep keep` keeps the last step instead, and succeeds. The job is resumed and passes the first step before the record lands. Every later record still names it as requested.
- **Cause.** The leader withdraws the request in its memory. But it inherits each request of the ledger's record, even of a step that has passed (`kept::requests::requested`).
- **Effect.** By reading, a second `instep keep` that was given that step, and that asks again only now, waits until its timeout.
- **Fix.** A leader inherits no request for a step before the agreed one.
- **Test.** `a_request_that_is_withdrawn_while_its_record_is_on_its_way_is_forgotten` in crates/sim/tests/scripts/steering.rs.
- **Cost.** None.
