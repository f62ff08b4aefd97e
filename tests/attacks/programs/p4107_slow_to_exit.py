"""The counted worker, which after its loop works on until the file `exit` appears in the lab."""

import time

from p1501_counted import LAB

while not (LAB / "exit").exists():
    time.sleep(0.05)
