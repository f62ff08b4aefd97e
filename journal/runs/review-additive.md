# An independent review of additive jobs

Status: record.

## BatchNorm without `micro_batch`
Four workers had a global batch of 16 and a `BatchNorm1d`. One was killed. Two survivors got a later pass of one sample, on which the layer raises, so one loss ended three workers.
The manual said that nothing can check this. For BatchNorm the adapter can, and now refuses the first step in which such a layer uses its batch's statistics. A least size for passes would have hidden the error, and left gradients that depend on the losses.

## A group's port
One sharded test had failed with `EADDRINUSE`. The launcher reserved the port on 127.0.0.1, and PyTorch listens on every address. With 400 listeners on 127.0.0.2, the kernel gave 111 of 2,000 reservations one of their ports, and PyTorch's store failed on the one that was tried.
The reservation is now on every address, which gave none.
