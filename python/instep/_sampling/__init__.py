"""Compares what the workers read of `instep.data` with what the job has read."""
