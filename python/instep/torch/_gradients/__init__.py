"""The gradients that a loop leaves: their checks, and how they are submitted."""
