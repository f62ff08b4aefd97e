# A group rounds a mean or a sum of 16-bit floats twice

Status: open.

- **Found by** an independent record of what workers submitted and got back.
- **How it showed.** A result in bfloat16 or float16 may differ in its last bit from that of as many plain workers.
- **Cause.** A group combines its processes' tensors in their own type, and the hosts combine those again.
- **Fix.** None yet. The agent would have to take a worker's tensor in a wider type than its signature's. A refusal would end `wire_dtype=` in groups. Until then, submit such a tensor in float32.
- **Test.** An expected failure in tests/test_group_differences.py.
- **Cost.** None.
