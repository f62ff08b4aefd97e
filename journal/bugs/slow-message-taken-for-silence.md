# A message that took over 1.5 s to arrive was taken for silence

**Status:** fixed.

**How it showed.** Behind a proxy that took 4 s over a coordinator's first message on each connection, a host never joined. A leader's welcome holds the whole
membership and commit record, and a new leader sends it to every host at once, so a busy line can take that long.

**Cause.** A host counted only whole messages as signs of life. After 1.5 s it replaced the connection, and the leader began the welcome again. A command
likewise gave a whole answer 1.5 s, and then said that the coordinator was silent.

**Fix.** Both count bytes that arrive (`Reader::received_bytes`).

**Test.** `tests/test_addresses.py::test_a_message_that_is_still_arriving_is_no_silence`, which fails without the fix.

**Cost.** None.
