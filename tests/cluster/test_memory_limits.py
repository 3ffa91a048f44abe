"""A node's whole memory: it refuses to start, or it runs to the end. See docs/memory.md."""

import os
from pathlib import Path

import pytest

import plasmid
from support import (
    KIB,
    MIB,
    PROGRAM,
    descriptors,
    measures_memory,
    pattern,
    process_status,
    restart_under,
    run,
    wait_until,
    wait_until_empty,
    wait_until_one_link_a_pair,
    with_own_shm,
)


@pytest.fixture
def cgroup():
    """A memory cgroup of 128 MiB, inside the one that the tests run in."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers in ("memory", ""):
            break
    group = Path(f"/sys/fs/cgroup/{controllers}/{path}/plasmid-test-{os.getpid()}")
    limit = "memory.limit_in_bytes" if controllers else "memory.max"
    try:
        group.mkdir()
    except OSError as error:
        pytest.skip(f"cannot make a memory cgroup: {error}")
    try:
        if not (group / limit).exists():
            pytest.skip("the memory controller is not delegated to this cgroup")
        (group / limit).write_text(str(128 * MIB))
        yield group
    finally:
        group.rmdir()


def inside(group: Path) -> list[str]:
    return ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]


def node_command(scratch: Path, store: str) -> list:
    program = os.environ.get("PLASMID_BINARY", PROGRAM)
    return [program, "node", "--listen=127.0.0.1:0", f"--socket={scratch}/s", f"--store={store}"]


def test_a_node_that_does_not_fit_its_cgroup_refuses_with_the_figures(cgroup, scratch):
    refused = run(*inside(cgroup), *node_command(scratch, "100MiB"))
    assert refused.returncode == 1
    assert all(part in refused.stderr for part in ("100", "128", "MiB", cgroup.name))


def test_a_node_that_does_not_fit_dev_shm_refuses_with_the_figures(scratch):
    refused = run(*with_own_shm("32m"), *node_command(scratch, "33MiB"))
    assert refused.returncode == 1 and "/dev/shm has 32" in refused.stderr


def test_a_demo_that_does_not_fit_dev_shm_says_so_and_offers_nothing_in_vain():
    refused = run(*with_own_shm("32m"), PROGRAM, "bench", "job")
    assert refused.returncode == 1 and "in /dev/shm" in refused.stderr
    assert "--scale" not in refused.stderr


@measures_memory
def test_a_node_that_just_fits_its_cgroup_spills_and_serves_many_times_that(cgroup, scratch):
    with plasmid.LocalCluster(2, store="76MiB", inflight="16MiB", spill_dir=scratch) as cluster:
        confined = cluster.nodes[0]
        restart_under(confined, *inside(cgroup))
        store, size = cluster.connect(1), 150 * KIB
        refs = store.scatter([pattern(1, size)] * 3000, [confined.name] * 3000)
        for reader in (store, cluster.connect(0)):
            assert sum(bytes(view) == pattern(1, size) for _, view in reader.stream(refs)) == 3000
        assert confined.running


@measures_memory
def test_private_memory_follows_the_formula(start_cluster):
    cluster = start_cluster(1)
    store, pid, count = cluster.connect(), cluster.nodes[0].pid, 500_000
    assert process_status(pid, "RssAnon") * KIB < 4 * MIB
    store.put_many([b"x"] * count)
    assert 128 * count < process_status(pid, "RssAnon") * KIB < 4 * MIB + 170 * count


def run_job(cluster, cancelled: bool) -> None:
    """Broadcasts, scatters and gathers, or leaves while all of that is under way."""
    stores = [cluster.connect(index) for index in range(len(cluster.nodes))]
    index = stores[0].put(bytes(8 * MIB))
    homes = cluster.names * 500
    arguments = stores[1].scatter([bytes(10 * KIB)] * len(homes), homes)
    if cancelled:
        under_way = [store.stream([index, *arguments]) for store in stores]
        under_way += [stores[0].push(arguments, name) for name in cluster.names]
    else:
        for store in stores:
            store.get_many([index, *arguments])
    for store in stores:
        store.close()


@measures_memory
def test_twenty_jobs_leave_nothing_behind(start_cluster):
    cluster = start_cluster(4)
    watchers = [cluster.connect(index) for index in range(4)]

    def private_memory() -> int:
        wait_until_empty(*watchers)
        wait_until(lambda: all(w.stats()["workers"] == 1 for w in watchers), "the workers are gone")
        return max(process_status(node.pid, "RssAnon") for node in cluster.nodes) * KIB

    private_memory()
    at_first = [len(descriptors(node.pid)) for node in cluster.nodes]
    for job in range(20):
        run_job(cluster, cancelled=job % 3 == 2)
        if job == 2:  # Buffers and tables have grown for both kinds of job.
            private = private_memory()
    assert private_memory() < private + 3 * MIB
    wait_until_one_link_a_pair(cluster, at_first)
