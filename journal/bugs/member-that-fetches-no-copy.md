# A member that can fetch no copy has every snapshot given up

Status: fixed.

**How it showed.** `a_spare_that_completes_no_copy_is_not_waited_for_until_it_completes_one` failed with `INSTEP_SIM_PERTURB=3`. In a job without a store, a spare whose
fetches all fail took the place of a slow member. From then on every snapshot was given up, and the log grew without bound. Nothing was lost.

**Cause.** The host's late copies had got it shunned, and a shunned member is not asked to copy slices from its own workers. So it was told to fetch them from the others.
A member is never excused, so its failure counted as a damaged slice. Each such try shunned it anew.

**Fix.** When a snapshot is given up because a member could not fetch it, that member is no longer shunned. It writes the next snapshot from its own memory.

**Not chosen.** Members could have been excused like spares. That leaves the snapshot with fewer copies, although this host has the state and a sound disk.

**Test.** `a_host_that_can_fetch_no_copy_saves_snapshots_from_its_own_memory_once_it_is_a_member`, in `crates/sim/tests/scripts/failed_copies.rs`. It fails without the fix.
