"""An optimizer and a clip that give the same bits on every processor and GPU. See journal/portable-adamw.md."""
