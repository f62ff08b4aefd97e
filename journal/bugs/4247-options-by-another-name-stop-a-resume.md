# Options under another name stop a resume

- **Found by** an independent review of the newest fixes to a module's extra state.
- **How it showed.** With a compiled block, `on_apply` changes a dict of the extra state by the program's own name for it. The first run trains, and a resume is refused. 0.2.0 refused it in step 1.
- **Cause.** `keeping_references` in python/instep/torch/_references.py keeps the program's object only while the loaded values equal it.
- **Fix.** None was tried.
- **Test.** Scenario 4247 in tests/attacks is expected to fail.
