# A slow link carries copies if the other links are starved

Status: open.

It costs only time.

- **Found by** a full test run, in `test_a_link_that_has_become_slow_carries_no_chunk_twice` of tests/test_links.py.
- **How it showed.** Three steps' bytes had passed when only one large step was agreed. At a load of about 200 on 32 cores, that happened in 2 of 16 runs.
- **Likely cause.** The test's proxies are threads, so on a starved machine the quick links fall silent too. A host then asks for their chunks through a relay, as it would for a dead link. The code that decides this is that of 0.2.0.
- **Fix.** None, since a link that is silent for want of a core looks like a dead one. The test runs on cores of its own, with its limits unchanged, and a second reader found that as strict.
- **Test.** None fails on every machine.
- **Tried, and undone.** With a process for each proxy, the test failed twice in about 40 runs, once on cores of its own beside a busy disk. Those proxies counted in a mapped file and created another in mid-step, so the disk may have stalled them. That was not shown. The threads had not failed in two whole passes under load, so they are back.
