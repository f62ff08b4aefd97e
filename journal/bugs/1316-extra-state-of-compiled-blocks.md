# Compiled blocks lost the model's extra state

Status: fixed. An independent review of the clients found it.

**Cause.** It was loaded into a shallow copy of the module.

**Fix.** The copy passes those calls to the original.

**Test.** Scenario 1316, which also says how it showed. The cost was not measured.
