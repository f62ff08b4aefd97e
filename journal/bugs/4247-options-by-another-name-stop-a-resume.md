# Options under another name stop a resume

Status: refused.

- **Found by** an independent review of the newest fixes to a module's extra state.
- **How it showed.** With a compiled block, `on_apply` changes a dict of the extra state by the program's own name for it. The first run trains, and a resume is refused. 0.2.0 refused it in step 1.
- **Cause.** `load_model` in python/instep/torch/_state/references.py keeps the program's object only while the loaded values equal it.
- **Fix.** The refusal stays, and the manual lists it. It comes before a step is taken with the wrong object, and the job goes on once `on_apply` reaches the dict through the module. Writing the loaded values into the program's dict would be wrong for one that is a constant of a table.
- **Test.** Scenario 4247 in tests/attacks is expected to fail, since it asks for the refusal in the first run. tests/test_torch_extra_state.py follows the remedy.
