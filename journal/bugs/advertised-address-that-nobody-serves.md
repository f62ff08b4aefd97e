# A host advertised an address on which it did not listen

Status: fixed.

**How it showed.** Two hosts with an IPv6 address in `--advertise` never took a step. A host with the documented `--listen 0.0.0.0:7100` and coordinators on IPv6 started without a word, although no
peer could dial it. So did one with a port in `--advertise`. Who found it was not recorded.

**Cause.** With `--advertise` alone, a host always listened on 0.0.0.0. Nothing compared the family of the address that it found for itself with that of `--listen`. A port in `--advertise` got a second one appended.

**Fix.** It listens on `[::]` if the advertised host has only IPv6 addresses. The other two are errors at the start, which say what to change (`crates/cli/src/run.rs`, `address.rs`).

**Test.** The tests about IPv6 and about a port in `--advertise` in `tests/test_addresses.py`, which fail without the fix.

**Cost.** None.

**Review.** An independent review compared the errors with docs/fleet.md. An advertised address that is not the machine's own, as behind NAT, is still taken. A port that is mapped to another number could not be given before either.
But hosts on IPv6 that advertised a name which was entered only after their start listened on 0.0.0.0, and never took a step. If that lookup fails, the way to the coordinators now decides the family.
`test_a_host_on_ipv6_may_advertise_a_name_that_is_not_known_yet` fails without that.
