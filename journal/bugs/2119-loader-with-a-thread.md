# A loader with a thread shifts batches

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With a `DataLoader` that fetches ahead in a thread (`DataLoaderX`), 340 of 2,400 items were never trained, with no fault.
- **Cause.** `Sampler._steps` (python/instep/torch/_sampler.py) compares positions only before it fetches a batch, and not with those that it then pops.
- **Fix.** `Orders` compares each batch that arrives with the positions that it was ordered for, under a lock, and each iterator has its own list. A loader's thread reads the job only while the loop waits for it.
- **Test.** Scenario 2119.
