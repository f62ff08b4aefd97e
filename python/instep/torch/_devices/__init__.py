"""Moves and hashes tensors that are on an accelerator."""
