# A set lost its place when it went into a mix

Status: fixed.

- **Found by** an independent review of the data.
- **How it showed.** A set whose sampler had taken over late went into a mix as the manual says, and 212 rows were trained twice (6708, 6807). A set with `begins_at` had no way into a mix, and the hints led to the same repeats (6802). A mix's sampler let a set with one more file in (6801). All runs exited with 0.
- **Cause.** A mix counted each set from position 0, and the job had saved no set's own position. Any new sampler excused other data.
- **Fix.** [The job's plan](../data-plan.md) has each set's own position, and a mix goes on from there. The `begins_at` of a mix's sampler excuses nothing. At first a mix could then read a new set before its `begins_at`, as an independent test showed (7514). That is refused again.
- **Test.** Scenarios 6708, 6801, 6802, 6807 and 7514 in tests/attacks, and tests/test_data_histories.py.
- **Cost.** `data[position]` of the job's mix now depends on the job's state, so a mix that takes over from other data must be stated before it is read.
