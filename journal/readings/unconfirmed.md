# Second readings: a result that only one member has hashed

An independent review, which wrote none of the code, judged the four tests that [this fix](../bugs/drift-that-nobody-else-has-hashed.md) replaced. The rule is that of
[first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `0b204e13` | The oracle allows one reload for a result that only one member has hashed | Accepted. The old check could be met only by believing a survivor that may have drifted. But it was D7's own sentence, so the reload is now [a known issue](../bugs/healthy-lone-survivor-reloads.md) with an expected failure. The oracle takes the leader's word that no second hash had arrived. Only the script `nobody_replays_if_the_other_member_has_reported_or_leaves_with_a_notice` checks that |
| `22cfabc2` | The oracle allows one reload of a newcomer that no confirmed hash can check | The old check was wrong, since docs/promises.md allows that reload. But the excuse was **too wide:** it held from the moment of admission, and the document allows it only after 10 s. **Tightened** to that |
| `49971b11` | A `break` saves a result with one hash only if it is the only copy | Accepted. The old script demanded a snapshot that D18 forbids if the member has drifted. Its assertion is unchanged for the only copy, and the new script pins the other case. A healthy job loses its export by this, which now has an expected failure too |
| `2e7f13ba` | The model allows a sole member's reload, and drops a repeated request for a trial read | The old model was wrong, since it forbade the replay that the fix demands, and its wire loses nothing that a repeated request could replace. But the excuse was **too wide,** so it is **tightened** to exclude a false dispute and a step with one member; like the oracle, it still takes the leader's word that no second hash had arrived |
