# A newcomer is removed while its name is slow to look up

**Status:** open.

**How it showed.** Hosts advertised names, and each lookup took 5 s, as when the first name server is down. A newcomer's first step stood still for about 2 s, it was removed for a link that was down, and it came back 3 s later.
With two members that happened twice. No answer was wrong. Hosts that advertise addresses, as they do by default, look no peer up and are not affected.
Who found it was not recorded.

**Cause.** A link gets about 2 s to come up, the lookup included, and nobody has an earlier address of a newcomer to fall back on ([names](names-that-were-forgotten.md)).

**Test.** `tests/test_addresses.py::test_a_newcomer_whose_name_is_slow_to_look_up_costs_no_removal`, which is expected to fail.

**Attempts.** Each host looked up the name of every member and listener as soon as its record showed it. That changed nothing, even for a newcomer that took 12 s to catch up: it becomes a listener only
once it has caught up, and is admitted a step later. What is left to try is that the leader names a newcomer to the members when it connects, and admits it once they report their lookups. That needs new messages.
