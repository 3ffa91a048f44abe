"""The name that a node takes, and the names that it reads from --peers."""

import contextlib
import signal
import time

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
def test_a_node_takes_the_address_of_its_own_that_is_listed(machines, host):
    put_shared_address_first(machines)
    peers = machines.peers(*(names := ["10.99.0.1:7000", "10.99.0.2:7000"]))
    stores = [machines.start(index, f"--listen={host}:7000", peers) for index in range(2)]
    assert [store.node for store in stores] == names
    assert_they_share(*stores)


def test_a_node_that_is_not_listed_takes_the_address_that_reaches_a_member(machines):
    put_shared_address_first(machines)
    peers = machines.peers("10.99.0.1:7000")
    stores = [machines.start(index, "--listen=0.0.0.0:7000", peers) for index in range(2)]
    assert stores[1].node == "10.99.0.2:7000"
    assert_they_share(*stores)


@pytest.mark.parametrize("host", ["0.0.0.0", "eth0"])
@pytest.mark.parametrize("listed", [[], [f"{SHARED}:7000", "10.99.0.1:7000"]])
def test_a_node_does_not_guess_between_addresses(machines, host, listed):
    put_shared_address_first(machines)
    said = machines.refusal(0, f"--listen={host}:7000", machines.peers(*listed))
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
    for members in (machines.peers("172.17.0.2:7000"), "--join=172.17.0.2:7000"):
        said = machines.refusal(0, "--listen=0.0.0.0:7000", members)
        assert all(word in said for word in ("172.17.0.1:7000", "10.99.0.1:7000", "--advertise"))
    assert machines.start(0, "--listen=docker0:7000", members).node == "172.17.0.1:7000"


def test_a_bridge_is_no_obstacle_if_the_route_passes_it_by_or_it_is_the_only_network(machines):
    for host in range(2):
        add_bridge(machines, host)
    machines.ip(1, "address flush dev eth0")
    options = ["--listen=0.0.0.0:7000"]
    assert machines.start(0, *options, machines.peers("10.99.0.9:7000")).node == "10.99.0.1:7000"
    assert machines.start(1, *options, machines.peers("172.17.0.2:7000")).node == "172.17.0.1:7000"


def test_an_interface_names_a_node_that_listens_on_all(machines):
    machines.ip(0, "link add ib0 type veth", "address add 10.7.0.1/16 dev ib0")
    options = ["--listen=0.0.0.0:7000", "--advertise=ib0:7000"]
    assert "ib0 is down" in machines.refusal(0, *options)
    machines.ip(0, "link set ib0 up")
    assert machines.start(0, *options).node == "10.7.0.1:7000"


def test_machines_with_only_ipv6_take_such_names(machines):
    keep_only_ipv6(machines)
    assert "[::]:7000" in machines.refusal(0, "--listen=0.0.0.0:7000")
    stores = [machines.start(index, "--listen=[::]:7000") for index in range(2)]
    assert [store.node for store in stores] == ["[fd00:77::1]:7000", "[fd00:77::2]:7000"]
    assert_they_share(*stores)


@pytest.mark.parametrize("others", [[], ["10.99.0.1:7000", "10.99.0.2:7000"]])
def test_a_line_for_localhost_does_not_give_all_machines_that_name(machines, others):
    peers = machines.peers("localhost:7000", *others)
    stores = [machines.start(index, "--listen=0.0.0.0:7000", peers) for index in range(2)]
    assert [store.node for store in stores] == ["10.99.0.1:7000", "10.99.0.2:7000"]
    assert all(store.nodes(all=True).count(store.node) == 1 for store in stores)
    assert_they_share(*stores)


def test_a_machine_without_a_network_says_that_its_name_is_local(machines):
    machines.ip(0, "address flush dev eth0")
    assert machines.start(0, "--listen=0.0.0.0:7000").node == "127.0.0.1:7000"
    assert "event=name_local" in machines.log.read_text()


def test_a_node_says_so_if_another_of_its_addresses_is_listed(machines):
    put_shared_address_first(machines)
    machines.start(0, f"--listen={SHARED}:7000", machines.peers("10.99.0.1:7000"))
    assert "event=name_unlisted" in machines.log.read_text()


@pytest.mark.parametrize(
    "form",
    [
        "{a},{b}\n",
        "{a}, {b},\n",
        "{a};{b}",
        "{a}\u00a0\n{b}",
        "{a} \t{b} # both\n",
        "{a}\r{b}\r",
        "\ufeff{a}\r\n{b}\r\n",
        "{a}\n{b}\n{b}\n{a}",
        "{a}\n{b}\nlocalhost:{port}\n",
    ],
)
def test_a_list_of_peers_is_read_however_it_was_saved(start_cluster, form):
    cluster = start_cluster(2)
    a, b = cluster.names
    text = form.format(a=a, b=b, port=b.split(":")[1])
    (cluster.directory / "peers").write_bytes(text.encode())
    secret = cluster.directory / "secret"
    secret.write_bytes(f"\ufeff# Ours\r{secret.read_text()}\r\n".encode())
    restart_under(cluster.nodes[0])
    store = cluster.connect(0)
    assert store.nodes() == [a, b]
    assert set(store.locations(store.put(b"GATTACA", copies=2))) == {a, b}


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
def test_a_line_that_names_no_node_is_pointed_out(scratch, line, advice):
    (scratch / "peers").write_text(f"# Ours\n127.0.0.1:1\n{line}\n")
    options = ["--listen=127.0.0.1:0", f"--socket={scratch}/s", f"--peers={scratch}/peers"]
    ended = run(machine.native_binary(), "node", "--store=8MiB", *options)
    assert ended.returncode == 1 and "line 3" in ended.stderr and advice in ended.stderr


def start_behind_nat(machines, host: int, *options: str) -> plasmid.Store:
    machines.ip(host, f"address add {SHARED}/32 dev eth0")
    machines.ip(host, f"route add 10.99.0.9/32 dev eth0 src {SHARED}")
    return machines.start(host, "--listen=0.0.0.0:7000", "--timeout=1s", *options)


@pytest.mark.parametrize("named_by", ["route", "advertise", "peers"])
def test_a_node_whose_route_gives_it_anothers_name_gives_no_false_owner_died(machines, named_by):
    options = {
        "route": ["--join=10.99.0.9:7000"],
        "advertise": ["--join=10.99.0.9:7000", f"--advertise={SHARED}:7000"],
        "peers": [machines.peers("10.99.0.9:7000", f"{SHARED}:7000")],
    }[named_by]
    first, second = (start_behind_nat(machines, host, *options) for host in range(2))
    assert first.node == second.node
    ref, detached = first.put(b"GATTACA"), first.put(b"GATTACA", detached=True)
    for call, argument in (second.get, ref), (second.free, ref), (second.free, detached):
        with pytest.raises(plasmid.NodeUnreachable, match=r"another machine.*--advertise"):
            call(argument)
    assert first.get(ref) == first.get(detached) == b"GATTACA"

    with plasmid.connect(machines.log.with_suffix(".sock")) as worker:
        ended = worker.put(b"GATTACA")
    second.free(ended)  # An owner that ran on this very node is in no doubt.


@pytest.mark.parametrize("is_guest", [False, True])
def test_a_node_that_a_member_can_reach_knows_the_refs_of_its_earlier_life(machines, is_guest):
    machines.start(0, "--listen=10.99.0.1:7000")
    members = machines.peers("10.99.0.1:7000") if is_guest else "--join=10.99.0.1:7000"
    ref = machines.start(1, "--listen=0.0.0.0:7000", members).put(b"GATTACA")
    machines.process.kill()
    machines.process.wait()
    store = machines.start(1, "--listen=0.0.0.0:7000", members)
    with pytest.raises(plasmid.OwnerDied, match="restarted"):
        store.get(ref)
    store.free(ref)


def test_so_does_one_that_none_can_reach_if_all_are_on_its_subnet(machines):
    options = ["--listen=10.99.0.2:7000", "--timeout=1s", "--join=10.99.0.1:7000"]
    ref = machines.start(1, *options).put(b"GATTACA")
    machines.process.kill()
    machines.process.wait()
    with pytest.raises(plasmid.OwnerDied, match="restarted"):
        machines.start(1, *options).get(ref)


def start_rightful(machines, *options: str) -> plasmid.Store:
    machines.ip(0, f"address add {SHARED}/32 dev eth0")
    return machines.start(0, f"--listen={SHARED}:7000", "--timeout=2s", *options)


def start_hidden(machines, *options: str) -> plasmid.Store:
    """Its name leads to it only from its own machine, and its dials leave from another address."""
    machines.ip(1, f"address add {SHARED}/32 dev lo")
    return machines.start(1, f"--listen={SHARED}:7000", "--timeout=2s", *options)


def assert_gives_way(process, log) -> None:
    wait_until(lambda: process.poll() is not None, "the second node has stopped")
    assert process.returncode == 1 and "event=name_taken" in log.read_text()


@pytest.mark.parametrize("comes_first", [False, True])
@pytest.mark.parametrize("is_listed", [False, True])
def test_a_node_whose_name_leads_members_to_another_stops(machines, is_listed, comes_first):
    seed = "10.99.0.1:7000"
    members = machines.peers(seed, f"{SHARED}:7000") if is_listed else f"--join={seed}"
    rightful = None if comes_first else start_rightful(machines, members)
    ref = (owner := start_hidden(machines, members)).put(b"GATTACA")
    hidden = machines.process, machines.log
    reader = machines.start(0, f"--listen={seed}", "--timeout=2s", members)
    rightful = rightful or start_rightful(machines, members)
    kept = rightful.put(b"CATTAG")
    wait_until(lambda: owner.stats()["draining"], "it has noticed")
    assert owner.get(ref) == b"GATTACA"
    owner.close()
    assert_gives_way(*hidden)
    assert reader.get(kept) == b"CATTAG"
    for store in reader, rightful:
        with pytest.raises(plasmid.OwnerDied):
            store.get(ref)


def test_such_a_node_stops_even_if_it_was_told_of_no_members(machines):
    other = machines.start(0, "--listen=10.99.0.1:7000")
    start_rightful(machines)
    hidden = start_hidden(machines)
    with contextlib.suppress(plasmid.NodeUnreachable):
        hidden.get(other.put(b"GATTACA"))
    assert_gives_way(machines.process, machines.log)


def test_such_a_node_stops_even_if_a_neighbour_that_is_hidden_with_it_dials_it(machines):
    reader = machines.start(0, "--listen=10.99.0.1:7000", "--timeout=2s")
    kept = start_rightful(machines, join := "--join=10.99.0.1:7000").put(b"CATTAG")
    machines.ip(1, "address add 10.0.2.16/32 dev lo")
    machines.start(1, "--listen=10.0.2.16:7000", "--timeout=2s", join)
    start_hidden(machines, join)
    assert_gives_way(machines.process, machines.log)
    assert reader.get(kept) == b"CATTAG"


def test_a_hidden_namesake_and_its_neighbour_end_nothing_of_a_paused_nodes(machines):
    reader = machines.start(0, "--listen=10.99.0.1:7000", "--timeout=2s")
    rightful = start_rightful(machines, join := "--join=10.99.0.1:7000")
    paused = machines.process
    wait_until(lambda: len(rightful.nodes()) == 2, "it has joined")
    refs = [
        *rightful.scatter([b"GATTACA"], [reader.node], job=rightful.job("run", copies=1)),
        *rightful.scatter([b"CATTAG"], [reader.node]),
    ]
    # After a refutation, its record outranks the first of any newcomer.
    for sent, members in (signal.SIGSTOP, 1), (signal.SIGCONT, 2), (signal.SIGSTOP, 1):
        paused.send_signal(sent)
        wait_until(lambda n=members: len(reader.nodes()) == n, "the view has followed")
    machines.ip(1, "address add 10.0.2.16/32 dev lo")
    machines.start(1, "--listen=10.0.2.16:7000", "--timeout=2s", join)
    start_hidden(machines, join)
    time.sleep(8)  # The observer's accusations have slowed to one in a timeout by then.
    paused.send_signal(signal.SIGCONT)
    assert all(reader.contains(ref) for ref in refs)
    assert_gives_way(machines.process, machines.log)
    assert reader.get_many(refs) == [b"GATTACA", b"CATTAG"]


# At port 7007 the neighbour stands before the shared name on every ring.
@pytest.mark.parametrize(
    ("port", "is_paused", "is_cut"), [(7007, True, False), (7000, True, True), (7000, False, True)]
)
def test_nor_do_they_as_its_only_observers_or_when_cut_off(machines, port, is_paused, is_cut):
    reader = machines.start(0, "--listen=10.99.0.1:7000", "--timeout=2s")
    rightful = start_rightful(machines, join := "--join=10.99.0.1:7000")
    process = machines.process
    wait_until(lambda: len(rightful.nodes()) == 2, "it has joined")
    refs = [
        *rightful.scatter([b"GATTACA"], [reader.node], job=rightful.job("run", copies=2)),
        *rightful.scatter([b"CATTAG"], [reader.node]),
    ]
    pause, thaw = (signal.SIGSTOP, 1), (signal.SIGCONT, 2)
    for sent, members in [pause, thaw] + [pause] * is_paused:
        process.send_signal(sent)
        wait_until(lambda n=members: len(reader.nodes()) == n, "the view has followed")
    machines.ip(1, "address add 10.0.2.16/32 dev lo")
    neighbour = machines.start(1, f"--listen=10.0.2.16:{port}", "--timeout=2s", join)
    hidden = start_hidden(machines, join)
    wait_until(lambda: neighbour.node in hidden.nodes(all=True), "it has joined")
    if is_cut:
        machines.ip(1, "link set eth0 down")
        time.sleep(8)
        machines.ip(1, "link set eth0 up")
    time.sleep(8)  # What the hidden pair has concluded has spread by then.
    process.send_signal(signal.SIGCONT)
    assert all(reader.contains(ref) for ref in refs)
    assert_gives_way(machines.process, machines.log)
    assert reader.get_many(refs) == [b"GATTACA", b"CATTAG"]


@pytest.mark.parametrize("one_is_down", [False, True])
def test_the_objects_of_a_life_that_no_observer_reached_end_when_its_node_restarts(
    machines, one_is_down
):
    seed = machines.start(0, "--listen=10.99.0.1:7000", "--timeout=2s")
    if one_is_down:
        machines.start(0, "--listen=10.99.0.1:7001", "--timeout=2s", f"--join={seed.node}")
        wait_until(lambda: len(seed.nodes()) == 2, "it has joined")
        machines.process.kill()
        wait_until(lambda: len(seed.nodes()) == 1, "it is down")
    options = ["--advertise=10.99.0.2:7000", "--timeout=2s", "--join=10.99.0.1:7000"]
    first = machines.start(1, "--listen=10.99.0.2:7001", *options)
    wait_until(lambda: seed.node in first.nodes(), "it has joined")
    first.scatter([b"GATTACA"], [seed.node])
    assert seed.stats()["objects"] == 1
    machines.restart(1, "--listen=10.99.0.2:7000", *options)
    wait_until(lambda: seed.stats()["objects"] == 0, "the earlier life is buried")


def test_a_node_that_nobody_can_dial_reads_on_if_no_other_has_its_name(machines):
    ref = machines.start(0, "--listen=10.99.0.1:7000", "--timeout=2s").put(b"GATTACA")
    hidden = start_hidden(machines, "--join=10.99.0.1:7000")
    wait_until(lambda: "event=name_unreached" in machines.log.read_text(), "it has noticed")
    assert hidden.get(ref) == b"GATTACA"


def test_a_namesake_that_keeps_restarting_fails_no_get(machines):
    seed = "10.99.0.1:7000"
    reader = machines.start(0, f"--listen={seed}", "--timeout=2s")
    rightful = start_rightful(machines, f"--join={seed}")
    assert reader.get(rightful.put(b"GATTACA")) == b"GATTACA"
    machines.ip(1, f"address add {SHARED}/32 dev lo")

    def has_stopped_after_a_get() -> bool:
        assert reader.get(rightful.put(b"CATTAG")) == b"CATTAG"
        return machines.process.poll() is not None

    for _ in range(10):
        with contextlib.suppress(plasmid.Error, AssertionError):  # It may have stopped already.
            machines.start(1, f"--listen={SHARED}:7000", "--timeout=2s", f"--join={seed}")
        wait_until(has_stopped_after_a_get, "the namesake has stopped")
