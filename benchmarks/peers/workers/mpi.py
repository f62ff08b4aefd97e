"""Open MPI at its best: one fused buffer, reduced in place. It has no names and survives nothing."""

from mpi4py import MPI

from peers.workers.work import Work


def main() -> None:
    work, world = Work(), MPI.COMM_WORLD
    groups = work.groups(share=1)
    while True:
        for group in work.backward(groups):
            world.Allreduce(MPI.IN_PLACE, work.gradient[group.elements])
        work.apply(world.size, 1 / world.size)


if __name__ == "__main__":
    main()
