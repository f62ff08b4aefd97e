# The Kubernetes recipe ended a sound job at its 21st failed pod

Status: fixed.

- **Found by** reading the recipe. No pod has run.
- **How it would show.** Hosts that crash now and then, over weeks, make Kubernetes fail the Job and delete all its healthy pods.
- **Cause.** `backoffLimit: 20` counts failures over the Job's whole life, and not those in a row.
- **Fix.** The limit is the greatest that Kubernetes accepts. Exit code 3 still fails the Job.
- **Cost.** A program that always crashes is tried until the Job is deleted.
- **Test.** None, since that needs a cluster with nodes.
