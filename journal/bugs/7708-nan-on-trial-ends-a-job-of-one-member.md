# NaN on trial ends a job of one member

Status: open.

- **Found by** an independent test of the fixes.
- **How it showed.** Under `--max-workers 1`, a new version sent NaN for 128 steps, and the sound old spare's host exited with 3.
- **Cause.** A full job has no room for a voter, so the old version loses its standing at once. `Electorate::binds_all` then looks only at members.
- **Fix.** None has been tried. A version that has not passed its trial should bind no spare of another.
- **Test.** Scenario 7708, which is expected to fail.
- **Cost.** None yet.
