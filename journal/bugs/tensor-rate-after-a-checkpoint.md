# A tensor as the rate, a checkpoint and new settings

Status: fixed.

- **Found by** the differential test, with the seed 270110. 993e3f0c has it too.
- **How it showed.** The optimizer's rate is a tensor, and the job began from a checkpoint. A resume that left the loading out, as the manual says for `--adopt-settings`, got `StateMismatch`: "its arrays share memory in another way". No step was taken.
- **Cause.** A new optimizer has one tensor as its default rate and as its groups' rates, and `load_state_dict` parts them. A worker may have other arrays than the job if only the job has loaded a checkpoint, which is known by the moments. SGD without momentum has none.
- **Rule.** A worker may also differ if its rates are tied in another way than those of the loaded state. The load gives it the job's ties, and the settings are compared as before. Nothing new is saved, so older jobs gain too.
- **Test.** `test_a_rate_in_a_tensor_may_be_loaded_in_one_run_and_not_in_the_next` in tests/test_torch_changed_settings.py.
