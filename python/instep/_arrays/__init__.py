"""Other libraries' tensors as NumPy arrays."""
