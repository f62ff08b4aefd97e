# A host beside the coordinator advertised loopback

Status: fixed.

**How it showed.** Debian maps a machine's own name to 127.0.1.1. A host on the coordinator's machine joined by that name, and advertised 127.0.0.1. No other host could reach it, and `status` blamed the others.

**Cause.** A host advertised its address on the way to the coordinators, whatever that was. `--listen` with the machine's own name had the like fault, for coordinators too.

**Fix.** With a token, a host whose way is loopback advertises the machine's real address, if it joins by a name or the coordinator listens on all addresses. With several networks it advertises the name in `--join`, since the others resolve that
to the right one. `--listen` with a name that is loopback only here serves all IPv4 addresses. If a host still advertises loopback among other machines, `status` names it.

Always advertising the name was rejected, since other hosts may join by address and not know it.

**Test.** `tests/test_own_address.py`, between two network namespaces.
