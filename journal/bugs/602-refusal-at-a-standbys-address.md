# 602: A refusal at one address ended every new host and every command

Status: fixed.

**How it showed.** A standby with a wrong flag, or a stranger at its address, refused sooner than the leader could
answer. An independent review of `17b4704` found it.

**Cause.** The first refusal was final, although it proves nothing.

**Fix.** A host or a command fails only once every address has refused it.

**Test.** `tests/test_wrong_addresses.py::test_a_refusal_at_one_address_keeps_nobody_from_the_leader`, which fails
without the fix. Scenario 602 passes.

**Cost.** While one of its addresses is down, a host with a wrong token keeps trying and logs the refusals, where it
used to exit.

**Review.** An independent review read the change, and found no fault. It ran no further case.
