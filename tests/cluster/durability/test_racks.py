"""Nodes that are given --rack: where copies go, and what operators see."""

import re
from collections import Counter

import pytest

import plasmid
from load import churning, load, mixed_buffers, primary_bytes, reading
from plasmid import datasets
from plasmid.commands.top_screen import View, draw
from support import MIB, in_parallel, random_bytes, run, wait_until
from watching import http_address


class RackedCluster:
    """Each letter of `racks` is a node, and names its rack. They are in the order of addresses."""

    def __init__(self, start_cluster, racks: str, **options):
        self.cluster = start_cluster(len(racks), **options)
        self.nodes = sorted(self.cluster.nodes, key=lambda node: int(node.name.split(":")[1]))
        self.racks = {node.name: rack for node, rack in zip(self.nodes, racks, strict=True)}
        for node in self.nodes:
            node.command += ["--rack", f"rack-{self.racks[node.name]}"]
            node.kill()
            node.log.write_text("")
        in_parallel(*(node.restart for node in self.nodes))
        self.stores = [plasmid.connect(node.socket) for node in self.nodes]

    def nodes_in(self, rack: str) -> list:
        return [node for node in self.nodes if self.racks[node.name] == rack]

    def racks_of(self, names: list[str]) -> str:
        return "".join(sorted(self.racks[name] for name in names))

    def primary_bytes(self, racks: str) -> Counter:
        kept = Counter()
        for store in self.stores:
            if self.racks[store.node] in racks:
                kept[self.racks[store.node]] += primary_bytes(store)
        return kept


@pytest.mark.parametrize("racks", ["aaabbbccc", "abcabcabc", "aaaaaaabc"])
def test_copies_go_to_different_racks(start_cluster, racks):
    racked = RackedCluster(start_cluster, racks)
    for store in racked.stores:
        assert racked.racks_of(store.locations(store.put(b"x", copies=3))) == "abc"
    owner = racked.stores[0]
    for ref in owner.scatter([b"x"] * len(racks), owner.nodes(), copies=2):
        assert len(set(racked.racks_of(owner.locations(ref)))) == 2


def test_a_no_break_space_makes_no_other_rack(start_cluster):
    racked = RackedCluster(start_cluster, ["a", "a\xa0", "a\xa0\xa0", "a ", "b"])
    for store in racked.stores:
        assert "b" in racked.racks_of(store.locations(store.put(b"x", copies=2)))


def test_with_more_copies_than_racks_each_rack_has_one(start_cluster):
    racked = RackedCluster(start_cluster, "aaaab")
    owner = racked.stores[0]
    assert racked.racks_of(owner.locations(owner.put(b"x", copies=3))) == "aab"


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_the_loss_of_a_rack_under_load_loses_nothing_and_is_repaired_in_another(
    start_cluster, fault
):
    racked = RackedCluster(start_cluster, "aaabbbccc", timeout=3)
    owner, reader = racked.stores[:2]
    buffers = mixed_buffers(300)
    objects = dict(zip(owner.put_many(buffers, copies=2), buffers, strict=True))
    saved = primary_bytes(owner)
    lost, left = "bc" if racked.primary_bytes("b")["b"] else "cb"
    churner = plasmid.connect(racked.nodes[2].socket)
    with load(reading(reader, objects), churning(churner, reader, copies=2)) as let_it_run:
        for node in racked.nodes_in(lost):
            getattr(node, fault)()
        let_it_run()
    wait_until(
        lambda: racked.primary_bytes("a" + left) == {"a": saved, left: saved},
        "each rack that is left has one primary of each object",
    )


def test_a_rack_that_was_only_silent_gets_its_copies_back(start_cluster):
    racked = RackedCluster(start_cluster, "aabb", timeout=3)
    owner = racked.stores[0]
    owner.put_many(mixed_buffers(100), copies=2)
    saved = primary_bytes(owner)
    for node in racked.nodes_in("b"):
        node.freeze()
    wait_until(lambda: racked.primary_bytes("a")["a"] == 2 * saved, "one rack has both copies")
    for node in racked.nodes_in("b"):
        node.thaw()
    wait_until(lambda: racked.primary_bytes("ab") == {"a": saved, "b": saved}, "each has one")


@pytest.mark.parametrize("is_of_job", [False, True])
def test_copies_that_had_to_share_a_rack_move_apart(start_cluster, is_of_job):
    racked = RackedCluster(start_cluster, "aab", timeout=3)
    owner = racked.stores[0]
    job = owner.job("results") if is_of_job else None
    owner.put_many(mixed_buffers(100), copies=2, job=job)
    saved = primary_bytes(owner)
    racked.stores[2].drain()
    assert racked.primary_bytes("a") == {"a": 2 * saved}
    racked.nodes[2].restart()
    racked.stores[2] = plasmid.connect(racked.nodes[2].socket)
    wait_until(lambda: racked.primary_bytes("ab") == {"a": saved, "b": saved}, "each has one")


def test_the_first_node_of_a_new_rack_can_read_a_large_object(start_cluster):
    racked = RackedCluster(start_cluster, "aaab", store="16MiB", timeout=3, full_timeout=2)
    racked.stores[3].drain()
    large = racked.stores[0].put(bytes(6 * MIB))
    for store in racked.stores[:3]:
        store.put_many([bytes(MIB)] * 4, copies=2)
    racked.nodes[3].restart()
    with plasmid.connect(racked.nodes[3].socket) as new:
        wait_until(lambda: primary_bytes(new) >= 11 * MIB, "the copies have moved apart")
        new.get(large)


def test_a_drain_keeps_the_copies_apart(start_cluster):
    racked = RackedCluster(start_cluster, "aaaabb")
    owner = racked.stores[0]
    refs = owner.put_many(mixed_buffers(100), copies=2)
    saved = primary_bytes(owner)
    racked.stores[1].get_many(refs)  # These copies would be the cheapest to promote.
    next(store for store in racked.stores[1:] if primary_bytes(store)).drain()
    assert racked.primary_bytes("ab") == {"a": saved, "b": saved}


def test_the_copies_of_datasets_go_to_different_racks(start_cluster, tmp_path):
    racked = RackedCluster(start_cluster, "aaaabbc", timeout=3)
    store = racked.stores[0]
    for index in range(5):
        (tmp_path / str(index)).write_bytes(random_bytes(1000))
        datasets.put(store, tmp_path / str(index), copies=3)

    def racks_of_all() -> list[str]:
        return [racked.racks_of(each["primaries"]) for each in datasets.ls(store)]

    assert racks_of_all() == ["abc"] * 5
    racked.nodes_in("b")[0].kill()
    wait_until(lambda: racks_of_all() == ["abc"] * 5, "the lost copies are made again")


def test_top_and_the_page_group_by_rack(start_cluster, command, tmp_path):
    racked = RackedCluster(start_cluster, "abab", http="127.0.0.1:0")
    here = racked.stores[0]
    assert {node["rack"] for node in here.overview()["nodes"]} == {"rack-a", "rack-b"}
    racked.nodes[3].kill()
    wait_until(lambda: here.overview()["states"]["down"], "a node is down")

    printed = command("status", "--socket", racked.nodes[0].socket).stdout
    assert re.search(r"RACK.*\nrack-b +1/2 .*X.*\nrack-a +2/2 ", printed)

    shown = run(
        "chromium-headless-shell",
        *("--no-sandbox", "--disable-gpu", "--no-proxy-server", f"--user-data-dir={tmp_path}"),
        *("--virtual-time-budget=1000", "--enable-logging=stderr", "--dump-dom"),
        f"http://{http_address(racked.nodes[0])}/",
    )
    assert "CONSOLE" not in shown.stderr
    rows = re.findall(r'class="rack">([^<]*)</span><div class="cells">(.*?)</div>', shown.stdout)
    states = [(name, sorted(re.findall(r'class="cell (\w+)', cells))) for name, cells in rows]
    assert states == [("rack-a", ["ok", "ok"]), ("rack-b", ["down", "ok"])]


@pytest.mark.parametrize("width, height", [(80, 23), (200, 60), (20, 8)])
def test_fifteen_racks_fit_a_terminal_with_the_trouble_first(here, width, height):
    overview = here.overview()
    first = overview["nodes"][0]
    overview["nodes"] = [{**first, "node": f"n{i}", "rack": f"r{i // 40}"} for i in range(600)]
    for node in overview["nodes"][520:560]:
        node |= {"state": "down", "note": "it is silent", "stats": {}}
    lines = ["".join(text for text, _ in line) for line in draw(overview, View(), width, height)]
    assert len(lines) <= height
    if height > 20:
        assert all(len(line.rstrip()) <= width for line in lines)
        assert re.search(r"RACK.*\nr13 +0/40 .* X{40}\n", "\n".join(lines))


def test_a_key_that_is_saved_again_is_in_both_racks(start_cluster):
    racked = RackedCluster(start_cluster, "aabbb", timeout=3)
    data = random_bytes(9 * MIB)
    job = racked.stores[1].job("cohort", copies=2, detached=True)
    ref = racked.stores[0].put(data, job=job, key="calls")
    holders = [node for node in racked.nodes if node.name in racked.stores[0].locations(ref)]
    for act in ("freeze", "kill"):
        for node in holders:
            getattr(node, act)()
    reader, writer, _ = (plasmid.connect(n.socket) for n in racked.nodes if n not in holders)
    wait_until(lambda: len(writer.nodes()) == 3, "the crashes are noticed")
    assert writer.put(data, job=job, key="calls") == ref
    for node in racked.nodes_in("b"):
        node.process.kill()
    assert reader.get(ref) == data


def test_a_drain_finds_the_other_node_of_a_small_rack(start_cluster):
    racks = "a" * 9 + "b" * 9 + "cc"
    racked = RackedCluster(start_cluster, racks, store="16MiB")
    owner, (kept, drained) = racked.stores[0], racked.stores[-2:]
    job = owner.job("cohort", copies=3, detached=True)
    refs = owner.scatter([b"x"] * 180, [node.name for node in racked.nodes[:18]] * 10, job=job)
    wait_until(lambda: all(kept.contains(r) or drained.contains(r) for r in refs), "all are spread")
    wait_until(lambda: len(drained.nodes()) == len(racks), "it knows all members")
    drained.drain()
    assert all(map(kept.contains, refs))
