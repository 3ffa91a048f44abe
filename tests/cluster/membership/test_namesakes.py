"""The catalog gives a name to one node at a time. See journal/members-in-the-catalog.md."""

import contextlib
import shutil
import signal
import time

import pytest

import plasmid
from plasmid_bench.network import CATALOG
from support import demand_all_room, wait_until

SHARED = "10.0.2.15"
NAME = f"{SHARED}:7000"
# These run beside the catalog, so no fault of the two machines touches them.
READER, SPARE = "10.99.255.254:8000", "10.99.255.254:8001"
TIMEOUT = 2


def options(machines, name: str, *more: str) -> list[str]:
    return [f"--listen={name}", f"--timeout={TIMEOUT}s", machines.join, *more]


def start(machines, host: int, name: str, *more: str) -> plasmid.Store:
    return machines.start(host, *options(machines, name, *more))


def lead_name_to(machines, host: int) -> None:
    machines.ip(CATALOG, f"route replace {SHARED}/32 via 10.99.0.{host + 1}")


@pytest.fixture
def machines(machines):
    """Both machines have NAME, as behind NAT. For the catalog and the reader it is the first."""
    for host in range(2):
        machines.ip(host, f"address add {SHARED}/32 dev lo")
    lead_name_to(machines, 0)
    return machines


def put_all_kinds(rightful, other) -> list[plasmid.Ref]:
    wait_until(lambda: other.node in rightful.nodes() and NAME in other.nodes(), "it has joined")
    job = rightful.job("run", copies=1)
    return [
        *rightful.scatter([b"GATTACA"] * 2, [NAME, other.node], job=job),
        *rightful.scatter([b"GATTACA"] * 2, [NAME, other.node]),
        *other.scatter([b"GATTACA"], [NAME]),
        *other.scatter([b"GATTACA"], [NAME], job=job),
    ]


def assert_come_back(refs, *stores) -> None:
    def can_read(store) -> bool:
        try:
            return store.get_many(refs) == [b"GATTACA"] * len(refs)
        except plasmid.Error as error:
            print(error)
            return False

    for store in stores:
        wait_until(lambda store=store: can_read(store), "all objects can be read")


def assert_ends(process, log, why: str) -> None:
    wait_until(lambda: process.poll() is not None, "it has stopped")
    assert process.returncode == 1 and why in log.read_text()


def test_a_namesake_that_keeps_restarting_is_refused_and_fails_no_get(machines):
    reader, rightful = start(machines, CATALOG, READER), start(machines, 0, NAME)
    refs = put_all_kinds(rightful, reader)
    for _ in range(10):
        process, log = machines.launch(1, *options(machines, NAME))
        while process.poll() is None:
            assert reader.get(rightful.put(b"CATTAG")) == b"CATTAG"
        assert_ends(process, log, "--advertise of its own")
        assert "event=ready" not in log.read_text()
    assert reader.get_many(refs) == [b"GATTACA"] * len(refs)


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_namesake_gets_no_name_that_leads_to_a_paused_node(machines, is_cut):
    reader, rightful = start(machines, CATALOG, READER), start(machines, 0, NAME)
    refs, paused = put_all_kinds(rightful, reader), machines.process
    paused.send_signal(signal.SIGSTOP)
    process, log = machines.launch(1, *options(machines, NAME))
    wait_until(lambda: "event=name_shared" in log.read_text(), "it has been probed")
    machines.ip(1, f"link set eth0 {'down' if is_cut else 'up'}")
    time.sleep(3 * TIMEOUT)
    machines.ip(1, "link set eth0 up")
    paused.send_signal(signal.SIGCONT)
    assert_ends(process, log, "--advertise of its own")
    assert "event=joined" not in log.read_text()
    assert reader.get_many(refs) == rightful.get_many(refs) == [b"GATTACA"] * len(refs)


def test_a_namesake_that_was_used_before_it_reached_the_catalog_keeps_its_workers(machines):
    reader, rightful = start(machines, CATALOG, READER), start(machines, 0, NAME)
    refs = put_all_kinds(rightful, reader)
    machines.ip(1, "link set eth0 down")
    store, namesake, log = start(machines, 1, NAME), machines.process, machines.log
    own = store.put(b"CATTAG")
    for call in (store.get, store.free):
        with pytest.raises(plasmid.NodeUnreachable, match="--join"):
            call(refs[2])
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: "event=name_shared" in log.read_text(), "it has been refused")
    time.sleep(2 * TIMEOUT)
    assert store.get(own) == b"CATTAG"
    assert reader.get_many(refs) == [b"GATTACA"] * len(refs)
    with plasmid.connect(log.with_suffix(".sock")):  # One that has made nothing does not count.
        store.close()
        assert_ends(namesake, log, "--advertise of its own")


def displace(machines) -> plasmid.Store:
    """Cuts the first machine off, and moves its name to a new node on the second."""
    machines.ip(0, "link set eth0 down")
    lead_name_to(machines, 1)
    began = time.monotonic()
    store = start(machines, 1, NAME)
    assert time.monotonic() > began + TIMEOUT and "event=joined" in machines.log.read_text()
    return store


def heal(machines, but_for_the_catalog: bool = False) -> None:
    if but_for_the_catalog:
        port = machines.catalog.address.split(":")[1]
        machines.nft(0, "output", f"tcp dport {port} drop")
    machines.ip(0, "link set eth0 up")


@pytest.mark.parametrize("hears_catalog", [True, False])
def test_a_displaced_node_hands_back_its_copies_and_fails_no_get_of_its_successors(
    machines, hears_catalog
):
    reader, _ = start(machines, CATALOG, READER), start(machines, CATALOG, SPARE)
    with start(machines, 0, NAME) as task:
        displaced, log = machines.process, machines.log
        wait_until(lambda: NAME in reader.nodes(), "it has joined")
        values, job = [b"GATTACA"] * 20, reader.job("run", copies=1)
        refs = reader.scatter(values, [NAME] * 20) + reader.scatter(values, [NAME] * 20, job=job)
        refs += task.put_many(values, job=job)
    successor = displace(machines)
    heal(machines, but_for_the_catalog=not hears_catalog)

    def has_stopped_after_a_get() -> bool:
        assert reader.get(successor.put(b"CATTAG")) == b"CATTAG"
        return displaced.poll() is not None

    wait_until(has_stopped_after_a_get, "the displaced node has stopped")
    assert_ends(displaced, log, "event=name_taken")
    assert "event=drained" in log.read_text()
    assert_come_back(refs, reader, successor)
    assert NAME in reader.nodes()


def test_a_displaced_node_stays_until_the_workers_that_used_it_have_left(machines):
    reader, store = start(machines, CATALOG, READER), start(machines, 0, NAME)
    displaced, log = machines.process, machines.log
    own = store.put(b"CATTAG")
    [copy] = store.scatter([b"GATTACA"], [READER])
    displace(machines)
    heal(machines)
    wait_until(lambda: "event=name_taken" in log.read_text(), "it has noticed")
    time.sleep(2 * TIMEOUT)
    assert store.get(own) == b"CATTAG" and reader.contains(copy)
    with pytest.raises(plasmid.NodeUnreachable, match="drain"):
        store.put(b"CATTAG")
    store.close()
    assert_ends(displaced, log, "event=name_taken")
    wait_until(lambda: not reader.contains(copy), "its end is known")


@pytest.mark.parametrize("how", ["shared", "from another boot", "writable by others"])
def test_a_file_of_lives_that_cannot_be_trusted_proves_nothing(machines, how):
    reader, rightful = start(machines, CATALOG, READER), start(machines, 0, NAME)
    refs = put_all_kinds(rightful, reader)
    lives = machines.log.with_suffix(".sock.lives")
    next_lives = lives.with_name("3.sock.lives")
    if how == "shared":
        lives.rename(next_lives)  # With its lock.
    else:
        shutil.copy(lives, next_lives)
    if how == "from another boot":
        next_lives.write_bytes(bytes(8) + lives.read_bytes()[8:])
    if how == "writable by others":
        next_lives.chmod(0o666)
    assert "--advertise of its own" in machines.refusal(1, *options(machines, NAME))
    assert reader.get_many(refs) == rightful.get_many(refs) == [b"GATTACA"] * len(refs)


@pytest.mark.parametrize("ended_by", ["restart", "orphan time", "operator"])
def test_what_an_earlier_life_left_is_freed(machines, ended_by):
    orphan_time = [f"--orphan-time={2 * TIMEOUT}s"] * (ended_by == "orphan time")
    reader = start(machines, CATALOG, READER, *orphan_time)
    first = start(machines, 0, NAME, *orphan_time)
    [ref] = first.scatter([bytes(1 << 20)], [READER])
    first.scatter([bytes(1 << 20)], [READER], job=(job := first.job("run", copies=2)))
    machines.process.kill()
    machines.process.wait()
    begin = machines.restart if ended_by == "restart" else machines.start
    second = begin(0, *options(machines, NAME, *orphan_time))
    assert ("event=name_in_use" in machines.log.read_text()) == (ended_by != "restart")
    kept = second.put(b"CATTAG")
    if ended_by == "operator":
        time.sleep(2 * TIMEOUT)
        with pytest.raises(plasmid.OwnerDied):
            reader.get(ref)
        assert [job.label for job in reader.jobs()] == ["run"]
        reader.remove_node(second.node)
    if ended_by == "orphan time":
        reader.end_job(job)  # Only a worker's objects give way.
        demand_all_room(reader)
    else:
        wait_until(lambda: not reader.contains(ref), "the worker's own object has gone")
    if ended_by == "restart":
        assert len(reader.refs(job)) == 1
    with contextlib.suppress(plasmid.JobEnded):
        reader.end_job(job)
    wait_until(lambda: not reader.jobs() and not reader.stats()["store_used_bytes"], "all is freed")
    assert reader.get(kept) == b"CATTAG"


def test_a_node_that_nobody_can_dial_reads_on_if_no_other_has_its_name(machines):
    ref = start(machines, CATALOG, READER).put(b"GATTACA")
    hidden = start(machines, 1, NAME)
    wait_until(lambda: "event=name_unreached" in machines.log.read_text(), "it has noticed")
    assert hidden.get(ref) == b"GATTACA"


def test_a_signal_stops_a_node_that_waits_for_its_name(machines):
    start(machines, 0, NAME)
    machines.process.send_signal(signal.SIGSTOP)
    paused = machines.process
    process, log = machines.launch(1, *options(machines, NAME))
    wait_until(lambda: "event=name_in_use" in log.read_text(), "it waits")
    process.terminate()
    wait_until(lambda: process.poll() == 0, "it has stopped")
    paused.send_signal(signal.SIGCONT)
