"""What a PyTorch job saves, and how a worker loads it."""
