# A drill on a starved machine destroyed etcd's quorum

**Status:** open, in the drill. No step was lost.

**How it showed.** `test_faults_on_control_machines` failed once at a load of about 140 on 32 cores: nothing was committed for 50 s. All three coordinators said that etcd was unavailable, and etcd never elected a leader again.

**Cause, as far as the logs show.** The drill replaced one control machine at 1.5 s, and destroyed a second at 4 s. The first one's new etcd member was still applying the log then, so it had probably not been promoted from learner.
That leaves one voter of two, and etcd can't recover from it. The job was right to wait, but the checker counted the wait as a hang. The logs are at level `warn`, so the missing promotion is inferred.

**What would fix it.** The drill could hold a fault on a control machine back until etcd has all its voters. That changes the timing of fault tests, and was not tried.
