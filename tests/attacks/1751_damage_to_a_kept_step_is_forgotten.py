"""A job with a store keeps every 50th step. Its host is replaced, and one bit of the kept step 50 rots in the store. The leader
finds that, and status warns of it. The host is then preempted, and the coordinator restarts.

Today: status lists step 50 as kept again, without a warning, although it can't be exported. That lasts for as long as the job has
no member, since kept steps are read only while it has one.

Right: status doesn't list a step that the job has found to be damaged and that can't be exported (D108).

Cause: `KeptScrub::faults` in crates/protocol/src/coordinator/durability/kept/scrub.rs is only in the leader's memory.
`KeptScrub::report` doesn't put the object in the ledger, as is done for the newest snapshot and the log.

Control: the coordinator is not restarted.
"""

from harness import CONTROL, expect, instep, kill, main, need, until


def scenario(lab):
    flags = "--store", lab.store, "--keep-every", 50
    coordinator = lab.new_job(*flags)
    first = lab.host("first")
    need(lambda: {50, 100} <= set(lab.status().get("kept", ())), "two kept steps")
    kill(first)
    lab.lose("first")
    for path in (lab.folder / "store").rglob("*-s50-*"):
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)

    second = lab.host("second")
    lab.hold([second], last := lab.newest() + 5)
    need(lambda: any("kept step" in text for text in lab.status().get("warnings", ())), "the damage to be found")
    need(lambda: lab.newest() >= last, "the last step to be saved")
    kill(second)
    if not CONTROL:
        kill(coordinator)
        lab.coordinator(*flags)
    need(lambda: (status := lab.status()).get("leading") and not status["recovering"], "a leader")

    if not until(lambda: 50 not in lab.status().get("kept", [50]), 20):
        export = instep("export", "--join", lab.address, "--step", 50, "--out", lab.folder / "50.safetensors")
        expect(export.returncode == 0, f"status lists step 50 as kept again, and its export says: {export.stderr[:200]}")


main(scenario)
