# A change to a weight is undone in silence

Status: fixed.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, a program gave a head's prototypes new values between two loops. The next step had the old ones, with no error, as under 0.2.0.
- **Cause.** `is_written_by_forward` in python/instep/torch/_diloco/constraints.py accepts any function that names the weight and has an in-place call, even on an activation.
- **Fix.** The search of the bytecode is removed, and so is the exemption of whatever changed inside `job.evaluation()`. The program is refused. See [the failed attempts](sound-programs-refused-by-new-checks.md).
- **Cost.** A hand-written layer that first changes its weights in an evaluation is refused again, unless that is in `job.evaluate`.
- **The same mistake elsewhere.** A table with `max_norm`, and a weight that a local step had changed, were not compared between the job's steps. The loop's own change to one was dropped there, as under 0.2.0. This was found by reading. Now each changed row of a table must be exactly what PyTorch's rescaling makes of the job's. For any other such weight, global hooks take a checksum before and after each call of the model, and only values that those calls have made of the job's are accepted (python/instep/torch/_diloco/constraints.py).
- **Cost of that.** The hooks exist only between the job's steps, and only if there is such a weight. A compiled model then warns of them. A change outside any call of a module, as by `layer.forward(x)`, counts as the loop's.
- **Why a first change in an evaluation stays refused.** The hooks could show that a forward pass made it. But a layer that initializes itself from its first batch, as ActNorm does, looks the same, and undoing its change would train a wrong model in silence.
- **Test.** Scenario 3303 in tests/attacks, and tests/test_diloco_constraints.py.
