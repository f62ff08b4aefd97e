# Second reading: the end of a loop

An independent review read one replaced test that it had not written. **The old transcripts were wrong, and the new ones are as strict.**

| commit | change | verdict |
| --- | --- | --- |
| Replace test: a loop that ends with a loaded or replayed state hashes it first | Two transcripts have one more hash of the whole state, at the loop's end | The old ones forbade that hash. Without it, `test_a_change_after_a_loop_that_had_no_step_left_is_an_error_too` fails on real processes, since a change is undone in silence. The new ones keep their inputs and every old effect in its order, and still compare the whole list |

The first transcript shows a cost: a replay that has just hashed its last state to check it hashes that state again. That is recorded with [the bug](../bugs/change-before-the-first-step.md).
