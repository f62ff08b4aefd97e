"""Open bugs. Each test asserts the right behavior, and is expected to fail."""
