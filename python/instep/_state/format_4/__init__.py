"""What is needed to replay a log of format 4, whose hashes cover these frozen rules."""
