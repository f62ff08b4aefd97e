"""A worker of several processes: its sharded or replicated model, and the mean of its processes' gradients."""
