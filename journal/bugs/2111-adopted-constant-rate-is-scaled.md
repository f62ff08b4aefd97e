# An adopted constant rate is scaled

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** After a decay to 0 by `on_apply`, an adopted constant rate of 0.001 became 0 for good. It is new since 0.2.0.
- **Cause.** `Adoption.adopt` (python/instep/torch/_state/adoption.py) scales the rate although nothing will set it again.
- **Fix.** It was open when this page was written, and its scenario now guards the fix.
- **Test.** Scenario 2111.
