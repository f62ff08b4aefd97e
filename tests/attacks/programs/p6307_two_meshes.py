"""Every layer is sharded over all processes. If TRIGGER is set, one layer's mesh has another name, as experts' often
has.
"""

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

from p6301_common import PLAIN, TRIGGER, new_model, train

model = new_model(is_sharded=False)
if not PLAIN:
    for module, name in (model[2], "experts" if TRIGGER else "dense"), (model, "dense"):
        fully_shard(module, mesh=dist.init_device_mesh("cpu", (dist.get_world_size(),), mesh_dim_names=(name,)))
train(model, torch.optim.AdamW(model.parameters(), 0.01))
