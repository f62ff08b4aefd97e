"""The update of the model from a step's results, which is the job's `apply`."""
