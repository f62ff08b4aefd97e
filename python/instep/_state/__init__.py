"""The replicated state: how it is described, saved and restored."""
