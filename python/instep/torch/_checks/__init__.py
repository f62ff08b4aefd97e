"""Checks that refuse a mistaken PyTorch program before it commits a wrong step."""
