"""The worker's process: its children, threads, memory and stderr."""
