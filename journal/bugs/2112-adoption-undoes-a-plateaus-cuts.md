# An adoption undoes the cuts of ReduceLROnPlateau

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With a warm-up and a `ReduceLROnPlateau`, adopting half the rate raised it fiftyfold.
- **Cause.** `Adoption._run_schedules` (python/instep/torch/_state/adoption.py) begins at the first rate, and runs only the warm-up.
- **Fix.** It was open when this page was written, and its scenario now guards the fix.
- **Test.** Scenario 2112.
