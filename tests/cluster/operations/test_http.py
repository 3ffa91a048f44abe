"""--http, with the real Prometheus, and with clients that mean harm."""

import contextlib
import json
import os
import re
import socket
import threading
import urllib.parse

import pytest

import plasmid
from plasmid import launch
from relay import split_name
from support import (
    IS_SANITIZED,
    KIB,
    MIB,
    ROOT,
    descriptors,
    frozen,
    measures_memory,
    process_status,
    run,
    run_small_job,
    wait_until,
)
from watching import get, get_json, http_address, request, running

PATHS = ["/", "/page.js", "/metrics", "/health", "/status", "/cluster"]
MOST_CONNECTIONS = 64


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, timeout="10m", full_timeout=0.2, http="127.0.0.1:0")


@pytest.fixture
def address(cluster):
    return http_address(cluster.nodes[0])


def metrics(address: str) -> dict[str, float]:
    lines = (line for line in get(address, "/metrics").splitlines() if line[0] != "#")
    return {name: float(value) for name, value in map(str.split, lines)}


def test_promtool_passes_the_metrics_and_the_alert_rules(address):
    checked = run("promtool", "check", "metrics", input=get(address, "/metrics"))
    assert (checked.returncode, checked.stdout + checked.stderr) == (0, "")
    for arguments in ["check rules alerts.yml", "test rules alerts_test.yml"]:
        tested = run("promtool", *arguments.split(), cwd=ROOT / "deploy")
        assert tested.returncode == 0, tested.stdout + tested.stderr


@pytest.mark.parametrize("file", ["alerts.yml", "dashboard.json"])
def test_the_alert_rules_name_only_metrics_that_exist(address, file):
    named = set(re.findall(r"plasmid_\w+", (ROOT / "deploy" / file).read_text()))
    assert named and named <= {name.partition("{")[0] for name in metrics(address)}


def test_prometheus_scrapes_a_node_and_raises_an_alert(address, here, there, tmp_path):
    here.get(there.put(bytes(MIB)))
    job = {"job_name": "plasmid", "static_configs": [{"targets": [address]}]}
    settings = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
        "rule_files": [str(ROOT / "deploy/alerts.yml")],
        "scrape_configs": [job],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(settings))

    def query(expression: str) -> list[dict]:
        with contextlib.suppress(ConnectionError):
            status, text = request(server, "/api/v1/query?query=" + urllib.parse.quote(expression))
            return json.loads(text)["data"]["result"] if status == 200 else []

    with contextlib.ExitStack() as stack:
        [server] = launch.claim_names(1, stack)
        flags = [f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}"]
        flags += [f"--web.listen-address={server}", "--log.level=warn"]
        stack.enter_context(running("prometheus", *flags))
        [series] = wait_until(lambda: query("plasmid_received_bytes_total"), "it has scraped")
        assert int(series["value"][1]) == here.stats()["received_bytes"] >= MIB
        assert not query("ALERTS")

        here.put(bytes(40 * MIB))
        with pytest.raises(plasmid.StoreFull):
            here.put(bytes(40 * MIB))
        [alert] = wait_until(lambda: query("ALERTS"), "an alert is raised")
        assert alert["metric"]["alertname"] == "PlasmidCallsRefusedRoom"


def test_health_follows_a_drain(address, here):
    assert get_json(address, "/health") == {"status": "ok"}
    here.drain()
    wait_until(lambda: get_json(address, "/health") == {"status": "draining"}, "it says so")


def test_failures_are_counted(address, here, there):
    there.free([ref := there.put(b"gone")])
    with pytest.raises(plasmid.ObjectFreed):
        here.get(ref)
    wait_until(lambda: metrics(address)["plasmid_failed_reads_total"] == 1, "it is counted")


def test_nothing_that_is_served_gives_an_object_away(cluster, address, here, there, background):
    secret = b"a patient's genome"
    held, awaited = here.put(secret), there.put(secret)
    cluster.nodes[1].freeze()
    background(here.get, awaited)
    wait_until(lambda: get_json(address, "/status")["waits"], "the get waits")
    served = "".join(get(address, path) for path in [*PATHS, f"/cluster/{here.node}"])
    assert "genome" not in served and "plasmid:" not in served
    for ref in (held, awaited):
        owner = int.from_bytes(bytes(ref)[:8], "little")
        assert f"{owner:016x}" in repr(ref)
        assert f"{owner:x}"[:8] not in served and str(owner)[:10] not in served
    assert request(address, f"/{held}")[0] == request(address, "/cluster/stranger:1")[0] == 404


def test_only_the_count_and_size_of_datasets_are_served(address, here, scratch):
    (path := scratch / "patient-smith.bam").write_bytes(bytes(50_000))
    name = plasmid.datasets.put(here, path, label="patient-jones", copies=1)
    with plasmid.datasets.open(here, path):
        wait_until(lambda: get_json(address, "/cluster")["stats"]["datasets"] == 2, "it has both")
        served = "".join(get(address, path) for path in [*PATHS, f"/cluster/{here.node}"])
    assert get_json(address, "/cluster")["stats"]["dataset_bytes"] > 100_000
    assert "patient" not in served and name.removeprefix("dataset-") not in served


@pytest.mark.parametrize(
    "said, status",
    [
        (b"HEAD /metrics HTTP/1.0\r\n\r\n", b"200"),
        (b"GET /../../etc/passwd HTTP/1.1\r\n\r\n", b"404"),
        (b"POST /status HTTP/1.1\r\n\r\n", b"405"),
        (b"\x16\x03\x01\r\n\r\n", b"400"),
    ],
)
def test_odd_requests_get_a_plain_answer(address, said, status):
    with socket.create_connection(split_name(address)) as connection:
        connection.sendall(said)
        answer = connection.makefile("rb").read()
    assert answer.split()[1] == status
    assert answer.endswith(b"\r\n\r\n") == said.startswith(b"HEAD")


@pytest.mark.parametrize(
    "host, status",
    [
        ("rebound.example:7001", b"403"),
        ("127.0.0.1.rebound.example", b"403"),
        ("localhost:8080", b"200"),
        ("n001", b"200"),
        ("10.0.0.7:7001", b"200"),
        ("[::ffff:127.0.0.1]:7001", b"200"),
    ],
)
def test_a_web_site_cannot_rebind_its_name_to_a_port_on_loopback(address, host, status):
    with socket.create_connection(split_name(address)) as connection:
        connection.sendall(f"GET /status HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
        assert connection.makefile("rb").read().split()[1] == status


def test_clients_that_wait_for_a_survey_leave_workers_their_places(cluster, address, here):
    with frozen(cluster.nodes[1]):  # So that a survey takes long.
        for _ in range(1500):
            with socket.create_connection(split_name(address)) as connection:
                connection.sendall(b"GET /cluster HTTP/1.1\r\n\r\n")
                request(address, "/page.css", "HEAD")  # By its answer, the other has been read.
        assert here.overview()["states"]["down"] == 1


def flood(address: str, done: threading.Event) -> None:
    """Hangs up early, never reads, never ends its request, or sends noise."""
    sayings = [f"GET {path} HTTP/1.1\r\n\r\n".encode() for path in PATHS]
    sayings += [b"", b"GET /met", b"GET / HTTP/1.1\r\n" + b"a: b\r\n" * 20_000, os.urandom(KIB)]
    while not done.is_set():
        with contextlib.ExitStack() as crowd:
            for said in sayings * 10:
                with contextlib.suppress(OSError):
                    client = crowd.enter_context(socket.create_connection(split_name(address), 1))
                    client.send(said)


def test_a_flood_of_clients_neither_stalls_nor_exhausts_the_node(cluster, address, background):
    pid, stores = cluster.nodes[0].pid, [cluster.connect(index) for index in range(3)]
    run_small_job(stores)
    get(address, "/cluster")
    usual, memory = len(descriptors(pid)), process_status(pid, "RssAnon")
    done = threading.Event()
    floods = [background(flood, address, done) for _ in range(4)]
    try:
        wait_until(lambda: len(descriptors(pid)) > usual + MOST_CONNECTIONS / 2, "it is flooded")
        for _ in range(20):
            run_small_job(stores)
            # Descriptors that come and go while they are listed may be counted twice.
            assert len(descriptors(pid)) < usual + 2 * MOST_CONNECTIONS
    finally:
        done.set()
    for each in floods:
        each.result()
    if not IS_SANITIZED:  # A sanitizer has memory of its own.
        assert process_status(pid, "RssAnon") < memory + 8 * KIB
    assert get_json(address, "/health") == {"status": "ok"}


def test_idle_clients_cannot_keep_others_out(address):
    with contextlib.ExitStack() as crowd:
        for _ in range(4 * MOST_CONNECTIONS):
            last = crowd.enter_context(socket.create_connection(split_name(address)))
        assert get_json(address, "/health") == {"status": "ok"}
        last.sendall(b"GET /health HTTP/1.1\r\n\r\n")
        assert b"200" in last.recv(KIB), "so the answer did not wait for the crowd to time out"


@measures_memory
def test_a_node_that_is_only_surveyed_keeps_to_one_thread(cluster, address):
    cluster.nodes[1].command.append("--keep-oom-scores")  # Under a memory limit, that takes one.
    cluster.nodes[1].restart()
    assert get_json(address, "/cluster")["states"]["down"] == 0
    assert process_status(cluster.nodes[1].pid, "Threads") == 1


def test_a_port_that_is_taken_is_named(start_cluster, address):
    with pytest.raises(plasmid.ClusterError, match=r"already in use.*--http"):
        start_cluster(1, http=address)
