# 410: A host that listed one coordinator twice broke every attempt

Status: fixed.

**How it showed.** The host connected again every 20 ms, and the job agreed no further step.
An independent review of `17b4704` found it.

**Cause.** A coordinator keeps one link to each host, so the host's two links kept replacing each other.

**Fix.** Each coordinator process has a random id, which a host with several addresses asks for. It leaves an address
out while another link to the same process is up and not quiet (`crates/agent/src/coordinator_list.rs`).

**Test.** `tests/test_wrong_addresses.py::test_a_host_keeps_one_link_to_a_coordinator_with_two_addresses`, which fails
without the fix. Scenario 410 passes.

**Cost.** One more round trip for each connection, with the greeting that 607 added.

**Review.** An independent review read the change, and found no fault. It ran no further case.
