"""What the bytes of a step cost: `bandwidth` times them, and `loss_curves` shows what rounding them does."""
