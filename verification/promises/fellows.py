"""The processes of one worker talk over sockets of their own, which block as a collective's would."""

import os
import time
from multiprocessing.connection import Client, Connection, Listener
from typing import Any

# The first release sets no such variable.
COUNT = int(os.environ.get("WORLD_SIZE", 1))
PROCESS = int(os.environ["RANK"]) if COUNT > 1 else 0


def connect() -> "list[Connection[Any, Any]]":
    address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
    while PROCESS > 0:
        try:
            head = Client(address)
        except ConnectionRefusedError:
            time.sleep(0.02)
        else:
            head.send(PROCESS)
            return [head]
    with Listener(address, backlog=COUNT) as door:
        return sorted((door.accept() for _ in range(COUNT - 1)), key=lambda follower: follower.recv())


PEERS = connect() if COUNT > 1 else []


class Lost(BaseException):
    """Another process has ended."""


def gather(value: Any) -> Any:
    """Every process's value, in process order."""
    try:
        if PROCESS > 0:
            PEERS[0].send(value)
            return PEERS[0].recv()
        values = [value, *(follower.recv() for follower in PEERS)]
        for follower in PEERS:
            follower.send(values)
    except (EOFError, ConnectionError):
        raise Lost from None
    return values


def heads(value: Any) -> Any:
    return gather(value)[0]


def joined(items: list[int]) -> list[int]:
    return [item for each in gather(items) for item in each]


def part(elements: int) -> range:
    """Process 1 of three or more has nothing."""
    edges = [0, *(elements * process // COUNT for process in range(1, COUNT)), elements]
    edges[2 : 2 + (COUNT > 2)] = edges[1 : 1 + (COUNT > 2)]
    return range(edges[PROCESS], edges[PROCESS + 1])
