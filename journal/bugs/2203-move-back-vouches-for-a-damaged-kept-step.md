# A move back vouches for a damaged kept step

Status: fixed.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** `instep store` back to the old store succeeded, and status listed a kept step that the move before had reported lost.

**Cause.** `ObjectCopier::handle_store` (store/copy.rs) ignores a failed copy of a kept slice, and a listing shows the damaged object as sound.

It was open when this page was written, and its scenario now guards the fix.

**Test.** Scenario 2203 in tests/attacks.
