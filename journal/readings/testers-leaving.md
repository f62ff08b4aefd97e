# Second readings: hosts that leave with the only copy

An independent tester, who wrote none of the code, judged the test that was replaced with [this fix](../bugs/last-host-leaves-during-a-copy.md). The rule is that of
[first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `ab28e5e8` | The two disks with the reserve's copies are not lost at once | **The old test was wrong.** Run on the new code, it fails after the ledger has named exactly the two disks that it then destroys together, and `--copies 2` promises nothing for that. **The new one was not quite as strict,** and a script is added |

The old script demanded that a copy had been made within 30 s, although another job's disk was in the way. The new one destroys that host's disk first, and then gives the leader 10 s with the source still there.
A leader that had been waiting for that host all along would be freed by its loss, and would pass.

`a_host_with_a_foreign_disk_does_not_hold_up_a_starting_leaders_copy` in `crates/sim/tests/scripts/removed_member.rs` loses the same two disks in the other order, so it demands the copy as the old script did. It passes.
The other three cases of the replaced script are unchanged.

## A planted bug
`924dddba` rewrites the edit of `closed-before-the-copy`, and is **accepted**. The old edit named text that no longer exists. The new text occurs once, and `true ||` makes the whole arm true, as the old edit did.
The same script must catch it. This was read, and not run.
