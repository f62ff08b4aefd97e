# A fork's subfolder turned a link into a file

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Trainer's callback keeps a link to a file of the newest checkpoint. In a fork in the old folder, it failed at every first save with `FileExistsError`.
- **Cause.** The fix of 4145 covered only links to folders, so `make_subfolder` copied this link's target.
- **Fix.** A link to a file in one of the old job's checkpoints is left out, like its target. A first fix left out every link whose target the subfolder lacked, and so broke a callback that read one (4245).
- **Cost.** None.
- **Test.** Scenarios 4227 and 4245 in tests/attacks.
