"""Checks that refuse a mistaken program before it commits a wrong step."""
