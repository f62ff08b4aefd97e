"""DiLoCo, which `local_steps=` turns on."""
