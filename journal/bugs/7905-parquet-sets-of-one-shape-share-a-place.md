# Parquet sets of one shape shared a place

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** Two sets with equal row groups moved each other's place, and could swap places in a mix.
- **Cause.** The digest of a set's items is no part of its name, which must stay that of 0.3.0.
- **Fix.** The plan saves whose items each place has. Others are refused there in mid-pass, with a hint to give the set a seed.
- **Test.** Scenario 7905 in tests/attacks, and tests/test_data_plan.py for the hint.
- **Cost.** Such sets need different seeds, unless their turns are whole passes.
