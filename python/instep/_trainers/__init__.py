"""What the integrations with transformers and Lightning share. See journal/trainers.md."""
