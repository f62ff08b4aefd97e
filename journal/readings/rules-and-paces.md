# Second readings: tests of pace, and tests that a rule has replaced

A reader who wrote none of these changes read each diff. The rule is that of [first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.
The trainers' replacements have [a page of their own](trainers-contract.md).

## Tests of pace
| commits | verdict |
| --- | --- |
| `47201717`, `b675dde8`, `565ff6cb`, `424e8c44`, `b0ae0153`, `3a7bf50d`, `7db7c2c6` | As strict. The steps and the limits on size stay, and processor time and idle time together are below the old time. The length of one sync is no longer limited, and the job does not decide it. |
| `9d6507dc` | As strict. The means became medians, but every step is now compared with the workers' own times, and the simulator has the means. |
| `c3f5e6ed` | As strict, together with its script in the simulator. The real test alone would miss a sender that is slower than the line. |
| `b5f183d8`, `965acfd8` | Stricter. Each now makes sure that its fault has happened. The first was later undone, since it failed more often than the old test. |
| `6cf6bd90` | Stricter. The excuse for stolen time is gone, and the job must still be starved. |
| `4e413b82` | As strict, together with its script in the simulator. The real joiners get 30 s in place of 2, and both must now have been members. |

## Tests that demanded what a rule now refuses
| commits | verdict |
| --- | --- |
| `e03fb52c`, `997dc0ee` | As strict. They demand the refusal, and the control follows its hint on two workers. |
| `46a7471e`, `451ae86d`, `afcc9613`, `1086d8dd`, `df82f6b8` | As strict. Each follows the hint, and then demands the same items. `index` is no longer asked for steps before a job's checkpoint, which that job has not seen. |
| `51741d61` | Stricter. It only adds a check. |
| `97dd0256`, `b4857cc9` | Stricter. An expected failure became a refusal that is followed to the right result. |
| `55c12224` | It demands less of the product, on purpose: a loop that sets a number of the extra state ran before, and is refused now. The changelog has the upgrade step. |
| `5edf1e2b`, `d0a68f9c` | As strict, for programs that have taken the upgrade step. One error became the right result. |
| `cff28127`, `f8ccb056`, `b0b65b0c` | As strict. Each demands the refusal or the wait, and then the old result. |
| `6087aa85`, `02415a37`, `2f87b29e`, `00ad0ec5`, `30124692` | They demand less progress, on purpose: an unconfirmed sole survivor went on by itself, and now needs `instep recover`. They allow that command only once the job asks for it, and it may cost no step. Scenario 43 no longer proves that such a wave needs no operator. |

## The differential test and the check of the promises
| commits | verdict |
| --- | --- |
| `2d5c98e4`, `0bd50e02` | As strict. The references were wrong, and the comparisons are unchanged. |
| `2a0be415`, `bc13bbac` | They follow the two new waits for an operator, and demand the rest as before. No loss of a step is accepted. |
