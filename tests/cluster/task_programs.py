"""Tasks that other processes can import, and one pipeline of them for any runtime."""

import functools
import sys

import numpy as np
import pytest

import plasmid
from support import run


def with_own_network() -> list[str]:
    """The words before a command that is to have only a loopback of its own."""
    wrapper = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    if run(*wrapper, "true").returncode != 0:
        pytest.skip("cannot make a network namespace")
    return wrapper


@plasmid.task
def count(size):
    return np.arange(size)


@plasmid.task(split=True)
def deal(numbers, hands):
    return (numbers[hand::hands] for hand in range(hands))


@plasmid.task
def total(parts, *, weights):
    return int(sum(part.sum() for part in parts) * weights["all"])


def check_pipeline(store, launcher):
    """`launcher(task)` gives the call that starts the task."""
    with store.job("sums") as job:
        driver = plasmid.Driver(store, job)
        counted = (driver.submit(launcher(count), size) for size in (10, 300_000))
        hands = zip(*[driver.submit(launcher(deal), each, 2) for each in counted], strict=True)
        weights = {"all": driver.put(3)}
        totals = [driver.submit(launcher(total), hand, weights=weights) for hand in hands]
        expected = [3 * (sum(range(odd, 10, 2)) + sum(range(odd, 300_000, 2))) for odd in (0, 1)]
        assert driver.get(totals) == expected


def on_pool(pool):
    return lambda task: functools.partial(pool.submit, task)


if __name__ == "__main__":
    from mpi4py.futures import MPIPoolExecutor

    import task_programs

    with MPIPoolExecutor() as executor:
        task_programs.check_pipeline(plasmid.connect(sys.argv[1]), on_pool(executor))
    print("right")
