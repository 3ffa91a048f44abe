"""The benchmarks' racks, faults and peers do what their names say. No test here is timed."""

import contextlib
import dataclasses
import ipaddress
import json
import shutil
import socket
import subprocess
import sys
from collections import Counter

import pytest

import plasmid
from benchmarks import BENCH, SMALL_JOB, bench, needs_root, refusal
from plasmid_bench.job.workload import PROFILES, Workload
from plasmid_bench.network import Network
from plasmid_bench.racks import Racks
from support import ROOT

# A broadcast of 2 MB that lasts over 3 s, so that a fault hits it even on a busy machine. In a job,
# one task's node would have the index already.
SLOW_BROADCAST = f"{SMALL_JOB} --no-job --rate 5Mbit --arguments 2 --runs 1 --timeout 5s"


def test_an_uplink_sets_the_wire_limit_if_it_is_the_busiest():
    racks = Racks(count=3, uplink_rate=1e9)
    profile = dataclasses.replace(
        PROFILES["rack"], index_bytes=10**6, arguments_per_task=50, racks=racks
    )
    workload = Workload(profile, seed=1, run=0, warm=False)
    (job,) = workload.jobs
    load = Counter(dict.fromkeys([("out", 0), ("in", 1), ("in", 2)], job.index_bytes))
    for size, *path in zip(job.size, job.producer % 3, job.holder % 3, job.task % 3, strict=True):
        for source, destination in (path[:2], path[1:]):
            if source != destination:
                load.update({("out", source): size, ("in", destination): size})
    assert workload.wire_limit() == pytest.approx(max(load.values()) * 8 / 1e9, rel=1e-9)


@needs_root
@pytest.mark.parametrize("addresses", ["subnets", "consecutive", "shuffled"])
def test_addresses_follow_the_racks_unless_they_are_shuffled(addresses):
    with Network([1e9] * 12, Racks(3, 1e9, addresses)) as network:
        hosts = sorted(range(12), key=lambda host: ipaddress.ip_address(network.address(host)))
        subnets = {network.address(host).rpartition(".")[0] for host in hosts}
    racks = [host % 3 for host in hosts]
    assert (racks == sorted(racks)) == (addresses != "shuffled")
    assert len(subnets) == (1 if addresses == "consecutive" else 3)


@needs_root
def test_an_uplink_carries_and_cuts_only_what_leaves_its_rack():
    with Network([100e6] * 3, Racks(2, 100e6)) as network, contextlib.ExitStack() as stack:
        ends = []
        for host in range(3):
            with network.inside(host):
                ends.append(stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)))
            ends[host].bind((network.address(host), 9))
        sender, far, near = ends
        network.cut_rack(1)
        sender.sendto(b"lost", far.getsockname())
        sender.sendto(b"near" * 2000, near.getsockname())
        assert near.recv(4) == b"near"
        network.heal_all()
        sender.sendto(b"here" * 1000, far.getsockname())
        assert far.recv(4) == b"here"
        ours, theirs = network.uplink_traffic()
        assert 4000 < ours.sent < 8000 and 4000 < theirs.received < 8000


@needs_root
@pytest.mark.parametrize(
    ("fault", "place", "victims"),
    [("freeze-relay", "", {3}), ("cut-relay", "", {3}), ("cut-rack", "--racks 3", {1, 4})],
)
def test_a_fault_keeps_the_index_from_its_victims_alone(fault, place, victims):
    results = bench(f"{SLOW_BROADCAST} --fault {fault} {place} --oversubscription 1")
    clean, faulty = results["cold"]["median"], results[fault]["cold"]["median"]
    assert faulty["checked_bytes"] == clean["checked_bytes"] > 0
    assert faulty["later_seconds"] == faulty["seconds"] - clean["seconds"]

    def tasks_short_of(share: float, variant: dict) -> set[int]:
        received = variant["cold"]["runs"][0]["node_received_bytes"]
        return {node for node in range(1, 6) if received[node] < share * 2_000_000}

    # The fault strikes a third of the way in, and a frozen node's kernel accepts a window more.
    assert tasks_short_of(3 / 4, results[fault]) == victims
    # Nobody waits for the victims, so even in a clean run they may be behind at the end.
    assert tasks_short_of(1 / 3, results) == set()


@needs_root
def test_the_job_across_hosts_outlives_a_relay_that_is_cut_off(tmp_path):
    (tmp_path / "secret").touch(mode=0o600)
    (tmp_path / "secret").write_text("a secret that is long enough for a node")
    options = SLOW_BROADCAST.replace("--nodes 7", "--hosts hosts --secret-file secret").split()
    with Network([5e6] * 7) as network, contextlib.ExitStack() as stack:
        (tmp_path / "hosts").write_text("".join(f"{network.address(h)}\n" for h in range(7)))
        hosts = []
        for rank in range(7):
            command = [*BENCH, *options, "--fault=cut-relay", f"--rank={rank}", f"--json={rank}"]
            with network.inside(rank):
                hosts.append(stack.enter_context(subprocess.Popen(command, cwd=tmp_path)))
            stack.callback(hosts[-1].kill)
        assert [host.wait() for host in hosts] == [0] * 7
    results = json.loads((tmp_path / "0").read_text())
    clean, faulty = results["cold"]["median"], results["cut-relay"]["cold"]["median"]
    assert faulty["checked_bytes"] == clean["checked_bytes"] >= 4 * 2_000_000


@needs_root
@pytest.mark.parametrize(("peer", "key"), [("tcp", "tcp"), ("mpi", "mpi-pipeline")])
def test_peers_move_the_same_bytes_over_the_same_links(peer, key):
    options = f"--no-job --rate 50Mbit --racks 2 --runs 1 --mode cold --against {peer}"
    results = bench(f"{SMALL_JOB} {options} --mpi-algorithms pipeline")
    ours, theirs = results["cold"]["median"], results[key]["cold"]["median"]
    assert theirs["wire_limit_seconds"] == ours["wire_limit_seconds"]
    assert theirs["over_wire_limit"] > 0.9  # A token bucket starts full.
    assert min(theirs["moved_percent"], theirs["uplinks_percent"], ours["uplinks_percent"]) >= 100


@needs_root
@pytest.mark.parametrize(("pattern", "readers"), [("shared", 3), ("all-to-all", 4)])
def test_a_gather_moves_the_same_bytes_at_every_size(pattern, readers):
    options = "--nodes 4 --rate 100Mbit --bytes 3MB --sizes 10KB 1MB --shuffle"
    cases = bench(f"gather --pattern {pattern} {options}")["cases"]
    for case, objects in zip(cases, (300, 3), strict=True):
        (run,) = case["runs"]
        assert run["outcomes"] == {"ok": readers * objects}
        assert run["wire_limit_seconds"] == pytest.approx(3e6 * 8 / 100e6)
        assert run["moved_percent"] >= 100


@needs_root
@pytest.mark.parametrize(("copies", "outcomes"), [(1, {"ok", "ObjectLost"}), (2, {"ok"})])
def test_a_gather_loses_objects_with_their_only_holder(copies, outcomes):
    options = "--nodes 7 --rate 20Mbit --arguments 40 --faults kill-holder --at 0.05 --timeout 4s"
    clean, faulty = bench(f"gather --pattern arguments --copies {copies} {options}")["cases"]
    assert clean["runs"][0]["outcomes"] == {"ok": 200}
    assert set(faulty["runs"][0]["outcomes"]) == outcomes
    assert (faulty["median"]["last_error_seconds"] is None) == (copies == 2)


@needs_root
def test_overload_brings_about_each_hazard():
    results = bench("overload --scale 0.01 --readers 2 --duration 100ms --timeout 4s")
    reads = {
        name: [results[name][run]["reads"] for run in ("control", "hazard")]
        for name in ("crowd", "outbox", "lost-holder")
    }
    assert reads["crowd"] == [{"ok": 72}, {"ok": 72}]
    assert list(map(list, reads["outbox"])) == [["ObjectLost"], ["OwnerDied"]]
    assert reads["lost-holder"] == [{"ok": 80}, {"ObjectLost": 80}]
    assert results["waiting"]["hazard"]["reads_a_second"] > 0


def test_another_checkouts_package_and_node_are_the_ones_measured(tmp_path):
    shutil.copytree(ROOT / "python/plasmid", tmp_path / "python/plasmid")
    with (tmp_path / "python/plasmid/__init__.py").open("a") as package:
        package.write("\nprint('the other package', file=__import__('sys').stderr)\n")
    node = tmp_path / ".venv/bin/plasmid"
    node.parent.mkdir(parents=True)
    node.write_text(f"#!{sys.executable}\nraise SystemExit('the other node')\n")
    node.chmod(0o700)
    said = refusal(f"{SMALL_JOB} --build {tmp_path}")
    assert "the other package" in said and "the other node" in said


@needs_root
@pytest.mark.parametrize("labels", ["", "--labels"])
def test_nodes_are_told_their_rack_only_if_labels_are_asked_for(tmp_path, monkeypatch, labels):
    node = tmp_path / "node"
    catalog = f'[ "$1" = catalog ] && exec {plasmid.machine.native_binary()} "$@"'
    node.write_text(f'#!/bin/sh\n{catalog}\necho "$@"\nexit 1\n')
    node.chmod(0o700)
    monkeypatch.setenv("PLASMID_BINARY", str(node))
    said = refusal(f"{SMALL_JOB} --rate 50Mbit --racks 2 {labels}")
    assert "--listen" in said and ("--rack=rack0" in said) == bool(labels)


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("job --labels", "need --racks"),
        ("job --racks 3", "capped links"),
        ("job --rate 1Gbit --fault cut-rack", "needs --racks"),
        ("job --rate 1Gbit --fault cut-relay --mode warm", "cold runs"),
        ("gather --rate none --faults cut-holder", "capped links"),
        ("job --build /nowhere", "not a built checkout"),
    ],
)
def test_options_that_do_not_go_together_are_refused(arguments, complaint):
    assert complaint in refusal(arguments)
