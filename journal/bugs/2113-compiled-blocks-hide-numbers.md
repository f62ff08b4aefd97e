# Compiled blocks hid a module's numbers

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A temperature that the loop set once was not refused, and a restart undid it.
- **Cause.** The check watched the adapter's copy of the module.
- **Fix.** It watches the program's own module.
- **Cost.** None.
- **Test.** Scenario 2113.
