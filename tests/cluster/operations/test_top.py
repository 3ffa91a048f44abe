"""The overview of a cluster, `plasmid top` in a real terminal, and the page in a real browser."""

import contextlib
import json
import os
import re
import signal
from pathlib import Path

import pytest

import plasmid
from plasmid.commands.top_screen import View, draw
from relay import HELLO_BYTES
from support import (
    KIB,
    MIB,
    PROGRAM,
    frozen,
    run,
    switch_to_hang_disk,
    wait_until,
    wait_until_midway,
    wait_until_queued,
)
from watching import http_address


def has(item: dict, **fields) -> bool:
    return fields.items() <= item.items()


def wait_for_reason(store, reason: str) -> dict:
    def look() -> dict | None:
        waits = store.overview()["waits"]
        return next((wait for wait in waits if wait["reason"] == reason), None)

    return wait_until(look, f"a call waits for the {reason}")


def wait_for_state(store, node, state: str) -> str:
    def look() -> dict | None:
        return (seen := store.overview(node.name))["state"] == state and seen

    return wait_until(look, f"the node is {state}")["note"]


def test_it_says_who_holds_the_memory(cluster, here, there, start_owner):
    owner, [large], _ = start_owner(cluster.nodes[2], cluster.nodes[1], 8 * MIB)
    here.put(bytes(2 * MIB), detached=True)
    with here.get(large), there.create(MIB):
        whole, one = here.overview(), there.overview(here.node)
    first, second = whole["owners"]
    assert has(first, pid=owner.pid, owner_node=cluster.names[2], objects=2, nodes=2)
    assert first["process"] == Path(f"/proc/{owner.pid}/comm").read_text().strip()
    assert first["primary_bytes"] // MIB == first["cache_bytes"] // MIB == 8
    assert has(second, process="detached objects", owner_node=None, cache_bytes=0)
    assert has(one["owners"][0], pid=owner.pid, primary_bytes=0, cache_bytes=first["cache_bytes"])

    viewer, writer = whole["pins"]
    assert has(viewer, pid=os.getpid(), node=here.node) and viewer["view_bytes"] // MIB == 8
    assert has(writer, node=there.node, view_bytes=0) and writer["draft_bytes"] // MIB == 1

    here.free([large])  # Which leaves what was drafted.
    wait_until(lambda: len(there.overview(there.node)["owners"]) == 1, "its share has gone")


def test_a_get_that_waits_for_room(cluster, here, there, background):
    kept = here.put(bytes(50 * MIB))
    got = background(here.get, there.put(bytes(20 * MIB)))
    wait_until_queued(here)
    assert has(wait_for_reason(there, "room"), pid=os.getpid(), node=here.node, call="get")
    wait_for_state(there, cluster.nodes[0], "full")
    here.free([kept])
    got.result()
    wait_until(lambda: not there.overview()["waits"], "nothing waits")


def test_a_dataset_that_waits_for_room_or_is_refused_it(cluster, here, there, scratch, background):
    kept = here.put(bytes(50 * MIB))
    (file := scratch / "calls").write_bytes(bytes(20 * MIB))
    put = background(lambda: plasmid.datasets.put(here, file, copies=1))
    assert has(wait_for_reason(there, "room"), pid=os.getpid(), node=here.node, call="put_dataset")
    wait_for_state(there, cluster.nodes[0], "full")
    here.free([kept])
    put.result()
    os.truncate(file, 200 * MIB)
    with pytest.raises(plasmid.StoreFull):
        plasmid.datasets.open(here, file)
    assert here.stats()["refusals_for_room"] == 1
    wait_until(lambda: not there.overview()["waits"], "nothing waits")


def test_a_get_that_waits_for_a_silent_holder(cluster, here, there, background):
    refs = here.scatter([bytes(KIB)] * 5, [there.node] * 5)
    with frozen(cluster.nodes[1]):
        background(here.get_many, [here.put(b"at hand"), *refs])
        wait = wait_for_reason(here, "holder")
        assert has(wait, peer=cluster.names[1], objects=5) and wait["seconds"] >= 1
        assert "did not answer" in wait_for_state(here, cluster.nodes[1], "down")


def test_a_get_that_waits_for_the_owner(start_cluster, start_owner, background):
    cluster = start_cluster(3, timeout=10)
    reader = cluster.connect(0)
    owner, [ref], _ = start_owner(cluster.nodes[2], cluster.nodes[1], KIB)
    owner.send_signal(signal.SIGSTOP)
    cluster.nodes[1].kill()
    background(reader.get, ref)
    assert wait_for_reason(reader, "owner")["waits_for"] == f"the owner on {cluster.names[2]}"


def test_a_get_that_waits_for_the_budget(start_cluster, background):
    cluster = start_cluster(4, timeout="10m", inflight="1MiB")
    reader, *holders = map(cluster.connect, range(4))
    *hogs, ref = (holder.put(bytes(250 * KIB)) for holder in holders)
    with frozen(cluster.nodes[1]), frozen(cluster.nodes[2]):
        background(reader.get_many, hogs)
        wait_until(lambda: reader.stats()["inflight_bytes"] >= 500 * KIB, "the budget is spent")
        background(reader.get, ref)
        assert has(wait_for_reason(reader, "budget"), node=reader.node, objects=1)


def test_a_push_that_waits_for_its_destination(cluster, here, there):
    with frozen(cluster.nodes[1]):
        here.push(here.put_many([b"one", b"two"]), there.node)
        assert has(wait_for_reason(here, "destination"), call="push", peer=there.node, objects=2)


def test_a_get_that_waits_for_the_disk(start_cluster, background, tmp_path):
    cluster = start_cluster(1, store="16MiB", timeout="10m", spill_dir=tmp_path)
    switch = switch_to_hang_disk(cluster.nodes[0], tmp_path)
    store = cluster.connect()
    spilled = store.put(bytes(10 * MIB))
    store.create(10 * MIB).discard()
    switch.touch()
    got = background(store.get, spilled)
    assert has(wait_for_reason(store, "disk"), call="get", waits_for="the spill file")
    switch.unlink()
    got.result()


def test_a_broadcast_waits_for_a_slow_link_and_without_its_source_for_relays(
    start_testbed, background
):
    testbed = start_testbed(4, timeout="1h")
    source, owner, *readers = map(testbed.connect, range(4))
    [ref] = owner.scatter([bytes(60 * MIB)], [source.node])
    testbed.slow_down(0)
    for reader in readers:
        background(reader.get, ref)
        wait_until_midway(reader)
    assert has(wait_for_reason(owner, "link"), call="get", objects=1)
    heal = testbed.strike(0, "cut")  # Or they would find it dead, and wait for a holder.
    testbed.nodes[0].restart()
    heal()
    assert wait_for_reason(owner, "relays")["peer"] in [reader.node for reader in readers]


def test_nodes_on_other_hosts_are_found_by_their_names(start_testbed):
    """Each is in a network namespace of its own."""
    testbed = start_testbed(3, "blackholed")
    names = [node.name for node in testbed.nodes]
    store = testbed.connect(0)
    states = [(node["node"], node["state"]) for node in store.overview()["nodes"]]
    assert [name for name, state in states if state != "down"] == names
    testbed.strike(2, "blackholed")
    wait_for_state(store, testbed.nodes[2], "down")


def test_rates_follow_the_traffic(here, there):
    def rates() -> list[int]:
        here.get(ref := there.put(bytes(MIB)))
        there.free([ref])
        nodes = here.overview()["nodes"]
        return [node["stats"].get("received_bytes_per_second", 0) for node in nodes]

    wait_until(lambda: (seen := rates())[0] > 0 and seen[1:] == [0, 0], "one node receives")


def test_a_name_that_is_no_nodes_is_refused_without_waiting_for_a_survey(cluster, here):
    """If it waited, so would a copy of the name, however long."""
    with frozen(cluster.nodes[1]), pytest.raises(plasmid.InvalidArgument, match="not among"):
        here.overview("x" * MIB, timeout=2.5)


def test_top_prints_once_from_up_a_socket_or_http(command, start_cluster):
    assert command("up", "--nodes=2", "--store=8MiB").returncode == 0
    assert "2 of 2 up" in command("top").stdout
    node = start_cluster(3, http="127.0.0.1:0").nodes[0]
    assert "3 of 3 up" in command("top", "--http", http_address(node)).stdout
    printed = command("status", "--socket", node.socket, "--node", node.name, "--json").stdout
    assert json.loads(printed)["stats"]["sent_bytes_per_second"] == 0
    assert "not among" in command("top", "--socket", node.socket, "--node", "a:1").stderr
    assert "cannot ask" in command("top", "--http", node.name).stderr


def test_no_string_of_an_overview_can_command_the_terminal(here):
    view_of = here.get(here.put(b"held"))
    overview = here.overview()
    overview["nodes"][0]["note"] = overview["pins"][0]["process"] = "\x1b]52;c;eA==\x07\x9b2J\n\0"
    drawn = "".join(text for line in draw(overview, View(), 200, 60) for text, _ in line)
    assert drawn.isprintable() and drawn.count("]52;c;") == 2 and view_of


@pytest.mark.parametrize("width, height", [(80, 23), (200, 60), (20, 8)])
def test_six_hundred_nodes_fit_a_terminal_with_the_trouble_in_sight(here, width, height):
    view_of = here.get(here.put(b"held"))
    overview = here.overview()
    overview["nodes"] = [{**overview["nodes"][0], "node": f"n{i}:7000"} for i in range(600)]
    overview["nodes"][577] |= {"state": "down", "note": "it is silent", "stats": {}}
    lines = ["".join(text for text, _ in line) for line in draw(overview, View(), width, height)]
    assert len(lines) <= height and view_of
    assert sum(line.count("X") for line in lines) == 1
    if height > 20:
        assert all(len(line.rstrip()) <= width for line in lines)
        assert re.search(
            r"NODE.*\nn577:7000 +down +it is silent.*OWNED.*PINNED", "\n".join(lines), re.S
        )


def test_top_in_a_terminal(cluster, here, scratch):
    def tmux(*arguments: object) -> str:
        return run("tmux", "-u", "-f", "/dev/null", "-S", scratch / "tmux", *arguments).stdout

    def see(text: str) -> None:
        wait_until(lambda: text in tmux("capture-pane", "-p"), f"the screen has '{text}'")

    here.put(bytes(32 * MIB))
    top = f"{PROGRAM} top --socket {cluster.nodes[0].socket}; echo status $?; exec cat"
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(tmux, "kill-server")
        tmux("new-session", "-d", "-x", 100, "-y", 24, top)
        see(f"({os.getpid()})")
        cluster.nodes[2].kill()
        see("2 of 3 up")
        tmux("send-keys", "Down", "Enter")
        see(f"{cluster.names[2]} is down")
        tmux("send-keys", "Escape")
        see("2 of 3 up")
        tmux("resize-window", "-x", 30, "-y", 3)
        cluster.nodes[0].kill()
        see("Out of date")
        tmux("send-keys", "q")
        see("status 0")


def test_the_page_in_a_browser(start_cluster, start_worker, background, tmp_path):
    cluster = start_cluster(3, timeout="10m", http="127.0.0.1:0")
    address, here = http_address(cluster.nodes[0]), cluster.connect(0)
    script = """
        open("/proc/self/comm", "w").write("<img src=//x>")
        store = plasmid.connect(sys.argv[1])
        print(store.put(bytes(50 << 20)))
        input()
    """
    start_worker(script, cluster.nodes[0].socket).stdout.readline()
    background(here.put, bytes(20 * MIB))
    cluster.nodes[2].kill()
    wait_for_state(here, cluster.nodes[0], "full")

    def browse(fragment: str) -> str:
        shown = run(
            "chromium-headless-shell",
            *("--no-sandbox", "--disable-gpu", "--no-proxy-server", f"--user-data-dir={tmp_path}"),
            *("--virtual-time-budget=1000", "--enable-logging=stderr", "--dump-dom"),
            f"--log-net-log={tmp_path}/net.json",
            f"http://{address}/{fragment}",
        )
        assert "CONSOLE" not in shown.stderr, "no error in a script, and nothing blocked"
        asked = re.findall(r'"url":"https?://([^/"]+)', (tmp_path / "net.json").read_text())
        assert set(asked) == {address}
        return shown.stdout

    page = browse("")
    assert re.findall(r'<a class="cell (\w+)', page)[::2] == ["full", "down"]
    assert "2 of 3 up" in page and "room in the store" in page and "50.0 MiB" in page
    assert "&lt;img src=//x&gt;" in page and "<img" not in page
    page = browse(f"#{cluster.names[1]}")
    assert "Nothing is waiting" in page and "No objects are held" in page


def test_a_process_that_has_a_dataset_open_is_named(start_cluster, scratch):
    cluster = start_cluster(1, store="16MiB", full_timeout=1)
    (index := scratch / "index").write_bytes(bytes(12 * MIB))
    store, other = cluster.connect(), cluster.connect()
    with plasmid.datasets.open(store, index), plasmid.datasets.open(store, index):
        [pin] = other.overview()["pins"]
        assert pin["pid"] == os.getpid() and pin["view_bytes"] // MIB == 12
        with pytest.raises(plasmid.StoreFull, match=f"Most open datasets: .*{os.getpid()}"):
            other.put(bytes(8 * MIB))


@pytest.mark.parametrize("at", [0, HELLO_BYTES, 200], ids=["handshake", "after it", "report"])
def test_one_broken_connection_does_not_make_a_node_seem_down(start_testbed, at):
    testbed, broken = start_testbed(2), []

    def break_once(chunk: bytes, offset: int) -> bytes:
        if broken or offset + len(chunk) <= at:
            return chunk
        broken.append(offset)
        if offset == at:
            raise ConnectionResetError
        return chunk[: at - offset]  # The node then closes the connection.

    testbed.wires[1][1].tamper = break_once  # Only a survey uses this wire.
    nodes = testbed.connect(0).overview()["nodes"]
    assert broken and [node["state"] for node in nodes] == ["ok", "ok"]


@pytest.mark.parametrize("command", ["status", "jobs"])
def test_commands_work_in_a_locale_that_lacks_their_characters(cluster, here, command):
    here.job("\N{DNA DOUBLE HELIX}")
    environment = os.environ | {"PYTHONIOENCODING": "ascii"}
    done = run(PROGRAM, command, "--socket", cluster.nodes[0].socket, env=environment)
    assert (done.returncode, done.stderr) == (0, "") and done.stdout
