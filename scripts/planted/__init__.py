"""Plants bugs in a copy of the runtime, one at a time, to show that the simulator and the checker catch them."""
