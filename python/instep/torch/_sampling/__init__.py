"""Maps the job's sample positions to the items of the program's samplers."""
