# A truncated put gets a receipt

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** The store kept half of an object of the log, and the confirmed step was lost with the hosts.

**Cause.** The leader looked the object up, and ignored its size.

**Fix.** A segment with an object that is too short is saved again before it is committed. Three other puts were believed without any lookup, and are now compared by size too: a commit record in a bucket, which is written again if it is short, a copy for `instep store`, and a slice of `instep fork`.

**Cost.** A commit takes one more small request if the answer to its put has no MD5 of the record, as on Azure or with a KMS key. A first version always sent that request, and made scenario 1257 miss its limit. Damage that keeps the size is still found only by the scrub.

**Test.** Scenario 1251 in tests/attacks.
