# Second readings: tests that failed now and then, and two smaller changes

An independent review, which wrote none of the code, judged these changes by reading them. The rule is that of [first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `0bddb9c6` | A live directory is copied again if it changed meanwhile, and the search for the largest object passes over files that vanish | Accepted. Only the preparation changes. It has a time limit, and fails the test if the directory never rests |
| `0bddb9c6` | Three tests count from the step that `advance` reached | Accepted. That is the old constant unless a host starts late. The job is held at that step before the store changes, so a reload that replays any later step is still seen |
| `9dd6c333` | A last host that is back before it is missed needs no operator | Accepted. No promise says that a loss must be reported when nothing is lost. One case keeps every old demand, and the other keeps the old timing. That one accepts a job that goes on only on a receipt of the new host from before `instep recover`. Both check the committed step and the final state |
| `c7208edd` | Three scripts forbid a survivor's replay under either cause | Accepted. Each new assertion implies the old one |
| `e9826e01` | The test of format 3 also runs `instep recover`, and compares the whole directory | Accepted. It only adds demands, and the refusal must still be printed exactly once |
| `93a437cf` | A drill records the status that ends its last wait | Accepted. It adds a test and changes none. But `test_a_trace_sizes_the_fleet` now also sees the epochs of that wait, so its last hosts may join later than before. It tests the sizes that a trace gives, and no promise bounds that time |
| `3c30d271` | The planted bug `dispute-forgotten` follows the rule's new wording | Accepted. `183bf4fc` split one kind of dispute in two, and the edit disables the replay for both, as the old edit did. Its script still fails with it |
