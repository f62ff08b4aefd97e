# A newcomer is removed while its name is slow to look up

Status: fixed. It is fixed for lookups of up to 10 s.

**How it showed.** Hosts advertised names, and each lookup took 5 s, as when the first name server is down. A newcomer's first step stood still for about 2 s, it was removed for a link that was down, and it came back 3 s later.
With two members that happened twice. No answer was wrong. Hosts that advertise addresses, as they do by default, look no peer up and are not affected.
Who found it was not recorded.

**Cause.** A link gets about 2 s to come up, the lookup included, and nobody has an earlier address of a newcomer to fall back on ([names](names-that-were-forgotten.md)).

**Fix.** A name's first lookup counts as part of the handshake, which is excused for up to 10 s. If the peer's own connection arrives meanwhile, it is used in place of ours.

**Cost.** If both ends have slow names, the newcomer's first step waits for the lookup.

**Test.** `tests/test_addresses.py::test_a_newcomer_whose_name_is_slow_to_look_up_costs_no_removal`.

**An attempt that failed.** Each host looked up the name of every member and listener as soon as its record showed it. That changed nothing, even for a newcomer that took 12 s to catch up: it becomes a listener only
once it has caught up, and is admitted a step later.
