# Long sweeps of the new design

The aim is 100,000 fresh seeds of each sweep. These ranges were fixed before any of their seeds ran. Each sweep goes upwards from its first seed, and no seed is skipped or counted twice.

| options of `instep-sim` | first seed |
| --- | --- |
| none | 1,000,000,000 |
| `--everyday` | 1,001,000,000 |
| `--always snapshots` | 1,002,000,000 |
| `--always kept` | 1,003,000,000 |
| `--always kept,snapshots` | 1,004,000,000 |
| `--always frozen-states` | 1,005,000,000 |
| `--always delegates` | 1,006,000,000 |
| `--always reckless` | 1,007,000,000 |
| `--always wide` | 1,008,000,000 |
| `--always long-faults` | 1,009,000,000 |
| `--always huge-state` | 1,010,000,000 |
| `--always many-steps` | 1,011,000,000 |
| `--always ending` | 1,012,000,000 |
