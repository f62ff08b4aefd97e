# A weight for each member, without a wait

Status: current.

## The problem
`sample_mean` weighted each member by its samples. A language model's loss is a mean over tokens, so on padded text the gradient depended on how the
batch was dealt: on three workers it was 84% off ([the bug](bugs/mean-over-tokens.md)). The member must be able to give its own weight. But every host knew
the divisor before the step began, and used it to scale its terms so that no partial overflows. No host knows the others' weights.

## Where the total comes from
Only the last option was built. The others were set aside by reasoning.

| option | verdict |
| --- | --- |
| The loop sums the tokens and waits | It ties the step, so a resize throws the gradients away. It also ends the standing plan. |
| The worker multiplies by its weight, and `apply` divides | An extra pass over every gradient. A 16-bit type is rounded twice, and f16 overflows. |
| The leader adds the weights up and announces the total | A round trip before the first round. Under a plan, a host on which nobody has set a weight would not know that it must wait. |
| The weights follow each partial's bytes | A partial is sliced without a copy, and a trailer would need one. |
| Each partial's head has the total weight of its members | Chosen. There is no new message, no wait, and nothing new to save: the log has the finished means. |

A partial is scaled by a power of two that covers both its own weight and the step's samples, or only its weight if that is below 1. The owner brings the partials to the scale of their sum,
which is exact unless a term is subnormal. If no member sets a weight, no partial outweighs the step's samples, every scale is the old one, and so is every bit.
The reference in `crates/reduce/tests` kept its arithmetic, and checks both cases.

The weight lies in the header of the worker's shared memory. So it is carried into the next attempt with the gradients, by the same one word.

## What a weight may be
- **Any number from 1e-12 to 1e15, or zero.** A loss with class weights is a mean over a fraction. Weights are fixed-point numbers of 128 bits, so their sum doesn't depend on its order.
- **Zero** leaves the member's tensors unread, so the NaN of a mean over no tokens does no harm. If all are zero the result is zeros, and PyTorch's optimizer gets no gradients.
- **None:** the member counts with its samples, also beside members that have set one. An error would forbid `if is_bad: step.weight = 0`.
- A `sample_mean` of integers is exact in 128 bits, which leaves no room for a fraction. That submission is refused.
- PyTorch's floating-point buffers are averaged by the same weights. A member of weight zero changes no buffer, like one without samples.

## The cost
Milliseconds from `crates/reduce/examples/kernels.rs`, on one core of a quiet AMD EPYC. Each is the median of seven alternating runs, which differ by about 10%.
"After" includes the test for results that are [not finite](non-finite.md). Whole steps were not timed.

| 16 workers | local sum, before | after | finish, before | after |
| --- | --- | --- | --- | --- |
| 4 MiB of f32 | 2.91 | 2.99 | 0.66 | 0.58 |
| 4 MiB of bf16 | 3.83 | 4.00 | 1.50 | 1.10 |
| 4 MiB of f16 | 7.79 | 7.40 | 2.01 | 1.39 |
| 400 tensors of 64 bytes | 0.073 | 0.091 | 0.004 | 0.004 |

Two first tries were slower. With that test merely added to its loop, finishing f32 took 0.77 ms. Now a finite block skips the cases for NaN and infinity, and any other is finished again.
Converting a weight from a u128 in one go took the last row's local sum to 0.124 ms.
