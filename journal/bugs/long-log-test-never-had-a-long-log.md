# The test of a long log never had one, and ran out of time

Status: fixed. It was in the test only.

**Found by** CI, where `test_a_long_log_of_many_shards_fits_an_etcd_with_default_limits` reached the 300 s that any test may take, while its job was still taking steps.

**Cause.** The test restarts the coordinator once the log has 135 steps, or else after 400 steps. A snapshot is due each minute at the latest, so it ran all 400.
Those are 80,000 round trips in a row. They took 211 s on an idle machine. On a busier one, 0.2.0 and the present code ran side by side, and both ran out of time.

**Fix.** A limit on the size of the hosts' files makes every later snapshot fail. So the log always reaches its 135 steps, in a third of the time. No limit of the test has changed.

**Options that were not taken.** A longer timeout would have been looser. Running the test alone would have left a margin of only 1.4.
