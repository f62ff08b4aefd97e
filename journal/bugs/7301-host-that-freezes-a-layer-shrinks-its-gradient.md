# A host that froze a layer shrank its gradient for all

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A joiner that had frozen a layer before `join` submitted zeros for it with its full weight, in silence.
- **Cause.** Zeros are sent for any parameter that the job has trained lately, so the members' names did not differ.
- **Fix.** A worker that sends such zeros for a parameter which its own program froze before `join` also submits an empty tensor that says so. Members that differ get an ordinary mismatch. A fleet that restarts with the layer frozen everywhere goes on as before.
- **Test.** Scenario 7301.
- **Cost.** One empty tensor, only in the 100 steps after such a restart.
