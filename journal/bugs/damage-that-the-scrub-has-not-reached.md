# Damage that nobody has read outlasts the hosts

Status: limit. It is open. [The promises](../../docs/promises.md#the-limits) name it as a limit.

**How it shows.** An object of the snapshot rots after its writer has [read it back](../reading-back.md), and all hosts are gone with their disks. New hosts wait, and `instep recover` gives up committed steps.

**Cause.** The store has one copy of each object, and only hosts can put another. Once they are gone, the bytes are nowhere.

**Test.** An expected failure in crates/sim/tests/scripts/store_damage.rs.
