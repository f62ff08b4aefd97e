# A fork's subfolder turned a link into a file

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Trainer's callback keeps a link to a file of the newest checkpoint. In a fork in the old folder, it failed at every first save with `FileExistsError`.
- **Cause.** The fix of 4145 covered only links to folders, so `make_subfolder` copied this link's target.
- **Fix.** A link to a file inside `output_dir` stays a link if the subfolder has its target, and is otherwise left out.
- **Cost.** None.
- **Test.** Scenario 4227 in tests/attacks.
