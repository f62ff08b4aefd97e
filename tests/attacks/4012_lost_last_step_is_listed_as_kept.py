"""A job finishes at step 30, which it also keeps. After its hosts have gone, the store loses that step's objects.

Today: `status` says `AT RISK`, but goes on listing step 30 as kept, and no warning names it.

Right: each step that is listed can be exported, and one that can't be repaired gets a warning (D108, D164).

Cause: the checks of kept steps (durability/kept/scrub.rs) leave out the one that is also the newest snapshot.

Control: the job finishes at step 35.
"""

from lib_1501 import COUNTED, flaw_in_export

from harness import CONTROL, expect, main, need, until


def scenario(lab):
    lab.new_job("--store", lab.store, "--keep-every", 10)
    hosts = lab.hosts(2, program=COUNTED, UNTIL=35 if CONTROL else 30)
    need(lambda: all(host.poll() == 0 for host in hosts), "the job to finish", 120)
    for path in (lab.folder / "store/data").glob("*-s30-*"):
        path.unlink()
    need(lambda: flaw_in_export(lab, 30, "--store", lab.store), "step 30 to be lost", 0)
    expect(until(lambda: lab.status().get("kept") == [10, 20], 40), "status lists a kept step that can't be exported")


main(scenario)
