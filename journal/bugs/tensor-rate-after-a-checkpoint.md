# A tensor as the rate, a checkpoint and new settings

Status: open.

- **Found by** the differential test, with the seed 270110. 993e3f0c has it too.
- **How it shows.** The optimizer's rate is a tensor, and the job began from a checkpoint. A resume with `--adopt-settings`, which leaves the loading out as the manual says, gets `StateMismatch`: "its arrays share memory in another way". No step is taken. Without the tensor, or without the checkpoint, the resume works.
- **Likely cause,** which was not confirmed. Loading the checkpoint changes which of the rate's tensors are one object, so the program without it has another sharing than the job.
- **To repeat it,** run `make differential ARGS=loop,2045,event=settings,workers=1,optimizer=tensor_rate,start=checkpoint`.
