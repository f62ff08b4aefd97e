# A message that took over 1.5 s to arrive was taken for silence

Status: fixed.

**How it showed.** Behind a proxy that took 4 s over a coordinator's first message on each connection, a host never joined. A leader's welcome holds the whole
membership and commit record, and a new leader sends it to every host at once, so a busy line can take that long.
Who found it was not recorded.

**Cause.** A host counted only whole messages as signs of life. After 1.5 s it replaced the connection, and the leader began the welcome again. A command
likewise gave a whole answer 1.5 s, and then said that the coordinator was silent.

**Fix.** Both count bytes that arrive (`Reader::received_bytes`).

**Test.** `tests/test_addresses.py::test_a_message_that_is_still_arriving_is_no_silence`, which fails without the fix.

**Cost.** None.

**Review.** An independent review slowed one connection to four bytes a second, while new ones were fast. The host never replaced it, and the job stood still. Fewer than 1,024 bytes between two checks now pass only
24 times on a connection, which is 12 s for a host and 36 s for a command (`crates/net/src/progress.rs`). `test_a_host_replaces_a_connection_that_only_trickles` fails without that.
Under TLS, bytes are seen only in records of up to 16 KiB, so a long message needs about 11 KB/s to count as arriving.

A second review read that rule, and saw its test fail without it. A sound connection that has used up its 24 checks is still kept while whole messages come.
