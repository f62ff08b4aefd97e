# A takeover gave up the steps that had overtaken a kept one

Status: fixed.

- **Found by** the simulator (`--always kept`, seed 1507013604), and on real processes by an independent review of suspected losses.
- **How it showed.** Both workers were killed and the coordinator restarted while the kept step 60 was saved. The job went back from step 65 to 60, although both hosts ran throughout.
- **Cause.** A starting leader dropped such steps whenever no worker had the state. That rule was [written for 0.2.0](overtaken-step-of-0-2-0-is-not-kept.md), before hosts had whole copies of the kept step.
- **Fix.** The rule is gone. A host reports such steps only if it has a whole copy, workers on any other host stop at the kept step, and a running leader gives the later steps up once no such host is left.
- **Test.** Scenario 7012, and `a_new_leader_keeps_the_later_steps_although_every_worker_has_died` in crates/sim/tests/scripts/overtaken_steps.rs.
- **Cost.** After a blackout, those steps are given up by a second term, about a second later.
