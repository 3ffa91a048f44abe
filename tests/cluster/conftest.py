"""Fixtures for the tests on real processes.

$PLASMID_BINARY and $PLASMID_CLIENT_STRESS choose other builds, as `make test-sanitized` does.
$PLASMID_TEST_ENCRYPT=1 gives --encrypt to the clusters of all tests.
"""

import contextlib
import gc
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import plasmid
from faults import DROPS, TIMEOUT, NamespacedTestbed, RelayedTestbed
from machines import Machines
from plasmid import launch
from support import PROGRAM, run

# A shell starts background jobs with Ctrl-C ignored, and what the tests start would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_finish():
    """Or a full garbage collection would stop the relays and the timed calls for over 0.1 s."""
    gc.collect()
    gc.freeze()


@contextlib.contextmanager
def checked_cluster(nodes: int, **options):
    """A cluster that fails the test if a node crashes, or a sanitizer ends one."""
    with plasmid.LocalCluster(nodes, **options) as cluster:
        yield cluster
        for node in cluster.nodes:
            node.thaw()  # First: it would cancel the stop that a leak check at exit waits for.
            node.process.send_signal(signal.SIGINT)
        for node in cluster.nodes:
            assert node.process.wait() in (0, -signal.SIGKILL), node.log.read_text()
        launch.stop([catalog := cluster.catalog])
        assert catalog.process.wait() in (0, -signal.SIGKILL), catalog.log.read_text()


@pytest.fixture(autouse=True)
def no_sanitizer_reports(monkeypatch):
    """Fails the test for a report from any process, even one that it then killed or restarted."""
    with tempfile.TemporaryDirectory(prefix="plasmid-reports-", dir="/tmp") as reports:
        os.chmod(reports, 0o777)  # Some tests run nodes as other users.
        for variable in ("ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"):
            monkeypatch.setenv(variable, f"log_path={reports}/report")
        yield
        if said := "".join(report.read_text() for report in Path(reports).iterdir()):
            pytest.fail(said, pytrace=False)


@pytest.fixture
def encrypt():
    """Whether clusters get --encrypt. A test chooses with support.plain_and_encrypted."""
    # The variable encrypts in every test (the gain was not measured). Unset by default, as
    # --encrypt is off on loopback. Set it after a change to links. See journal/encryption.md.
    return os.environ.get("PLASMID_TEST_ENCRYPT") == "1"


@pytest.fixture
def start_cluster(encrypt):
    """Takes the arguments of LocalCluster. Stores are small, so that a cluster starts quickly."""
    with contextlib.ExitStack() as clusters:

        def start(nodes: int = 3, store: object = "64MiB", **options) -> plasmid.LocalCluster:
            options = {"encrypt": encrypt, **options}
            return clusters.enter_context(checked_cluster(nodes, store=store, **options))

        yield start


@pytest.fixture
def start_testbed(start_cluster):
    """A cluster that can suffer `fault`, with a short --timeout. See faults.py."""
    with contextlib.ExitStack() as cleanup:

        def start(nodes: int, fault: str = "cut", timeout: object = TIMEOUT, **options):
            kind = NamespacedTestbed if fault in DROPS else RelayedTestbed
            return kind(start_cluster(nodes, timeout=timeout, **options), cleanup)

        yield start


@pytest.fixture
def machines(scratch):
    """Two machines on a network of their own, with no nodes yet."""
    with contextlib.ExitStack() as cleanup:
        yield Machines(2, scratch, cleanup)


@pytest.fixture
def cluster(start_cluster):
    """Three nodes that take nobody for dead while a test runs, even a node that it freezes."""
    return start_cluster(3, timeout="10m")


@pytest.fixture
def here(cluster):
    """A worker on node 0."""
    return cluster.connect(0)


@pytest.fixture
def there(cluster):
    """A worker on node 1."""
    return cluster.connect(1)


@pytest.fixture
def closes_connections(monkeypatch):
    """Those of fsspec, which keeps its filesystems for good."""
    connect = plasmid.connect
    with contextlib.ExitStack() as stores:
        monkeypatch.setattr(plasmid, "connect", lambda path: stores.enter_context(connect(path)))
        yield


@pytest.fixture
def fs(closes_connections, cluster, here, monkeypatch):
    """fsspec's plasmid://, on a node that has none of the objects of the job "cohort"."""
    import fsspec

    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[1].socket)
    here.job("cohort", copies=1)
    return fsspec.filesystem("plasmid")


@pytest.fixture
def start_worker():
    """Runs a script in a Python process of its own, with pipes for its three streams."""
    with contextlib.ExitStack() as workers:

        def start(script: str, *arguments: object) -> subprocess.Popen:
            source = "import os, sys, plasmid\n" + textwrap.dedent(script)
            pipe = subprocess.PIPE
            worker = subprocess.Popen(
                [sys.executable, "-u", "-c", source, *map(str, arguments)],
                stdin=pipe,
                stdout=pipe,
                stderr=pipe,
                text=True,
            )
            workers.enter_context(worker)
            workers.callback(worker.kill)
            return worker

        yield start


@pytest.fixture
def start_owner(start_worker):
    """An owner in a process of its own, which places a random object of each size on `home`.

    Gives the process, the refs and the bytes. It then runs each line that is written to it.
    """
    script = """
        import random
        store = plasmid.connect(sys.argv[1])
        buffers = [random.Random(size).randbytes(size) for size in map(int, sys.argv[3:])]
        print(*store.scatter(buffers, [sys.argv[2]] * len(buffers)))
        for line in sys.stdin:
            exec(line)
    """

    def start(node, home, *sizes: int) -> tuple[subprocess.Popen, list[plasmid.Ref], list[bytes]]:
        owner = start_worker(script, node.socket, home.name, *sizes)
        refs = list(map(plasmid.Ref.parse, owner.stdout.readline().split()))
        assert refs, owner.stderr.read()
        return owner, refs, [random.Random(size).randbytes(size) for size in sizes]

    return start


@pytest.fixture
def background():
    """Runs a call on another thread and gives its future. One that hangs ends with its cluster."""
    pool = ThreadPoolExecutor(32)
    yield pool.submit
    pool.shutdown(wait=False)


@pytest.fixture(scope="session")
def disk():
    """A master copy in tmpfs would be handed over, and not loaded."""
    return "/var/tmp" if run("stat", "-fc%T", "/tmp").stdout == "tmpfs\n" else "/tmp"


@pytest.fixture
def scratch(disk):
    """A directory whose path, unlike tmp_path's, is sure to be short enough for a socket."""
    path = Path(tempfile.mkdtemp(prefix="plasmid-test-", dir=disk))
    yield path
    shutil.rmtree(path)


@pytest.fixture
def command(scratch, monkeypatch):
    """Runs `plasmid ARGUMENTS`, with a state directory of the test's own."""
    monkeypatch.setenv("PLASMID_STATE_DIR", str(scratch / "state"))
    monkeypatch.delenv("PLASMID_SOCKET", raising=False)
    yield lambda *arguments: run(PROGRAM, *arguments)
    run(PROGRAM, "down")


@pytest.fixture
def user_namespaces():
    stranger = {"user": 60002, "cwd": "/"}
    if os.geteuid() != 0 or run("unshare", "--map-root-user", "true", **stranger).returncode != 0:
        pytest.skip("users cannot make user namespaces")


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
        (group / limit).write_text(str(128 << 20))
        yield group
    finally:
        group.rmdir()
