# 611, case 3: A token from a pipe was read twice

Status: fixed.

**How it showed.** With a pipe as `--token-file`, `instep stop` stopped the job and then failed with "the token is
empty". An independent review of `17b4704` found it.

**Cause.** The file was read for each question.

**Fix.** A command reads it once.

**Test.** `tests/test_commands_in_scripts.py::test_a_token_from_a_pipe_is_read_once`, which fails without the fix. The
third case of scenario 611 passes.

**Cost.** None.

**Review.** An independent review gave the token through a pipe to `recover --dir`, which starts a coordinator and a host of its own, and to `export`.
Both succeeded.
