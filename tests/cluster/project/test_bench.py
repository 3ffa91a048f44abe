"""The benchmarks run, measure what they say, and leave nothing behind. No test here is timed."""

import contextlib
import dataclasses
import os
import re
import signal
import socket
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from benchmarks import BENCH, SMALL_JOB, bench, needs_root, refusal
from plasmid.processes import Process
from plasmid_bench import machine
from plasmid_bench.job.workload import PROFILES, Workload
from plasmid_bench.network import Network
from plasmid_bench.noise import Noise
from support import PATIENCE_SECONDS

AGAINST_RAY = "--against ray --rate 50Mbit --mode cold"


def test_the_check_notices_one_wrong_bit_a_missing_byte_and_other_data():
    noise, size = Noise(), 1_000_003
    data = memoryview(bytearray(size))
    noise.fill(data, 64)
    assert noise.matches(data, 64, size)
    assert not noise.matches(data[:-1], 64, size)
    assert not noise.matches(data, 72, size)
    assert not Noise().matches(data, 64, size)
    data[-1] ^= 1
    assert not noise.matches(data, 64, size)


@pytest.mark.parametrize("warm", [False, True])
def test_the_wire_limit_is_the_busiest_link_over_its_rate(warm):
    profile = dataclasses.replace(PROFILES["rack"], arguments_per_task=50)
    workload = Workload(profile, seed=1, run=0, warm=warm)
    (job,) = workload.jobs
    load = Counter()
    if not warm:
        load.update({("in", task): job.index_bytes for task in profile.tasks})
        load["out", 0] = job.index_bytes
    for size, *path in zip(job.size, job.producer, job.holder, job.task, strict=True):
        for source, destination in (path[:2], path[1:]):
            if source != destination:
                load.update({("out", source): size, ("in", destination): size})
    assert workload.wire_limit() == pytest.approx(max(load.values()) * 8 / 10e9, rel=1e-9)


@pytest.mark.parametrize(("warm", "seconds"), [(False, 1.37), (True, 0.96)])
def test_the_wire_limit_counts_a_second_copy_less_the_reads_that_it_spares(warm, seconds):
    profile = dataclasses.replace(PROFILES["dense"], job_copies=2)
    assert Workload(profile, 0, 0, warm=warm).wire_limit() == pytest.approx(seconds, abs=0.015)


@pytest.mark.parametrize(
    ("options", "copies", "encrypts"), [("", 2, True), ("--no-job --no-encrypt", None, False)]
)
def test_the_job_is_encrypted_and_has_two_copies_unless_told_otherwise(options, copies, encrypts):
    results = bench(f"{SMALL_JOB} --runs 1 --mode cold {options}")
    assert results["profile"]["job_copies"] == copies
    assert ("--encrypt" in results["options"]["node_options"]) == encrypts


@pytest.mark.parametrize("against", ["", "--against ray"])
def test_calls_times_each_call_and_each_crowd(against):
    small = "--singles 20 --many 50 --calls 64 --threads 2 --workers 2 --runs 1"
    figures = bench(f"calls {small} {against}")["ray" if against else "plasmid"]
    assert min(figures["seconds"][call] for call in ("put", "remote get", "put_many")) > 0
    assert len(figures["calls_per_second"]) == 4


def test_every_call_is_timed_in_each_way():
    figures = bench("every-call --shapes 2x1MB --runs 1")
    assert set(figures["python"]) == set(figures["asyncio"]) > {"put", "a tenth, remote"}
    assert all(row["2x1MB"] > 0 for way in ("python", "command") for row in figures[way].values())


def test_node_measures_a_shared_read_a_seal_and_small_objects():
    small = "--size 20MB --readers 2 --workers 1 --kinds 1KB --runs 1"
    runs = bench(f"node --cases resident seal remote_get {small}")["runs"]
    names = ("get by 2, ms", "tight store: seal, ms", "remote_get, 1KB: thousands a second")
    assert min(runs[name][0] for name in names) > 0


def test_keys_times_single_calls_and_many():
    figures = bench("keys --keys 5000")
    assert figures["ms_of_a_lookup"] > 0 < figures["seconds_to_end_and_sweep"]


def test_catalog_counts_what_jobs_cost_it():
    figures = bench("catalog --nodes 4 --width 3 --rate 20 --duration 1s")
    assert figures["requests_for_a_job"] >= 5
    assert figures["rows_after"] <= figures["rows_before"] + 4 + 1


def test_repair_waits_until_every_object_has_two_sound_copies_again():
    figures = bench("repair --nodes 5 --rate none --size 6MB --reader")
    assert figures["lost_bytes"] > 6e6 and figures["senders"] > 2


def test_socket_queues_show_bytes_that_nobody_has_read():
    with (
        contextlib.closing(machine.SocketQueues(os.getpid())) as queues,
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
        server.accept()[0],
    ):
        before = queues.read()
        sender.sendall(bytes(30_000))
        assert queues.read() - before >= 30_000


@needs_root
def test_a_cut_drops_only_the_chosen_directions_until_it_is_healed():
    with Network([100e6] * 2) as network, contextlib.ExitStack() as stack:
        ends = []
        for host in range(2):
            with network.inside(host):
                ends.append(stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)))
            ends[host].bind((network.address(host), 9))

        def exchange(word: bytes) -> None:
            ends[0].sendto(word, ends[1].getsockname())
            ends[1].sendto(word, ends[0].getsockname())

        for word, directions in [
            (b"both", {}),
            (b"mute", {"receiving": False}),
            (b"deaf", {"sending": False}),
        ]:
            network.cut(0, **directions)
            exchange(word)
        network.heal(0)
        exchange(b"healed" * 1000)
        assert [ends[0].recv(6), ends[0].recv(6)] == [b"mute", b"healed"]
        assert [ends[1].recv(6), ends[1].recv(6)] == [b"deaf", b"healed"]
        assert min(network.traffic()[0]) > 6000


@pytest.mark.parametrize("gather", ["eager", "once"])
def test_the_job_runs_cold_and_warm_and_checks_every_byte(gather):
    results = bench(f"{SMALL_JOB} --runs 2 --batch 30 --gather {gather}")
    index_bytes = 5 * results["profile"]["index_bytes"]
    for cold, warm in zip(results["cold"]["runs"], results["warm"]["runs"], strict=True):
        assert cold["checked_bytes"] == warm["checked_bytes"] == cold["delivered_bytes"]
        assert warm["delivered_bytes"] == cold["delivered_bytes"] - index_bytes > 0
    assert results["cold"]["worst"]["seconds"] == max(r["seconds"] for r in results["cold"]["runs"])


def test_each_worker_of_a_node_runs_a_task_and_the_index_is_delivered_once():
    results = bench(f"{SMALL_JOB} --runs 1 --mode cold --workers 3")
    (run,) = results["cold"]["runs"]
    shared = 5 * 2 * results["profile"]["index_bytes"]
    assert run["checked_bytes"] == run["delivered_bytes"] + shared


@needs_root
def test_no_connection_beats_its_cap():
    size, rate = 2_000_000, 40e6
    with Network([1e9] * 2, connection_rate=rate) as network, contextlib.ExitStack() as stack:
        with network.inside(0):
            server = stack.enter_context(socket.create_server((network.address(0), 7400)))
        with network.inside(1):
            ends = [stack.enter_context(socket.create_connection(server.getsockname()))]
        ends.append(stack.enter_context(server.accept()[0]))
        for sender, receiver in (ends, ends[::-1]):
            with ThreadPoolExecutor(1) as pool, receiver.makefile("rb") as stream:
                start = time.monotonic()
                pool.submit(sender.sendall, bytes(size))
                assert len(stream.read(size)) == size
            assert time.monotonic() - start > 0.8 * size * 8 / rate  # A token bucket starts full.


@needs_root
@pytest.mark.parametrize("variation", ["", "--slow-links 0.2", "--stagger", "--jobs 2"])
def test_no_job_beats_the_wire_limit(variation):
    results = bench(f"{SMALL_JOB} --runs 1 --mode cold --rate 50Mbit {variation}")
    assert results["cold"]["median"]["over_wire_limit"] > 0.9  # A token bucket starts full.


@needs_root
def test_the_job_on_ray_checks_as_many_bytes():
    results = bench(f"{SMALL_JOB} {AGAINST_RAY} --runs 1")
    ours, theirs = results["cold"]["median"], results["ray"]["cold"]["median"]
    assert theirs["checked_bytes"] == ours["checked_bytes"] > 0
    assert theirs["over_wire_limit"] > 0.9  # Its bytes crossed the capped links too.


@needs_root
@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_job_on_ray_that_is_ended_leaves_no_process(ending):
    command = [*BENCH, *f"{SMALL_JOB} {AGAINST_RAY} --runs 1000".split()]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as driver:
        children, _ = freeze_while_nodes_run(driver, "--temp-dir=")
        sessions = ",".join(str(child.pid) for child in children)
        pids = subprocess.check_output(["pgrep", "--session", sessions]).split()
        processes = [*children, *(Process.of(int(pid)) for pid in pids)]
        driver.send_signal(ending)
        driver.send_signal(signal.SIGCONT)
    assert all(process.has_ended(within=10) for process in processes)


def test_ray_is_refused_without_links_of_its_own():
    assert "--rate" in refusal(f"{SMALL_JOB} --against ray")


def test_a_job_that_is_too_large_is_refused_with_a_scale_that_fits():
    assert re.search(
        r"too small.*--scale \d", refusal("job --profile swarm --nodes 7 --scale 9000")
    )


def test_a_bad_node_option_is_named():
    assert "--no-such-option" in refusal(f"{SMALL_JOB} --no-such-option")


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_a_benchmark_that_is_ended_leaves_nothing(ending):
    command = [*BENCH, *SMALL_JOB.split(), "--runs", "1000"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as driver:
        children, directory = freeze_while_nodes_run(driver, "--socket\0")
        driver.send_signal(ending)
        driver.send_signal(signal.SIGCONT)
        assert driver.wait() != 0
    assert all(child.has_ended(within=60) for child in children)
    assert not directory.exists()


def freeze_while_nodes_run(driver: subprocess.Popen, option: str) -> tuple[list[Process], Path]:
    """Returns the frozen driver's children, and the directory that this option of a node is in."""
    for line in driver.stderr:
        if "the clock runs" in line:
            driver.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, driver.pid, os.WSTOPPED)
            pids = subprocess.check_output(
                ["pgrep", "--parent", str(driver.pid)], text=True
            ).split()
            commands = "".join(Path(f"/proc/{pid}/cmdline").read_text() for pid in pids)
            if found := re.search(option + r"([^\0]+)", commands):
                return [Process.of(int(pid)) for pid in pids], Path(found[1]).parent
            driver.send_signal(signal.SIGCONT)
    raise AssertionError("the benchmark ended by itself")


def test_incast_moves_everything_in_both_directions_within_the_budget():
    cases = bench("incast --others 8 --size 2MB --inflight 16MiB")["cases"]
    assert [case["case"] for case in cases] == ["push-in", "pull-in", "push-out", "pull-out"]
    assert all(case["peak_bytes"] < case["budget_bytes"] for case in cases)


def test_a_longer_queue_costs_no_more_instructions_for_each_chunk():
    # Each destination is offered 64 before the count begins, so a much shorter queue does less.
    assert bench("queue --cases work --short 1000 --long 20000")["work"]["ratio"] < 1.2


@needs_root
def test_receivers_see_pushes_in_order():
    results = bench("queue --cases order --rate 200Mbit --seconds 1")
    assert results["order"]["looks"] > 0
    assert results["order"]["out_of_order"] == 0


@needs_root
def test_backlogged_destinations_get_equal_bytes_whatever_the_size_of_their_objects():
    # Taking turns by objects, or by the blocks of each, would make them differ many times over.
    assert bench("queue --cases fair --rate 200Mbit --seconds 3")["fair"]["spread"] < 0.15


@needs_root
def test_pushes_to_healthy_nodes_do_not_wait_for_the_verdict_on_a_frozen_one():
    frozen = bench("queue --cases frozen --rate 200Mbit --seconds 1 --timeout 1h")["frozen"]
    assert frozen["beside_frozen_seconds"] < PATIENCE_SECONDS


@needs_root
def test_a_dataset_is_read_once_and_then_kept():
    figures = bench("datasets --nodes 5 --size 4MB --files 4")
    assert (figures["master_copy_reads"], figures["warm_moved_bytes"]) == (1, 0)


@needs_root
def test_a_broadcast_outlives_its_relays_but_not_half_a_source():
    options = "--receivers 8 --workers 2 --size 16MB --at 0.3 --timeout 5s"
    clean, relays, source = bench(f"broadcast {options} --faults kill-relays kill-source")["cases"]
    assert clean["outcomes"] == {"ok": 16}
    assert clean["most_received_bytes"] < 1.5 * 16e6
    first, *_, last = clean["timeline"]
    assert first["most_received_bytes"] < 16e6 < last["least_received_bytes"]
    assert relays["outcomes"] == {"ok": 14}
    assert source["outcomes"] == {"ObjectLost": 16}


def test_an_object_costs_at_most_256_bytes_of_bookkeeping():
    results = bench("objects --nodes 3 --scale 0.02")
    assert results["scatter"]["objects"] == 40_000
    assert 64 < results["tables"]["bytes_an_object"] <= 256


def test_memory_runs_every_case():
    results = bench("memory --store 16MiB")
    assert results["fragments"]["mixed_all_moved_mib"] > 0
    assert results["jobs"]["store_bytes_after_job_20"] == 0
    assert results["repair"]["reads_all_right"] > 0


def test_links_are_compared_with_iperf_and_a_far_peer_is_late():
    cases = bench("links --runs 1 --peers 2 --size 3MB --delay 100ms --cases fan-out uneven-in far")
    [fan_out], [uneven], [far] = cases["cases"].values()
    assert fan_out["iperf_gbit_s"] > 0 and uneven["gbit_s"] > 0
    assert 3e6 * 8e-9 / far["gbit_s"] > 0.2


def test_dask_runs_its_programs_with_and_without_the_store():
    options = "--rate none --receivers 1 --size 4MB --tasks 32 --runs 1 --workers 2 --share 2MB"
    seconds = bench(f"dask {options} --cases broadcast tiny exchange")["seconds"]
    assert {"x + x.T", "rows to columns"} < set(seconds)
    assert set(seconds["broadcast"]) == set(seconds["32 tiny tasks"]) == {"plain", "plasmid"}


def test_a_takeover_counts_and_checks_every_object():
    figures = bench("heirs --nodes 4 --objects 40000 --runs 1")["median"]
    assert figures["objects"] == 40_000
    assert figures["census_seconds"] > 0


def test_a_producer_is_measured_with_each_kind_of_copy():
    figures = bench("producer --nodes 3 --calls 2 --singles 20 --runs 1")["median"]
    assert len(figures) == 4
    assert all(
        of_kind["single put"] > 0 < of_kind["under its lock"] for of_kind in figures.values()
    )


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_job_that_spills_is_timed_beside_the_disk_and_another_job(nodes):
    rows = bench(f"spill --nodes {nodes} --store 32MiB --gather 20")["rows"]
    assert [row["step"] for row in rows] == ["write", "read"]
    assert all(row["MB/s"] > 0 and row["worst"] >= row["p99"] > 0 for row in rows)


def test_overlapping_jobs_are_counted_for_each_share_and_number_of_copies():
    rows = bench("overlap --store 16MiB --jobs 2 --shares 0.1 --gather 5 --seconds 0.5")["rows"]
    assert [(row["copies"], row["StoreFull"]) for row in rows] == [(1, 0), (2, 0)]
    assert all(row["finished"] >= 2 and row["MB/s read"] > 0 for row in rows)
