"""torchrun itself, or with `store PORT` the control machine that its agents meet at."""

import signal
import sys

# Workers are forked from the agent, so what it imports here no restart has to import again.
import torch._dynamo
import torch.distributed as dist
import torch.distributed.run

if __name__ == "__main__":
    if sys.argv[1] == "store":
        store = dist.TCPStore("127.0.0.1", int(sys.argv[2]), is_master=True, wait_for_workers=False)  # type: ignore[attr-defined]
        signal.pause()
    else:
        torch.distributed.run.main()
