"""Objects that outlive their creator, and scopes that end them sooner."""

import subprocess
import threading

import pytest

import plasmid
from load import primary_bytes
from support import MIB, PROGRAM, frozen, random_bytes, wait_until, wait_until_empty


def test_detached_objects_outlive_their_creator(cluster, here, there):
    refs = [here.put(b"put", detached=True), *here.put_many([b"many"], detached=True)]
    refs += here.scatter([b"scattered"], [cluster.names[2]], detached=True)
    with here.create(5, detached=True) as draft:
        draft.buffer[:] = b"draft"
    refs.append(draft.ref)
    attached = here.put(b"attached")
    here.close()
    with pytest.raises(plasmid.OwnerDied):
        there.locations(attached)
    assert there.get_many(refs) == [b"put", b"many", b"scattered", b"draft"]
    there.free(refs)
    with pytest.raises(plasmid.ObjectFreed):
        there.get(refs[0])
    wait_until_empty(*map(cluster.connect, range(3)))


def test_detached_objects_outlive_their_node(start_cluster):
    cluster = start_cluster(3)
    here, there = cluster.connect(0), cluster.connect(1)
    ref = here.put(b"x", detached=True, copies=3)
    cluster.nodes[0].restart()
    assert there.get(ref) == b"x"
    (standing,) = there.jobs()
    assert there.refs(standing) == [ref]
    there.free(ref)
    wait_until_empty(there)


def test_the_node_repairs_detached_objects(start_cluster):
    cluster = start_cluster(3)
    here = cluster.connect(0)
    ref = here.put(random_bytes(MIB), detached=True, copies=2)
    victim = cluster.names.index(here.locations(ref)[1])
    here.close()
    cluster.nodes[victim].kill()
    survivor = cluster.connect(3 - victim)
    wait_until(lambda: primary_bytes(survivor), "the third node has it")


def test_a_detached_put_that_fails_leaves_nothing(cluster, here, there):
    with frozen(cluster.nodes[1]):
        with pytest.raises(plasmid.Timeout):
            here.put(b"x", detached=True, copies=3, timeout=0.2)
        with pytest.raises(plasmid.Timeout):
            here.scatter([b"x"], [there.node], detached=True, timeout=0.2)
    wait_until(lambda: here.stats()["detached_objects"] == 0, "the node has forgotten them")
    wait_until_empty(here, there)


def test_a_scope_frees_what_was_put_inside_it_even_on_an_exception(here, there):
    with pytest.raises(KeyError), here.scope():
        there.get(here.put(b"put"))
        here.put_many([b"many"])
        here.scatter([b"scattered"], [there.node])
        here.create(1).seal()
        raise KeyError
    wait_until_empty(here, there)


def test_a_scope_spares_all_else(here, there):
    spared = [here.put(b"x")]
    with here.scope() as scope:
        spared += [scope.keep(here.put(b"x")), here.put(b"x", detached=True), there.put(b"x")]
        thread = threading.Thread(target=lambda: spared.append(here.put(b"x")))
        thread.start()
        thread.join()
    assert here.get_many(spared) == [b"x"] * 5


def test_what_an_inner_scope_keeps_passes_to_the_outer(here):
    with here.scope():
        with here.scope() as inner:
            kept, ended = inner.keep(here.put(b"kept")), here.put(b"ended")
        assert here.contains(kept)
        assert not here.contains(ended)
    wait_until_empty(here)


@pytest.mark.parametrize("size", [0, 20 * MIB])
def test_a_file_is_put_got_and_freed_from_three_nodes(cluster, command, scratch, size):
    first, second, third = (("--socket", node.socket) for node in cluster.nodes)
    data = random_bytes(size)
    (scratch / "in").write_bytes(data)
    ref = command("put", scratch / "in", "--copies", 2, *first).stdout.strip()
    assert command("get", ref, "-o", scratch / "out", *second).returncode == 0
    assert command("free", ref, *third).returncode == 0
    wait_until_empty(*map(cluster.connect, range(3)))
    failed = command("get", ref, "-o", scratch / "out", *second)
    assert (failed.returncode, "was freed" in failed.stderr) == (1, True)
    assert (scratch / "out").read_bytes() == data


def test_the_commands_work_in_a_pipeline_and_show_progress_while_they_wait(cluster):
    put = [PROGRAM, "put", "-", "--copies=1", "--socket", cluster.nodes[0].socket]
    ref = subprocess.run(put, input=b"GATTACA", capture_output=True, check=True).stdout.strip()
    of_object = str(cluster.connect(0).put(b"GATTACA"))
    for name, shown in ((ref, b"Fetching: 0 B, "), (of_object, b"Fetching: 0 B of 7 B")):
        get = [PROGRAM, "get", name, "--socket", cluster.nodes[1].socket]
        with frozen(cluster.nodes[0]):
            getting = subprocess.Popen(get, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            assert getting.stderr.readline().startswith(shown)
        assert getting.communicate()[0] == b"GATTACA"
