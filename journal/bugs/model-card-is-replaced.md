# `save_model` replaced a PEFT model's README.md

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** PEFT updates the README.md in the folder that it saves to, and writes an empty form if there is none. That form replaced the user's text.
- **Cause.** The model is saved into an empty draft, whose files then replace those of the folder.
- **Fix.** The draft gets a copy of the README.md, which is published only if the save has changed it.
- **Test.** `test_a_model_that_updates_its_card_finds_the_one_in_the_folder` in tests/test_trainers_together.py. It imitates PEFT's `create_or_update_model_card`.
- **Cost.** None.
