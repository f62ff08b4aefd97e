"""Sharded and streamed data, in which each sample is used exactly once. See docs/data.md."""

from ._mix import Mix, mix
from ._shards import Shards
from ._sources import from_huggingface, from_parquet
from ._tokens import from_tokens

__all__ = ["Mix", "Shards", "from_huggingface", "from_parquet", "from_tokens", "mix"]
