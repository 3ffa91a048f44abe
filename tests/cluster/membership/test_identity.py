"""Addresses are reused, and DNS changes. A name still leads to its own node, or to nothing."""

import contextlib
import time

import pytest

import plasmid
from plasmid_bench.network import CATALOG
from support import PROGRAM, run, wait_until

TIMEOUT = 2


def start(machines, host: int, listen: str, *options: str) -> plasmid.Store:
    return machines.start(host, f"--listen={listen}", f"--timeout={TIMEOUT}s", *options)


@pytest.fixture
def hosts(machines, scratch):
    """The /etc/hosts of the nodes, which is all that they know of names."""
    hosts, switch = scratch / "hosts", scratch / "switch"
    hosts.write_text("")
    switch.write_text("hosts: files\n")
    script = 'mount --bind "$1" /etc/hosts && mount --bind "$2" /etc/nsswitch.conf && shift 2'
    machines.wrapper = ["unshare", "-m", "sh", "-c", f'{script} && exec "$@"', "sh", hosts, switch]
    return hosts


@pytest.mark.parametrize("stranger", ["in another cluster", "alone"])
@pytest.mark.parametrize("is_late", [False, True])
def test_another_clusters_node_at_a_dead_members_address_is_silence(machines, stranger, is_late):
    names = ["10.99.0.1:7000", "10.99.0.1:7001", "10.99.0.2:7000"]
    driver, _, task = (start(machines, at // 2, names[at], machines.join) for at in range(3))
    socket, job = machines.log.with_name("1.sock"), driver.job("ours")
    refs = task.put_many([b"GATTACA"] * 20, job=job)
    machines.process.kill()
    machines.process.wait()
    if is_late:
        wait_until(lambda: len(driver.nodes()) == 2, "it is down")
    theirs = [machines.start_catalog()] if stranger == "in another cluster" else []
    newcomer = start(machines, 1, names[2], *theirs)
    for call in (
        lambda: driver.put(b"ACGT", copies=3, job=job),
        lambda: driver.scatter([b"ACGT"], names[2:]),
        lambda: driver.push(refs[0], names[2]).wait(),
    ):
        with pytest.raises(plasmid.NodeUnreachable):
            call()
    with pytest.raises(plasmid.Error, match="another cluster"):
        driver.get(newcomer.put(b"theirs"))
    assert newcomer.stats()["objects"] == 1 and newcomer.jobs() == []
    assert newcomer.nodes(all=True) == names[2:]
    wait_until(lambda: driver.nodes() == names[:2], "it is down")
    assert "another cluster" in run(PROGRAM, "status", "--socket", socket).stdout
    assert driver.get_many(refs) == [b"GATTACA"] * 20
    driver.remove_node(names[2])


def test_a_node_that_listens_on_all_takes_no_name_from_its_join(machines, hosts):
    start(machines, CATALOG, "10.99.255.254:7000", machines.join)
    hosts.write_text("".join(f"10.99.{end} store\n" for end in ("0.1", "0.2", "255.254")))
    stores = [start(machines, host, "0.0.0.0:7000", "--join=store:7000") for host in range(2)]
    names = ["10.99.0.1:7000", "10.99.0.2:7000"]
    assert [store.node for store in stores] == names
    wait_until(lambda: all(len(store.nodes()) == 3 for store in stores), "all have joined")
    shards = stores[0].scatter([b"A", b"C"], names)
    assert [store.contains(shard) for store, shard in zip(stores, shards, strict=True)] == [1, 1]


def test_two_nodes_cannot_advertise_one_host_name(machines, hosts):
    options = ["--listen=0.0.0.0:7000", "--advertise=store:7000", machines.join]
    hosts.write_text("10.99.0.1 store\n")
    first = machines.start(0, *options)
    hosts.write_text("10.99.0.2 store\n")
    assert "--advertise of its own" in machines.refusal(1, *options)
    assert first.nodes(all=True) == ["store:7000"]


@pytest.mark.parametrize("how", ["terminate", "kill"])
def test_names_follow_their_nodes_when_those_swap_addresses(machines, hosts, how):
    driver = start(machines, CATALOG, "10.99.255.254:7000", machines.join)
    for names in ("a", "b"), ("b", "a"):
        hosts.write_text(f"10.99.0.1 {names[0]}\n10.99.0.2 {names[1]}\n")
        stores, processes = {}, []
        for host, name in enumerate(f"{each}:7000" for each in names):
            stores[name] = start(
                machines, host, "0.0.0.0:7000", f"--advertise={name}", machines.join
            )
            processes.append(machines.process)
        wait_until(lambda: driver.nodes()[:2] == list(stores), "both have joined")  # noqa: B023
        for name, store in stores.items():
            [ref] = driver.scatter([b"shard"], [name])
            assert store.contains(ref)
            wait_until(lambda r=ref, n=name: driver.locations(r) == [n], "its owner names it")
            driver.free(ref)
        for store, process in zip(stores.values(), processes, strict=True):
            store.close()
            getattr(process, how)()
            process.wait()


def test_a_worker_looks_up_again_a_name_that_no_member_has(machines, hosts):
    for host in range(2):
        start(machines, host, f"10.99.0.{host + 1}:7000", machines.join)
    script = f"""
import pathlib, time, plasmid
store = plasmid.connect({str(machines.log.with_suffix(".sock"))!r})
for address in "10.99.0.1", "10.99.0.2":
    pathlib.Path({str(hosts)!r}).write_text(address + " alias")
    time.sleep(1.1)
    print(*store.locations(store.scatter([b"shard"], ["alias:7000"])[0]))
"""
    done = run(*machines.wrapper, PROGRAM.with_name("python"), "-c", script)
    assert done.stdout.split() == ["10.99.0.1:7000", "10.99.0.2:7000"], done.stderr


@pytest.mark.parametrize("at_first", ["", "10.99.0.9", "10.99.0.1"], ids=["none", "stale", "own"])
def test_the_name_in_join_is_looked_up_until_the_node_has_joined(machines, hosts, at_first):
    address, port = machines.join.removeprefix("--join=").split(":")
    hosts.write_text(at_first and f"{at_first} catalog\n")
    store = start(machines, 0, f"10.99.0.1:{port}", f"--join=catalog:{port}")
    hosts.write_text(f"{address} catalog\n")

    def has_joined() -> bool:
        with contextlib.suppress(plasmid.NodeUnreachable):
            return store.jobs() == []
        return False

    wait_until(has_joined, "it has joined")
    assert store.nodes(all=True) == [store.node]


def test_a_member_follows_its_catalog_to_a_new_address(machines, hosts):
    address, port = machines.join.removeprefix("--join=").split(":")
    hosts.write_text(f"{address} catalog\n")
    store = start(machines, 0, "10.99.0.1:7000", f"--join=catalog:{port}")
    command = machines.catalog.command
    command[command.index("--listen") + 1] = f"10.99.0.2:{port}"
    with machines.inside(1):
        machines.catalog.restart()
    time.sleep(TIMEOUT)
    hosts.write_text("10.99.0.2 catalog\n")
    wait_until(lambda: "event=catalog_back" in machines.log.read_text(), "it has found it")
    assert store.job("cohort") in store.jobs()


def test_a_catalog_is_found_by_this_machines_name_though_that_is_loopback(machines, hosts):
    machines.start_catalog(host=0)
    hosts.write_text("127.0.1.1 own\n")
    assert start(machines, 0, "10.99.0.1:7000", "--join=own:7001").jobs() == []
