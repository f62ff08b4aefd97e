# The manual's etcd was open to the network

Status: fixed.

**Found by** a review of the project's own records.

**How it showed.** Whoever reached an etcd that was set up by the manual could rewrite the ledger.

**Cause.** The recipe used plain HTTP without authentication, and only mentioned the flags for TLS.

**Fix.** The recipe makes a certificate, and etcd demands it of clients and peers. The authority's key is deleted at once.

**Cost.** One more step in the manual, which needs OpenSSL 3. Plain HTTP still works for those who have it.

**Test.** tests/test_manual.py types the recipe, and shows that a client without the key can't write.
