# A bucket with suspended versioning grows without bound

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Every deletion leaves a delete marker.
- **Cause.** A bucket counts as versioned only if a put returns a version.
- **Fix.** None has been tried. Learn it from a deletion's answer too.
- **Test.** Scenario 6207, which is expected to fail.
- **Cost.** None yet.
