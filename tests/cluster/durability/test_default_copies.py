"""No view of the cluster lowers a default number of copies for good, and silence never does."""

import pytest

import plasmid
from plasmid import launch
from support import PROGRAM, frozen, run, wait_until


class OfJob:
    def __init__(self, node, scratch):
        self.store = plasmid.connect(node.socket)
        self.job = self.store.job("default", detached=True)

    def put(self, **options):
        return self.store.put(b"GATTACA", job=self.job, **options)


class OfCommand:
    def __init__(self, node, scratch):
        self.node, self.store, self.path = node, plasmid.connect(node.socket), scratch / "genome"
        self.path.write_bytes(b"GATTACA")

    def put(self, **options):
        flags = [f"--{name}={value}" for name, value in options.items()]
        done = run(PROGRAM, "put", f"--socket={self.node.socket}", *flags, self.path)
        if done.returncode != 0:
            raise plasmid.Error(done.stderr)


class OfLibrary(OfCommand):
    def put(self, **options):
        plasmid.datasets.put(self.store, self.path, **options)


class OfRun(OfCommand):
    def put(self, **options):
        flags = [f"--{name}={value}" for name, value in options.items()]
        flags += [f"--socket={self.node.socket}", f"--output=OUT={self.path}"]
        done = run(PROGRAM, "run", *flags, "--", "sh", "-c", "echo GATTACA > {OUT}")
        if done.returncode != 0:
            raise plasmid.Error(done.stderr)


@pytest.fixture(params=[OfJob, OfCommand, OfLibrary, OfRun])
def maker_on(request, scratch):
    def make(node):
        maker = request.param(node, scratch)
        request.addfinalizer(maker.store.close)
        return maker

    return make


def has_primary(store) -> bool:
    return store.stats()["store_primary_bytes"] > 0


@pytest.mark.parametrize("leaver", [0, 1], ids=["its own node", "the other"])
def test_while_one_of_two_drains_a_default_has_one_copy_and_then_gets_its_second(
    start_cluster, maker_on, leaver
):
    cluster = start_cluster(2, timeout=2)
    leaving, staying = cluster.connect(leaver), cluster.connect(1 - leaver)
    leaving.drain()
    maker = maker_on(cluster.nodes[0])
    with pytest.raises(plasmid.Error, match="drain"):
        maker.put(copies=2)
    wait_until(lambda: not has_primary(staying), "the failed put has left nothing")
    maker.put()
    assert has_primary(staying)
    cluster.nodes[leaver].restart()
    back = cluster.connect(leaver)
    wait_until(lambda: has_primary(back), "the second copy is made")


def put_alone_and_grow(start_cluster, maker_on):
    cluster = start_cluster(2, timeout=2)
    first, second = cluster.nodes
    launch.stop([second])
    with cluster.connect(0) as store:
        wait_until(lambda: store.nodes(all=True) == [first.name], "the other has left")
    maker_on(first).put()
    second.restart()
    return cluster


def test_a_default_on_a_lone_node_gets_its_second_copy_when_another_joins(start_cluster, maker_on):
    joined = put_alone_and_grow(start_cluster, maker_on).connect(1)
    wait_until(lambda: has_primary(joined), "the second copy is made")


def test_a_silent_member_does_not_lower_a_default(start_cluster, maker_on):
    cluster = start_cluster(2, timeout=2)
    here = cluster.connect(0)
    here.free(here.put(b"so that they have met", copies=2))
    maker = maker_on(cluster.nodes[0])
    with frozen(cluster.nodes[1]):
        wait_until(lambda: len(here.nodes()) == 1, "the other is down")
        with pytest.raises(plasmid.Error):
            maker.put()
    wait_until(lambda: not has_primary(here), "the failed put has left nothing")


def test_what_was_put_on_a_lone_node_can_be_drained_to_its_successor(start_cluster, maker_on):
    put_alone_and_grow(start_cluster, maker_on).connect(0).drain()


def test_a_drain_keeps_the_copies_that_a_put_asked_for(start_cluster, maker_on):
    cluster = start_cluster(2)
    maker = maker_on(cluster.nodes[0])
    maker.put()
    maker.put(copies=2)
    with pytest.raises(plasmid.Timeout):
        cluster.connect(1).drain(patience=3)


def test_a_node_that_was_retired_holds_up_no_drain(start_cluster):
    cluster = start_cluster(3, timeout=2, retire_after=2)
    store = cluster.connect(0)
    store.put(b"GATTACA", job=store.job("default", detached=True))
    cluster.nodes[2].kill()
    wait_until(lambda: len(store.nodes(all=True)) == 2, "it is retired")
    store.drain(patience=20)
