"""A second opinion on the five promises, from outside. docs/verification.md says what it found.

It uses only the public Python API and the `instep` command, and shares nothing with the drill or its checker.
"""
