# The garbage of an earlier join let other data in

Status: fixed.

- **Found by** a test of the data, which passed or failed with the moment of a collection.
- **How it showed.** A process joined its job again with another seed, and was not refused.
- **Cause.** The first set was garbage in a cycle, and so still counted as made.
- **Fix.** A process that has data sets collects its garbage before any join but its first.
- **Test.** `test_a_data_loader_resumes_and_another_order_is_refused` in tests/test_data.py, when it runs alone.
- **Cost.** One collection in such a join.
