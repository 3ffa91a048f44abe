"""Nodes that join, leave, die, come back and are removed, as workers and operators see them."""

import asyncio
import contextlib
import itertools
import json
import select
import signal
import socket
import time

import pytest

import plasmid
from faults import TIMEOUT
from plasmid import launch
from plasmid.aio import AsyncStore
from relay import ANSWER_BYTES, split_name
from support import PATIENCE_SECONDS, PROGRAM, frozen, run, wait_until, wait_until_empty
from watching import events, get_json, request


class Joining:
    """Nodes on loopback that share a secret, and their catalog."""

    def __init__(self, scratch, cleanup: contextlib.ExitStack) -> None:
        self._scratch, self._cleanup = scratch, cleanup
        (secret := scratch / "secret").touch(0o600)
        secret.write_text("a secret that is long enough")
        self._common = ["--store=16MiB", f"--secret-file={secret}", f"--timeout={TIMEOUT}s"]
        self.nodes: list[launch.Node] = []
        self.catalog = launch.Catalog(scratch, launch.claim_names(1, cleanup)[0], self._common)
        cleanup.callback(launch.stop, [self.catalog])
        self.catalog.begin()

    def plan(self, *options: str, join: str | None = None) -> launch.Node:
        [name] = launch.claim_names(1, self._cleanup)
        self.nodes.append(node := launch.Node(self._scratch, len(self.nodes), name, self._common))
        node.command += options
        node.command += [f"--join={join or self.catalog.address}"] * (join != "")
        self._cleanup.callback(lambda: node.process and node.kill())
        return node

    def start(self, node: launch.Node) -> plasmid.Store:
        node.start()
        node.wait_until_ready()
        return self.connect(node)

    def connect(self, node: launch.Node) -> plasmid.Store:
        return self._cleanup.enter_context(plasmid.connect(node.socket))

    def grow_to(self, count: int, *options: str) -> list[plasmid.Store]:
        stores = [self.start(self.plan(*options)) for _ in range(count)]
        wait_until_seen(stores, self.nodes)
        return stores


@pytest.fixture
def joining(scratch):
    with contextlib.ExitStack() as cleanup:
        yield Joining(scratch, cleanup)


def wait_until_seen(stores, nodes, **options) -> None:
    names = sorted(node.name for node in nodes)
    wait_until(lambda: all(sorted(s.nodes(**options)) == names for s in stores), f"all see {names}")


def on(node: launch.Node, command: str, *arguments: str):
    return run(PROGRAM, command, f"--socket={node.socket}", *arguments)


def test_a_node_that_joins_is_used_from_its_first_call(joining):
    first = joining.start(seed := joining.plan())
    assert first.nodes() == first.nodes(all=True) == [seed.name]
    for count in (2, 3, 4):
        store = joining.start(joining.plan(join=joining.nodes[-1].name))
        assert len(store.nodes()) == count
        wait_until_seen([store, first], joining.nodes)
        ref = store.put(b"GATTACA", copies=count)
        assert sorted(store.locations(ref)) == sorted(store.nodes())
    assert first.nodes() == store.nodes()
    wait_until(lambda: "event=joined" in joining.nodes[-1].log.read_text(), "it has said so")


def test_nodes_may_start_before_their_catalog(joining):
    joining.catalog.kill()
    early = joining.start(node := joining.plan())
    assert early.nodes() == [node.name] and "event=join_pending" in node.log.read_text()
    status = on(node, "status")
    assert status.returncode == 1 and joining.catalog.address in status.stdout
    for call in (lambda: early.put(b"GATTACA", copies=3), lambda: early.job("run", copies=3)):
        with pytest.raises(plasmid.NodeUnreachable):
            call()
    own, second = early.put(b"GATTACA"), joining.start(joining.plan(join=node.name))
    with pytest.raises(plasmid.NodeUnreachable, match="--join"):
        second.get(own)
    joining.catalog.restart()
    wait_until_seen([early, second], joining.nodes)
    assert second.get(own) == b"GATTACA"


def test_a_node_that_has_not_joined_tells_its_supervisor_to_wait(joining, scratch, monkeypatch):
    joining.catalog.kill()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"{scratch}/notify")
        with monkeypatch.context() as patch:
            patch.setenv("NOTIFY_SOCKET", f"{scratch}/notify")
            store = joining.start(node := joining.plan("--http=127.0.0.1:0"))
        http = next(event["http"] for event in events(node.log) if event["event"] == "ready")
        [shown] = store.overview()["nodes"]
        assert shown["state"] == "down" and "has not joined" in shown["note"]
        assert request(http, "/health")[0] == 503 and not select.select([systemd], [], [], 0)[0]
        joining.catalog.restart()
        systemd.settimeout(PATIENCE_SECONDS)
        assert systemd.recv(100) == b"READY=1" and get_json(http, "/health")["status"] == "ok"


def test_a_rolling_restart_can_name_a_member_in_place_of_the_catalog(joining):
    job = joining.grow_to(4)[-1].job("cohort", detached=True)
    old_seed, *rest = joining.nodes
    old_seed.process.terminate()
    assert old_seed.process.wait(PATIENCE_SECONDS) == 0
    for node in rest:
        node.process.terminate()
        assert node.process.wait(PATIENCE_SECONDS) == 0
        node.command[-1] = f"--join={','.join(each.name for each in rest)}"
        store = joining.start(node)
        wait_until_seen([store], rest)
    assert when_reachable(store.jobs) == [job]


def test_a_free_does_not_succeed_on_a_node_that_has_yet_to_join(joining, scratch):
    _, holder = joining.grow_to(2)
    (path := scratch / "data").write_bytes(b"GATTACA")
    name = plasmid.datasets.put(holder, path, copies=1)
    joining.catalog.kill()
    early = joining.start(joining.plan())
    with pytest.raises(plasmid.NodeUnreachable, match=r"--join|catalog"):
        plasmid.datasets.free(early, name)
    joining.catalog.restart()
    when_reachable(lambda: plasmid.datasets.free(early, name))
    wait_until(lambda: not plasmid.datasets.ls(holder), "the holder has been told")


@pytest.mark.parametrize("form", ['"{},{}"', '["{}", "{}"]'])
def test_the_members_to_join_may_be_in_the_file(joining, scratch, form):
    absent, seed = joining.plan(), joining.plan()
    (scratch / "node.toml").write_text(f"join = {form.format(absent.name, seed.name)}")
    stores = [
        joining.start(seed),
        joining.start(joining.plan(f"--config={scratch}/node.toml", join="")),
    ]
    wait_until_seen(stores, joining.nodes[1:], all=True)


@pytest.mark.parametrize("through_a_member", [False, True])
def test_a_node_that_is_refused_says_why_and_does_not_start(joining, scratch, through_a_member):
    store = joining.start(member := joining.plan())
    seed = member.name if through_a_member else joining.catalog.address
    with pytest.raises(plasmid.Error, match=f"cannot join {seed}.*--no-encrypt"):
        joining.start(joining.plan("--encrypt", join=seed))
    with pytest.raises(plasmid.Error, match=r"in --join.*without a scheme"):
        joining.start(joining.plan(join=f"tcp://{seed}"))
    (scratch / "secret").write_text("the secret of another cluster")
    with pytest.raises(plasmid.Error, match=f"cannot join {seed}.*different secret"):
        joining.start(joining.plan(join=seed))
    assert store.nodes(all=True) == [member.name]


def test_nobody_can_join_a_cluster_of_one(joining):
    store = joining.start(lone := joining.plan(join=""))
    with pytest.raises(plasmid.Error, match=r"cluster of one.*plasmid catalog --dir.*--join"):
        joining.start(joining.plan(join=lone.name))
    assert store.nodes(all=True) == [lone.name]
    (own_seed := joining.plan(join="")).command.append(f"--join={own_seed.name}")
    with pytest.raises(plasmid.Error, match=r"only this node.*plasmid catalog"):
        joining.start(own_seed)


@pytest.mark.parametrize("option", [["--peers", "peers"], ["--peers=peers"], ["--peers"]])
def test_a_list_of_peers_is_refused_with_the_step_that_replaces_it(joining, option):
    with pytest.raises(plasmid.Error, match=r"--peers.*plasmid catalog --dir DIR --init.*--join"):
        joining.start(joining.plan(*option))


def test_a_wildcard_listener_takes_the_address_that_reaches_its_catalog(machines):
    machines.ip(0, "address add 10.0.2.15/32 dev eth0")
    machines.ip(1, "address add 10.0.2.15/32 dev eth0")
    options = ["--listen=0.0.0.0:7000", machines.join]
    stores = [machines.start(host, *options) for host in range(2)]
    names = ["10.99.0.1:7000", "10.99.0.2:7000"]
    wait_until(lambda: all(store.nodes() == names for store in stores), "both see both")


def test_a_node_that_joins_under_a_name_that_leads_elsewhere_says_so(machines):
    machines.start(0, "--listen=10.99.0.1:7000", machines.join)
    options = ["--listen=0.0.0.0:7000", "--advertise=10.0.2.15:7000", f"--timeout={TIMEOUT}s"]
    machines.start(1, "--join=10.99.0.1:7000", *options)
    wait_until(lambda: "event=name_unreached" in machines.log.read_text(), "it has noticed")


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT])
def test_a_node_that_is_stopped_leaves_and_its_workers_objects_go(joining, stop):
    *stores, leaving = joining.grow_to(3)
    leaving.scatter([b"GATTACA"], [stores[0].node])
    joining.nodes[2].process.send_signal(stop)
    if stop == signal.SIGTERM:
        leaving.close()
    wait_until_seen(stores, joining.nodes[:2], all=True)
    wait_until_empty(*stores)
    wait_until(lambda: on(joining.nodes[0], "status").returncode == 0, "it is not missed")
    with pytest.raises(plasmid.NodeUnreachable):
        stores[0].put(b"GATTACA", copies=3)


def test_a_dead_node_stays_down_with_its_objects_until_it_is_removed(joining):
    *stores, dying = joining.grow_to(4)
    *nodes, dead = joining.nodes
    [ref] = dying.scatter([b"GATTACA"], [stores[0].node])
    dead.kill()
    wait_until_seen(stores, nodes)
    assert dead.name in stores[0].nodes(all=True) and stores[0].stats()["objects"] == 1
    assert AsyncStore(stores[0]).nodes(all=True) == stores[0].nodes(all=True)
    assert on(nodes[0], "status").returncode == 1
    for _ in range(2):
        assert on(nodes[1], "remove", dead.name).returncode == 0
    wait_until_seen(stores, nodes, all=True)
    wait_until_empty(*stores)
    with pytest.raises(plasmid.OwnerDied):
        stores[2].get(ref)
    wait_until(lambda: on(nodes[0], "status").returncode == 0, "it is not missed")


def test_removing_a_frozen_node_fails_what_waits_for_it(start_cluster, background):
    cluster = start_cluster(3, timeout="10m")
    store, frozen = cluster.connect(0), cluster.nodes[2]
    assert store.get(cluster.connect(2).put(b"known")) == b"known"
    ref = cluster.connect(2).put(b"GATTACA")
    frozen.freeze()
    getting = background(store.get, ref)
    asyncio.run(AsyncStore(store).remove_node(frozen.name, force=True))
    assert store.nodes(all=True) == cluster.names[:2]
    assert isinstance(getting.exception(PATIENCE_SECONDS), plasmid.OwnerDied)
    frozen.thaw()
    wait_until_seen([store, cluster.connect(1), cluster.connect(2)], cluster.nodes)


def test_a_frozen_node_is_removed_without_force_once_it_is_down(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, node = cluster.connect(0), cluster.nodes[2]
    [ref] = cluster.connect(2).scatter([b"GATTACA"], [store.node])
    with frozen(node):
        asyncio.run(AsyncStore(store).remove_node(node.name))
        assert store.nodes(all=True) == cluster.names[:2]
        wait_until_empty(store)
        with pytest.raises(plasmid.OwnerDied):
            store.get(ref)
    wait_until_seen([store, cluster.connect(1), cluster.connect(2)], cluster.nodes)


def test_a_mistaken_removal_is_refused_and_loses_nothing(joining):
    here, there = joining.grow_to(2)
    first, second = joining.nodes
    [ref] = there.scatter([b"GATTACA"], [first.name])
    mistakes = {second.name: "is running", first.name: "is this node", "n1": "HOST:PORT"}
    for name, why in (mistakes | {joining.plan().name: "not a member"}).items():
        refused = on(first, "remove", name)
        assert refused.returncode == 1 and why in refused.stderr
    assert here.get(ref) == b"GATTACA"
    assert on(first, "remove", "--force", second.name).returncode == 0
    wait_until_seen([here, there], [first, second])


@pytest.mark.parametrize("which", [0, 2], ids=["the first", "the last"])
def test_a_node_that_is_killed_and_restarted_is_a_member_again(joining, which):
    stores = joining.grow_to(3)
    stores.pop(which).scatter([b"GATTACA"], [stores[0].node])
    (node := joining.nodes[which]).kill()
    wait_until(lambda: all(len(store.nodes()) == 2 for store in stores), "it is down")
    wait_until_seen([*stores, joining.start(node)], joining.nodes)
    wait_until_empty(*stores)


def test_a_cut_takes_a_node_out_and_a_heal_brings_it_back(start_testbed):
    testbed = start_testbed(4)
    stores = [testbed.connect(index) for index in range(4)]
    wait_until_seen(stores, testbed.nodes)
    [ref] = stores[3].scatter([b"GATTACA"], [stores[0].node])
    heal = testbed.strike(3, "cut")
    wait_until_seen(stores[:3], testbed.nodes[:3])
    wait_until_seen(stores, testbed.nodes, all=True)
    heal()
    assert stores[1].get(ref) == b"GATTACA"
    wait_until_seen(stores, testbed.nodes)


def test_a_draining_node_is_left_out_until_it_resumes(joining):
    stores = joining.grow_to(3)
    stores[2].drain()
    wait_until_seen(stores, joining.nodes[:2])
    wait_until_seen(stores, joining.nodes, all=True)
    stores[2].resume()
    wait_until_seen(stores, joining.nodes)


def test_the_page_and_the_metrics_of_a_node_without_workers_follow_the_view(joining):
    joining.start(seed := joining.plan("--http=127.0.0.1:0")).close()
    http = events(seed.log)[0]["http"]

    def shown() -> tuple[dict[str, str], int, int]:
        stats = get_json(http, "/status")["stats"]
        nodes = {node["node"]: node["state"] for node in get_json(http, "/cluster")["nodes"]}
        return nodes, stats["members"], stats["members_down"]

    joining.start(other := joining.plan())
    wait_until(lambda: shown() == ({seed.name: "ok", other.name: "ok"}, 2, 0), "it has joined")
    assert json.loads(on(seed, "status", "--json", f"--node={other.name}").stdout)["state"] == "ok"
    other.kill()
    wait_until(lambda: shown() == ({seed.name: "ok", other.name: "down"}, 2, 1), "it is down")
    assert on(seed, "remove", other.name).returncode == 0
    wait_until(lambda: shown() == ({seed.name: "ok"}, 1, 0), "it is gone")


def when_reachable(call):
    """What a call gives, once it gives anything. Only a wrong answer fails the test."""

    def attempt():
        with contextlib.suppress(plasmid.NodeUnreachable):
            return [call()]

    return wait_until(attempt, "the call is answered")[0]


@pytest.mark.parametrize("first_returns", [True, False])
def test_a_rolling_restart_keeps_the_job_of_a_running_driver(joining, first_returns):
    stores = joining.grow_to(4)
    job = stores[1].job("cohort")
    refs = [store.put(b"GATTACA", job=job) for store in stores]
    for index, node in enumerate(joining.nodes):
        if index == 1:  # The driver stays connected, so SIGTERM would wait for it.
            stores[1].drain()
            node.process.send_signal(signal.SIGINT)
        else:
            stores[index].close()
            node.process.terminate()
        node.process.wait()
        if index > 0 or first_returns:
            with joining.start(node) as store:
                assert [each.label for each in when_reachable(store.jobs)] == ["cohort"]
                assert set(when_reachable(lambda: store.refs(job))) == set(refs)
    assert joining.connect(joining.nodes[1]).get_many(refs) == [b"GATTACA"] * 4


def test_a_node_that_has_yet_to_join_gives_no_answer_about_the_cluster(joining, scratch):
    _, driver = joining.grow_to(2)
    job = driver.job("cohort")
    (path := scratch / "data").write_bytes(b"GATTACA")
    name = plasmid.datasets.put(driver, path, copies=1)
    joining.catalog.kill()
    early = joining.start(joining.plan())
    for call in (
        early.jobs,
        lambda: early.refs(job),
        lambda: early.put(b"GATTACA", job=job, copies=1),
        lambda: early.end_job(job),
        lambda: plasmid.datasets.ls(early),
    ):
        with pytest.raises(plasmid.NodeUnreachable, match="catalog"):
            call()
    with pytest.raises(plasmid.NodeUnreachable, match="--join"):
        plasmid.datasets.open(early, name)


def test_a_node_that_was_paused_catches_up_before_it_answers(joining, background):
    driver, task, other = joining.grow_to(3)
    living, ended = driver.job("living"), driver.job("ended", copies=1)
    ref = task.put(b"freed", job=living)
    task.put(b"early", job=ended)
    with frozen(joining.nodes[1]):
        wait_until_seen([driver, other], joining.nodes[::2])
        driver.free(ref)
        driver.end_job(ended)
        time.sleep(TIMEOUT)
        get, put = background(task.get, ref), background(lambda: task.put(b"late", job=ended))
    assert isinstance(get.exception(PATIENCE_SECONDS), plasmid.ObjectFreed)
    assert isinstance(put.exception(PATIENCE_SECONDS), plasmid.JobEnded)


def test_one_damaged_handshake_does_not_end_a_starting_node(joining, background):
    def carry(source, target, is_damaged):
        with contextlib.suppress(OSError):
            if is_damaged:
                answer = bytearray(source.recv(ANSWER_BYTES, socket.MSG_WAITALL))
                answer[-1] ^= 1
                target.sendall(answer)
            while chunk := source.recv(1 << 16):
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)

    def relay(listener):
        for dials in itertools.count():
            near = listener.accept()[0]
            far = socket.create_connection(split_name(joining.catalog.address))
            background(carry, near, far, False)
            background(carry, far, near, dials == 0)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        background(relay, listener)
        try:
            store = joining.start(joining.plan(join=f"127.0.0.1:{listener.getsockname()[1]}"))
            assert when_reachable(store.jobs) == []
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def test_a_call_says_that_the_catalog_refuses_the_secret(joining, scratch):
    [store] = joining.grow_to(1)
    (scratch / "secret").write_text("a secret that the catalog has not read")
    joining.nodes[0].process.send_signal(signal.SIGHUP)
    wait_until(lambda: "different secret" in joining.nodes[0].log.read_text(), "it is refused")
    with pytest.raises(plasmid.NodeUnreachable, match="secret"):
        store.jobs()


def test_a_node_with_another_secret_is_not_removed_and_its_job_is_named(joining, scratch):
    here, there = joining.grow_to(2)
    there.job("cohort")
    (scratch / "secret").write_text("a secret that only the first has read")
    for server in joining.catalog, joining.nodes[0]:
        server.process.send_signal(signal.SIGHUP)
    wait_until_seen([here], joining.nodes[:1])
    with pytest.raises(plasmid.InvalidArgument, match=r'is running.*end job "cohort"'):
        here.remove_node(there.node)
    joining.nodes[1].kill()
    here.remove_node(there.node)
    assert when_reachable(here.jobs) == []


def test_a_paused_worker_keeps_its_objects_on_its_own_node(start_cluster, start_owner):
    cluster = start_cluster(1, store="4MiB", timeout=1, orphan_time=1, full_timeout=3)
    [node], store = cluster.nodes, cluster.connect(0)
    owner, [ref], _ = start_owner(node, node, 2 << 20)
    owner.send_signal(signal.SIGSTOP)
    with pytest.raises(plasmid.StoreFull):
        store.put(bytes(3 << 20))
    owner.send_signal(signal.SIGCONT)
    assert store.contains(ref)
