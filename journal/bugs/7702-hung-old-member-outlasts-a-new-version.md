# Old members that hang outlast a new version

Status: open.

- **Found by** an independent test of the fixes.
- **How it showed.** The only old worker hung during a trial, and healthy new workers waited out their `timeout`. A version that mends a hang of all old workers never took over. 0.3.0 went on in both cases.
- **Cause.** Only waiting voters start the limit for lateness, and the wait for a voter doesn't begin while the hung one is a member.
- **Fix.** None has been tried. A version that skips its work must still make nobody late, so the limit should come from the old workers' own `timeout`. A worker that comes back and hangs again must not renew its version's standing.
- **Test.** Scenario 7702, which is expected to fail.
- **Cost.** None yet.
