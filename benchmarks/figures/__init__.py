"""One-machine figures: run named drills, and print a line for each."""
