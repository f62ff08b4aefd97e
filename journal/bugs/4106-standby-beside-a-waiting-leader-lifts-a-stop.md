# A standby beside a waiting leader lifted a stop

Status: fixed.

**Found by** an independent review of the fixes of 3001 and 4008.

**How it showed.** A stopped job's only coordinator waited for hosts, or for a store that was down. A second one started, took the office after 10 s, and lifted the stop.

**Cause.** A leader that waits stops its pulse, so that a standby can try. A standby that has only just started learns of a stop from that pulse, and so took the leader for a dead one.

**Fix.** A stopped job's leader still sends a pulse every 8.5 s. A standby that knows of the stop takes over between two of them. One that would lift it waits for over 10.5 s of silence, and learns of the stop from the third pulse.

**Cost.** The new standby takes up to 26 s to learn of the stop, and lifts it if that leader dies first. A takeover of a stopped job may be put off by one pulse.

**Test.** Scenario 4106 in tests/attacks, and `a_coordinator_that_starts_beside_a_waiting_leader_does_not_lift_a_stop` in the simulator.
