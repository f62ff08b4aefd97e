"""Reads the program's model, optimizers and schedulers."""
