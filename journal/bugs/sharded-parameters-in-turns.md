# Processes that used sharded parameters in turns got each other's gradients

Status: refused.

**How it showed.** A sharded model chose one of two layers of one size for each micro-batch. Each process used each layer once in a step, but in another order. The weights were wrong from step 1, without an error.
An independent review of groups found it, by comparing with one plain process in float64.

**Cause.** FSDP reduces only the parameters that have a gradient, so it added one layer's gradient to the other's, as it does without instep. The check for that compared only how often each gradient was computed in the whole step.

**Fix.** The processes also compare a hash of the order in which FSDP has reduced the gradients. The step is refused before it is agreed.

**Test.** `test_a_mistaken_program_is_refused[other parameters in turns]`, which fails without the fix.

**Cost.** One more call of Python for each sharded parameter in each pass. Its time was not measured.
