# Hosts that listed their files in different orders trained rows twice or never

Status: fixed.

**Found by** an independent review of the data.

**How it showed.** Two hosts passed `load_dataset` the same files in different orders. Half of the rows were trained twice, half never, and the job exited with 0.

**Cause.** The order's fingerprint covered the shards' lengths, and nothing that says which shard is which.

**Fix.** A sampler of `instep.data` also has a digest of the content, which each step compares and the state keeps: the order of a stream's file names, up to 256 rows of a loaded data set, the first row of each file of tokens, or the sizes of Parquet's row groups. A job that was saved without one takes that of its next step. Sorting the files instead would have changed the order in saved jobs, and a digest of the items themselves would refuse a `map` that draws at random.

**Cost.** A loaded data set whose stored rows differ between workers, as after a random `map` without a seed, is refused. Two files that change places go unseen if none of the 256 rows is in or between them. A loop that indexes the data without a sampler is not compared.

**Test.** Scenario 1806.
