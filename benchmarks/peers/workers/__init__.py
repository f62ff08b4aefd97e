"""The programs that run inside the peers: one training loop each, around the same work."""
