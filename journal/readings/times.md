# Second readings: a time that steers an optimizer

An independent review, which wrote none of the code, judged the test that [this fix](../bugs/duration-in-an-optimizer.md) replaced. The rule is that of
[first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `9ab0a02d` | An optimizer that keeps a start in whole microseconds in its `state` must be refused, and no longer resumed | Accepted. The old expected failure demanded equal states from two runs that store different integers and act on them, and docs/pytorch.md allows an error there. The new test demands the error in the first step, and fails without the fix. The old assertions are unchanged for a start from a library, which fails where it should, at the comparison of the states. The one sound optimizer that the commit added was **too few:** the fix refused five others, and has been narrowed |
