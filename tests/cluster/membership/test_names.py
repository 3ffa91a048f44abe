"""The name that a node takes, and the names that it reads from --join."""

import pytest

import plasmid
from plasmid import machine
from support import restart_under, run, wait_until

# As a virtual machine's NAT has it: the same on all, and the first that the kernel lists.
SHARED = "10.0.2.15"


def put_shared_address_first(machines) -> None:
    for host in range(2):
        own = f"address add 10.99.0.{host + 1}/16 dev eth0"
        machines.ip(host, "address flush dev eth0", f"address add {SHARED}/32 dev eth0", own)


def keep_only_ipv6(machines) -> None:
    for host in range(2):
        with machines.inside(host):
            run("sh", "-c", "echo 0 >/proc/sys/net/ipv6/conf/eth0/disable_ipv6", check=True)
        machines.ip(
            host, "address flush dev eth0", f"address add fd00:77::{host + 1}/64 dev eth0 nodad"
        )


def assert_they_share(first, second) -> None:
    assert second.get(first.put(b"GATTACA")) == first.get(second.put(b"GATTACA")) == b"GATTACA"


@pytest.mark.parametrize("host", ["0.0.0.0", "[::]", "eth0"])
def test_a_node_takes_the_address_that_reaches_its_catalog(machines, host):
    put_shared_address_first(machines)
    stores = [machines.start(index, f"--listen={host}:7000", machines.join) for index in range(2)]
    assert [store.node for store in stores] == ["10.99.0.1:7000", "10.99.0.2:7000"]
    assert_they_share(*stores)


@pytest.mark.parametrize("host", ["0.0.0.0", "eth0"])
@pytest.mark.parametrize("join", [[], [f"--join={SHARED}:7001,10.99.0.1:7001"]])
def test_a_node_does_not_guess_between_addresses(machines, host, join):
    put_shared_address_first(machines)
    said = machines.refusal(0, f"--listen={host}:7000", *join)
    assert all(word in said for word in (f"{SHARED}:7000", "10.99.0.1:7000", "--advertise"))


def test_an_idle_bridge_and_addresses_that_repeat_on_all_machines_are_passed_over(machines):
    bridge = ["link add docker0 type veth", "address add 172.17.0.1/16 dev docker0"]
    repeating = ["address add 169.254.0.2/16 dev eth0", "address add 10.0.0.100/32 dev lo"]
    machines.ip(0, *bridge, "link set docker0 up", *repeating)
    assert machines.start(0, "--listen=0.0.0.0:7000").node == "10.99.0.1:7000"


def add_bridge(machines, host: int, is_busy: bool = True) -> None:
    bridge = ["link add docker0 up type bridge", "address add 172.17.0.1/16 dev docker0"]
    port = ["link add port up master docker0 type veth peer name container"]
    machines.ip(host, *bridge, *port, *["link set container up"] * is_busy)


@pytest.mark.parametrize("is_busy", [True, False])
def test_a_route_over_a_bridge_does_not_choose_between_addresses(machines, is_busy):
    add_bridge(machines, 0, is_busy)
    members = "--join=172.17.0.2:7000"
    said = machines.refusal(0, "--listen=0.0.0.0:7000", members)
    assert all(word in said for word in ("172.17.0.1:7000", "10.99.0.1:7000", "--advertise"))
    assert machines.start(0, "--listen=docker0:7000", members).node == "172.17.0.1:7000"


def test_a_bridge_is_no_obstacle_if_the_route_passes_it_by_or_it_is_the_only_network(machines):
    for host in range(2):
        add_bridge(machines, host)
    machines.ip(1, "address flush dev eth0")
    options = ["--listen=0.0.0.0:7000"]
    assert machines.start(0, *options, "--join=10.99.0.9:7000").node == "10.99.0.1:7000"
    assert machines.start(1, *options, "--join=172.17.0.2:7000").node == "172.17.0.1:7000"


def test_an_interface_names_a_node_that_listens_on_all(machines):
    machines.ip(0, "link add ib0 type veth", "address add 10.7.0.1/16 dev ib0")
    options = ["--listen=0.0.0.0:7000", "--advertise=ib0:7000"]
    assert "ib0 is down" in machines.refusal(0, *options)
    machines.ip(0, "link set ib0 up")
    assert machines.start(0, *options).node == "10.7.0.1:7000"


def test_machines_with_only_ipv6_take_such_names(machines):
    keep_only_ipv6(machines)
    assert "[::]:7000" in machines.refusal(0, "--listen=0.0.0.0:7000")
    join = machines.start_catalog(host=0, address="[fd00:77::1]:7001")
    stores = [machines.start(index, "--listen=[::]:7000", join) for index in range(2)]
    assert [store.node for store in stores] == ["[fd00:77::1]:7000", "[fd00:77::2]:7000"]
    assert_they_share(*stores)


def test_a_catalog_on_localhost_gives_no_node_that_name_and_is_passed_on(machines):
    machines.start_catalog(host=0, address="0.0.0.0:7001")
    seeds = ["--join=localhost:7001", "--join=10.99.0.1:7000"]
    stores = [machines.start(index, "--listen=0.0.0.0:7000", seeds[index]) for index in range(2)]
    assert [store.node for store in stores] == ["10.99.0.1:7000", "10.99.0.2:7000"]
    assert_they_share(*stores)


def test_a_machine_without_a_network_says_that_its_name_is_local(machines):
    machines.ip(0, "address flush dev eth0")
    assert machines.start(0, "--listen=0.0.0.0:7000").node == "127.0.0.1:7000"
    assert "event=name_local" in machines.log.read_text()


@pytest.mark.parametrize("form", ["{a},{b}\n", "{a}, {b},", "{a};{b}", "{a} \t{b}", "{b},{b},{a}"])
def test_the_options_are_read_however_they_were_written(start_cluster, form):
    cluster = start_cluster(2)
    command = cluster.nodes[0].command
    command[command.index("--join") + 1] = form.format(a="127.0.0.1:1", b=cluster.catalog.address)
    secret = cluster.directory / "secret"
    secret.write_bytes(f"\ufeff# Ours\r{secret.read_text()}\u00a0\r\n".encode())
    restart_under(cluster.nodes[0])
    store = cluster.connect(0)
    assert store.nodes() == cluster.names
    assert set(store.locations(store.put(b"GATTACA", copies=2))) == set(cluster.names)


@pytest.mark.parametrize(
    ("line", "advice"),
    [
        ("tcp://127.0.0.1:2", "without a scheme"),
        ("- 127.0.0.1:2", "HOST:PORT"),
        ('"127.0.0.1:2"', "HOST:PORT"),
        ("127.0.0.1", "HOST:PORT"),
        ("127.0.0.1 2", "HOST:PORT"),
        ("127.0.0.1:2 slots=4", "slots=4"),
        ("127.0.0.1:70000", "HOST:PORT"),
        ("127.0.0.1:0", "dialed"),
        ("0.0.0.0:2", "dialed"),
        ("127.1:2", "four numbers"),
        ("127.000.000.010:2", "leading zeros"),
        ("::1:2", "brackets"),
        ("n[01-16]:2", "only letters"),
        ("me@localhost:2", "only letters"),
        ("[::0]:2", "dialed"),
    ],
)
def test_a_word_that_names_no_node_is_pointed_out(scratch, line, advice):
    options = ["--listen=127.0.0.1:0", f"--socket={scratch}/s", f"--join=127.0.0.1:1,{line}"]
    ended = run(machine.native_binary(), "node", "--store=8MiB", *options)
    assert ended.returncode == 2 and "in --join" in ended.stderr and advice in ended.stderr


def start_behind_nat(machines, host: int, *options: str) -> plasmid.Store:
    machines.ip(host, f"address add {SHARED}/32 dev eth0")
    machines.ip(host, f"route add 10.99.0.9/32 dev eth0 src {SHARED}")
    return machines.start(host, "--listen=0.0.0.0:7000", "--timeout=1s", *options)


@pytest.mark.parametrize("named_by", ["route", "advertise"])
def test_a_node_whose_route_gives_it_anothers_name_gives_no_false_owner_died(machines, named_by):
    options = {
        "route": ["--join=10.99.0.9:7000"],
        "advertise": ["--join=10.99.0.9:7000", f"--advertise={SHARED}:7000"],
    }[named_by]
    first, second = (start_behind_nat(machines, host, *options) for host in range(2))
    assert first.node == second.node
    ref = first.put(b"GATTACA")
    for call in second.get, second.free:
        with pytest.raises(plasmid.NodeUnreachable, match="--join"):
            call(ref)
    assert first.get(ref) == b"GATTACA"

    with plasmid.connect(machines.log.with_suffix(".sock")) as worker:
        ended = worker.put(b"GATTACA")
    second.free(ended)  # An owner that ran on this very node is in no doubt.


@pytest.mark.parametrize("has_catalog", [False, True])
def test_a_node_knows_the_refs_of_its_earlier_life_without_its_file(machines, has_catalog):
    options = ["--listen=0.0.0.0:7000", "--timeout=1s", *[machines.join] * has_catalog]
    ref = machines.start(1, *options).put(b"GATTACA")
    machines.process.kill()
    machines.process.wait()
    store = machines.start(1, *options)
    with pytest.raises(plasmid.OwnerDied, match="restarted"):
        store.get(ref)
    store.free(ref)


def test_so_does_one_that_has_its_file_and_reaches_no_catalog(machines):
    options = ["--listen=10.99.0.2:7000", "--timeout=1s", "--join=10.99.0.1:7000"]
    ref = machines.start(1, *options).put(b"GATTACA")
    with pytest.raises(plasmid.OwnerDied, match="restarted"):
        machines.restart(1, *options).get(ref)


@pytest.mark.parametrize("one_is_down", [False, True])
def test_the_objects_of_a_life_that_no_observer_reached_end_when_its_node_restarts(
    machines, one_is_down
):
    seed = machines.start(0, "--listen=10.99.0.1:7000", "--timeout=2s", machines.join)
    if one_is_down:
        machines.start(0, "--listen=10.99.0.1:7001", "--timeout=2s", machines.join)
        wait_until(lambda: len(seed.nodes()) == 2, "it has joined")
        machines.process.kill()
        wait_until(lambda: len(seed.nodes()) == 1, "it is down")
    options = ["--advertise=10.99.0.2:7000", "--timeout=2s", machines.join]
    first = machines.start(1, "--listen=10.99.0.2:7001", *options)
    first.scatter([b"GATTACA"], [seed.node])
    assert seed.stats()["objects"] == 1
    machines.restart(1, "--listen=10.99.0.2:7000", *options)
    wait_until(lambda: seed.stats()["objects"] == 0, "the earlier life is buried")
