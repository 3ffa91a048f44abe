"""Operators hear of objects that are lost or short of copies."""

import contextlib

import pytest

from support import MIB, PROGRAM, frozen, run, wait_until
from watching import get, http_address


def lacking(store) -> tuple[int, int]:
    stats = store.stats()
    return stats["objects_lost"], stats["objects_short_of_copies"]


def wait_for_line(node, event: str, ending: str = "") -> None:
    def is_logged() -> bool:
        lines = node.log.read_text().splitlines()
        return any(f"event={event} " in line and line.endswith(ending) for line in lines)

    wait_until(is_logged, f"{event} is logged")


@pytest.mark.parametrize("owner", ["worker", "job"])
def test_a_loss_and_a_repair_without_room_are_counted_and_shown(start_cluster, owner):
    cluster = start_cluster(3, store="16MiB", timeout=1, full_timeout=1, http="127.0.0.1:0")
    here, _, third = map(cluster.connect, range(3))
    node = cluster.nodes[0]
    with here.job("counted", copies=1) if owner == "job" else contextlib.nullcontext() as job:
        filling = third.put(bytes(15 * MIB))
        here.put_many([bytes(2 * MIB)] * 2, copies=2, job=job)
        single = here.scatter([b"one copy"] * 3, [cluster.names[1]] * 3, job=job)
        assert lacking(here) == (0, 0)
        cluster.nodes[1].kill()
        wait_until(lambda: lacking(here) == (3, 2), "both are counted")

        metrics = get(http_address(node), "/metrics").splitlines()
        assert {"plasmid_objects_lost 3", "plasmid_objects_short_of_copies 2"} <= set(metrics)
        status = run(PROGRAM, "status", "--socket", cluster.nodes[2].socket)
        assert "Objects 3 lost, 2 short of copies" in status.stdout
        wait_for_line(node, "objects_lost", "objects=3")
        wait_for_line(node, "short_of_copies", "objects=2")

        third.free([filling])
        wait_until(lambda: lacking(here) == (3, 0), "the repair is made")
        here.free(single)
        wait_until(lambda: lacking(here) == (0, 0), "the lost are freed")
        wait_for_line(node, "copies_whole")


def test_a_holder_that_returns_undoes_the_loss_and_an_owners_end_its_counts(start_cluster):
    cluster = start_cluster(3, timeout=1)
    here, owner = cluster.connect(0), cluster.connect(0)
    owner.scatter([b"one copy"], [cluster.names[1]])
    with frozen(cluster.nodes[1]):
        wait_until(lambda: lacking(here) == (1, 0), "its holder is down")
    wait_until(lambda: lacking(here) == (0, 0), "its holder is back")
    cluster.nodes[1].kill()
    wait_until(lambda: lacking(here) == (1, 0), "its holder is dead")
    owner.close()
    wait_until(lambda: lacking(here) == (0, 0), "its owner has ended")
