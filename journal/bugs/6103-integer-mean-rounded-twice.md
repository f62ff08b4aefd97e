# A group rounded a mean of integers down twice

Status: fixed.

- **Found by** an independent record of what workers submitted and got back.
- **How it showed.** The mean of 1, 2, 2 and 3 was 2 for four workers, and 1 for two groups of two.
- **Cause.** A group finishes its own mean in the tensor's type, and the hosts average those.
- **Fix.** A group refuses a mean of integers when it is submitted, as an additive job does. One that the processes write in parts is the whole worker's already, and stays allowed. Carrying the wide sum would give a group another signature than a plain worker of the same job.
- **Test.** Scenario 6103 in tests/attacks, and tests/test_group_differences.py.
- **Cost.** Such a program must submit floats or a sum.
