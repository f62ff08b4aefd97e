# Two checks misread a GPU's gradients

Status: fixed. Both were only imitated on a CPU.

- **Found by** an independent review of the path on a GPU.
- **How it showed.** A sparse gradient with repeated words was taken for edited (6501). Under `mode="reduce-overhead"`, a step after an evaluation raised PyTorch's error for an overwritten output (6502).
- **Cause.** The checksum made the gradient dense twice, and CUDA adds its rows in any order. The check for dropped gradients kept three beyond their step, and a CUDA graph had taken their memory back.
- **Fix.** A sparse gradient is coalesced first, which adds in a fixed order. A kept gradient that can't be read counts as gone.
- **Test.** The last two in tests/test_device_streams.py.
- **Cost.** Each checksum of a sparse gradient sorts its indices.
