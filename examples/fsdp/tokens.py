"""Writes token files for train.py: the bytes of the language reference that ships with Python.

python examples/fsdp/tokens.py /tmp/tokens
"""

import sys
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np

folder = Path(sys.argv[1])
folder.mkdir(parents=True, exist_ok=True)
text = np.frombuffer(" ".join("\n".join(topics.values()).split()).encode(), np.uint8)
for number, part in enumerate(np.array_split(text.astype(np.uint32), 4)):
    np.save(folder / f"{number}.npy", part)
