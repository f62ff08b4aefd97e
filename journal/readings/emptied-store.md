# Second readings: a store that is emptied of its data too

An independent review, which wrote none of these changes, read them. The rule is that of [first-round.md](first-round.md). **It accepts both.** It read every script that they touch, and ran the new forms.

| commit | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `67017c7a`, "Replace test: a store in which a second job is created is emptied of its data too" | Yes. The scripts needed a job to be created beside another's snapshot and log, which is [the bug](../bugs/init-beside-a-jobs-data.md). The simulated operator also ran `instep init` there, where the message asks for an empty store. | Yes. No assertion, wait or limit has changed. `no_job_may_be_created_in_an_emptied_store_whose_listing_shows_another` gains, since the leftover data could otherwise refuse the job in place of the record that it tests. The simulated operator no longer puts a new job beside old objects, so the sweeps meet less often the rule that a leader deletes none of another job's. `only_our_own_objects_are_deleted_and_never_one_that_is_needed` still tests that rule, and the oracle still judges every deletion. |
| `c72438b3`, which changes a test without saying so in its subject | No. It tested the behaviour of `21296a1d`, which no release has. | It demands less: the waiting run is now restarted before a job must be created. That is the safer behaviour, and the documents say so. A run that prepared the store again every 4 s would make its folders while an operator deletes them, or on the mount point of a share that has gone. The demand that no job is created beside the data is unchanged. |
