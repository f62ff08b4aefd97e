# The loop of the hash

Status: current.

## The problem
Every result is hashed once, the state after every `apply`, and each saved piece again. On a Xeon with AVX-512, the state's hash was 9.2 of the 22.3 core-seconds that a GB of step cost with two hosts of eight workers.
`twox-hash` has no path for AVX-512, reads nothing ahead, and hashed at half its speed there when it was fed in pieces. The values are saved, so the function must stay XXH3.

## The options
| option | verdict |
| --- | --- |
| `xxhash-rust` | It has AVX-512, but chooses it when it is compiled, and one wheel must run everywhere. |
| The reference in C, with its dispatcher | We would have to carry its source and a build script. Not tried. |
| A loop in AVX-512 intrinsics, which also copies a result to the heap | A prototype. It needs a second loop for AVX2, and can't be tested on a machine without AVX-512. |
| One loop in plain arithmetic, compiled for each processor | Chosen. The compiler makes the same six vector instructions of a stripe as the prototype has. A test on any machine runs the same source. |
| That loop on ARM too | The compiler left it scalar, so ARM keeps `twox-hash`, which has NEON. We read the assembly, and ran nothing there. |

## Figures
GB/s of one core, for blocks of 256 KiB. `cargo run --release -p instep-hash --example speed` prints them. Both machines were shared with other work.

| processor; input | `twox-hash`, at once | in pieces | ours |
| --- | --- | --- | --- |
| Zen 3, AVX2; in the cache | 48 to 50 | 46 to 47 | 48 to 50 |
| the same; from memory | 11.2 to 11.6 | 9.9 to 10.7 | 11.2 to 11.9 |
| Xeon, AVX-512; in the cache | 24 | 13 | 36, by the prototype |
| the same; from memory | 6.6 | | 7.6, by the prototype |

So **a Zen 3 gains almost nothing**: 15% from memory in quieter minutes, and none in the busy ones above. The prototype took a step with a state of three times its size from 157 to 133 ms on the Xeon.
Reading 1, 2 or 4 KiB ahead, into any level of the cache, made no difference on the Zen 3. The first version read its keys from the secret, unaligned and with bounds checks, and ran at 43 GB/s in the cache.
