# A drill destroyed etcd's quorum

Status: fixed. It is fixed, in the drill. No step was lost.

**How it showed.** `test_faults_on_control_machines` failed in two of five runs of CI: nothing was committed for 50 s. All three coordinators said that etcd was unavailable, and etcd never elected a leader again.
The first failure was put down to a load of 140, and left. The second came with nothing running but CI.

**Cause.** The drill wiped the etcd member of every control machine that came back, even after a mere kill, and added it again as a learner. In this test another machine vanishes 2.5 s later.
If the learner had not been promoted by then, one voter of two was left, and etcd can't recover from that. The logs are at level `warn`, so the missing promotion is inferred.

**Fix.** A member whose disk has not been rewound starts on that disk, and keeps its vote. The test is unchanged, and `vanish` and `old_disk` still come back as learners.

**Two disks in quick succession.** A workload that destroyed two of three control disks still ended etcd, and the checker counted the job's rightful wait as a hang. Such a fault is now held until the last fresh member has been
promoted (`drill/plan/voters.rs`), as any fault waits for its targets. On many machines only one sees the promotion, so all hold the fault until 10 s after that machine's return. Replacing most control disks at once is an error of the workload.
Excusing the wait in the checker was set aside, since the rest of such a run would check nothing.
