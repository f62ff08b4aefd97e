"""This process's place in its group. A plain worker is a group of one."""

import torch

from ... import _native
from ..._errors import UsageError


def process() -> int:
    return _native.place_in_group()[0]


def processes() -> int:
    return _native.place_in_group()[1]


def refusal(message: str) -> UsageError:
    """For a program that would fail in the same way if it were started again."""
    _native.note_wrong_arguments()
    return UsageError(message)


def check_process_group() -> None:
    """Raises `UsageError` unless `torch.distributed` knows exactly the processes of this worker."""
    distributed = torch.distributed
    is_known = distributed.is_available() and distributed.is_initialized()
    place = (distributed.get_rank(), distributed.get_world_size()) if is_known else (0, 1)
    if place == _native.place_in_group():
        return
    if processes() == 1:
        raise refusal(
            f"this worker is in a torch.distributed group of {place[1]} processes. The job gives every worker the same "
            "model, which would overwrite shards, and the group would not survive the loss of a worker\n"
            "hint: take init_process_group() out, and give each worker the whole model. For one worker of several "
            "processes on one host, start the program with `instep run --processes K`. A group can't span hosts"
        )
    found = "rank {} of {}".format(*place) if is_known else "in no group"
    raise refusal(
        f"this is process {process()} of a worker's {processes()}, but to torch.distributed it is {found}\n"
        "hint: call torch.distributed.init_process_group() before join(), with no rank, size or address. A group "
        "can't span hosts"
    )
