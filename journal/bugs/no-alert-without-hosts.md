# No alert fired when every host was gone

Status: fixed.

**Symptom.** A new user killed all hosts of a fleet with three coordinators on etcd. After 18 minutes, a real Prometheus with our rules had raised no alert.

**Cause.** A leader that hears no host makes way about once a minute, in case it is the one that is cut off. Each new leader starts `instep_since_commit_seconds` from 0, and each rule's `for` was counted for one coordinator.
The tests of the rules had a single coordinator.

**Fix.** Every rule combines the job's coordinators. A job is also stalled if its agreed step is the same as five minutes ago. The rules that must hold without hosts look back two minutes, to bridge a takeover, and wait that much longer.

**Test.** `test_an_alert_fires_while_the_lead_passes_round`, in tests/deploy/test_prometheus.py.
