# An idle member timed out before it could take over

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** Two members have `timeout=30`, and the only one with samples hangs. The idle one gets `Unreachable`.
- **Cause.** The leader lets idle members take over after 60 s ([1108](1108-idle-members-set-the-limit.md)), whatever their `timeout` is.
- **Fix.** The roster has the host's shortest `timeout`. If only idle members wait, they take over 5 s before it ends, or after three quarters of it if that is later (`add_outlasting_idle`). `--patience` and three typical steps remain the least.
- **Cost.** A member that would have ended its step within those last seconds is removed, and joins again.
- **Options that were rejected.** Holding the `timeout` for 60 s would break its promise. Half of the `timeout` would remove more workers that compile.
- **Test.** tests/test_idle_takeover.py.
