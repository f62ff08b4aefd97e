# A job waited for a witness that was there

Status: fixed.

**How it showed.** Seed 1005019601 of `--always frozen-states`. A job without a store committed nothing, and advised `instep recover`, while one of the two hosts that it waited for was connected.

**Cause.** That host had said goodbye, so a record dropped it. The other witness lost its disk before it synced that record. The next record must overlap the old set, but a host without workers could be a witness only if the newest set had it.

**Fix.** A host takes part while any set of the newest record has it.

**Test.** `a_leaving_host_is_a_witness_again_if_the_record_that_drops_it_loses_the_other_one`, which fails without the fix.
