# A sampler that keeps state ran an epoch ahead

Status: fixed.

- **Found by** [the differential test](../differential.md).
- **How it showed.** A Lightning script has a sampler that draws each epoch's order from a generator of its own, and a loader with one process. There is no fault. Each epoch got the order that stock Lightning gives the next, so a curriculum that counts its epochs this way missed its first.
- **Cause.** Lightning's `setup_data` opens the stock loader, whose prefetching uses up the sampler's first draw. Stock Lightning trains the first epoch from that iterator. instep drops it, and asks the sampler again.
- **Fix.** The loader has no batches while Lightning opens it. The notes say that the job began this way. Notes of 0.2.0 don't, and for such a job each process opens the loader once, so that its order and its fingerprint stay.
- **Other options.** Not opening the loader at all would leave out its draw from the global generator, and Lightning takes the length from the opened loader.
- **Test.** tests/test_differential.py, and scenario 2904 for a job of 0.2.0.
- **Cost.** A job that began under 0.2.0 stays one epoch ahead, since a change in the middle of an epoch would train some items twice.
