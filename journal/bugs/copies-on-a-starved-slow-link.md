# A slow link carries copies if the other links are starved

Status: limit.

It costs only time.

- **Found by** a full test run, in `test_a_link_that_has_become_slow_carries_no_chunk_twice` of tests/test_links.py.
- **How it showed.** Three steps' bytes had passed when only one large step was agreed. At a load of about 200 on 32 cores, that happened in 2 of 16 runs.
- **Likely cause.** The test's proxies were threads of one interpreter, so on a starved machine the quick links fell silent too. A host then asks for their chunks through a relay, as it would for a dead link. The code that decides this is that of 0.2.0.
- **Fix.** None, since a link that is silent for want of a core looks like a dead one. Each proxy is now a process. The test runs on cores of its own, with its limits unchanged.
- **Test.** None fails on every machine.
