"""Only proof ends a life, and only a newcomer stops for its name. See journal/lives.md."""

import os
import shutil
import signal
import time

import pytest

import plasmid
from support import build_preload, demand_all_room, wait_until

SHARED = "10.0.2.15"
NAME = f"{SHARED}:7000"
SEED = "10.99.0.1:7000"
ONLY_OBSERVER = "10.99.0.2:11002"  # It stands before NAME on every ring.
HIDDEN_NEIGHBOUR = "10.0.2.16:7000"
TIMEOUT = 2


def start(machines, host: int, name: str, *options: str) -> plasmid.Store:
    join = [f"--join={SEED}"] * (name != SEED)
    return machines.start(host, f"--listen={name}", f"--timeout={TIMEOUT}s", *join, *options)


@pytest.fixture
def machines(machines):
    """NAME leads to the first machine, until hide_name() gives it to the second too."""
    machines.ip(0, f"address add {SHARED}/32 dev eth0")
    machines.ip(1, f"route add {SHARED}/32 dev eth0")
    return machines


def hide_name(machines) -> None:
    machines.ip(1, f"address add {SHARED}/32 dev lo", "address add 10.0.2.16/32 dev lo")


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


def assert_gives_way(process) -> None:
    wait_until(lambda: process.poll() is not None, "the newcomer has stopped")
    assert process.returncode == 1


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("had_reached_it", [False, True])
def test_a_namesake_that_the_only_observer_reaches_ends_nothing(
    machines, is_paused, had_reached_it
):
    seed = start(machines, 0, SEED)
    rightful, process = start(machines, 0, NAME), machines.process
    refs = put_all_kinds(rightful, seed)
    if had_reached_it:
        refs += put_all_kinds(rightful, neighbour := start(machines, 1, ONLY_OBSERVER))
    if is_paused:
        process.send_signal(signal.SIGSTOP)
        wait_until(lambda: NAME not in seed.nodes(), "it is down")
    hide_name(machines)
    if not had_reached_it:
        neighbour = start(machines, 1, ONLY_OBSERVER)
    start(machines, 1, NAME)
    if is_paused:
        time.sleep(5 * TIMEOUT)
        process.send_signal(signal.SIGCONT)
    assert_gives_way(machines.process)
    machines.ip(1, f"address delete {SHARED}/32 dev lo")
    assert_come_back(refs, seed, rightful, neighbour)


def test_nor_does_one_whose_seed_is_away(machines):
    seed, first_seed = start(machines, 0, SEED), machines.process
    rightful, process = start(machines, 0, NAME), machines.process
    wait_until(lambda: len(rightful.nodes()) == 2, "it has joined")
    refs = rightful.scatter([b"GATTACA"], [NAME], job=rightful.job("run", copies=2))
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: NAME not in seed.nodes(), "it is down")
    hide_name(machines)
    start(machines, 1, HIDDEN_NEIGHBOUR)
    hidden, namesake = start(machines, 1, NAME), machines.process
    wait_until(lambda: HIDDEN_NEIGHBOUR in hidden.nodes(all=True), "it has joined")
    time.sleep(TIMEOUT / 2)  # The seed must have heard the pair, to tell them that it leaves.
    first_seed.send_signal(signal.SIGINT)
    first_seed.wait()
    time.sleep(5 * TIMEOUT)
    seed = start(machines, 0, SEED)
    time.sleep(1.5 * TIMEOUT)  # What the hidden pair has concluded has spread by then.
    process.send_signal(signal.SIGCONT)
    assert_gives_way(namesake)
    assert_come_back(refs, seed, rightful)


def test_a_node_with_objects_stays_when_an_older_namesake_comes_out_of_a_cut(machines):
    hide_name(machines)
    machines.ip(1, "link set eth0 down")
    start(machines, 1, ONLY_OBSERVER)
    start(machines, 1, NAME, f"--join={ONLY_OBSERVER}")
    namesake = machines.process
    seed, rightful = start(machines, 0, SEED), start(machines, 0, NAME)
    refs = put_all_kinds(rightful, seed)
    time.sleep(4 * TIMEOUT)  # It is no longer new.
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: "event=name_shared" in machines.log.read_text(), "it has noticed")
    namesake.send_signal(signal.SIGINT)
    assert_come_back(refs, seed, rightful)


def test_a_node_that_has_not_joined_does_not_take_a_job_for_ended(machines):
    job = start(machines, 0, SEED).job("run", copies=1)
    machines.ip(1, "link set eth0 down")
    store = start(machines, 1, ONLY_OBSERVER)
    with pytest.raises(plasmid.NodeUnreachable, match="--join"):
        store.put(b"GATTACA", job=job)
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: SEED in store.nodes(), "it has joined")
    assert store.get(store.put(b"GATTACA", job=job)) == b"GATTACA"


def test_a_life_that_left_during_a_cut_is_buried_by_the_next(machines):
    seed, first = start(machines, 0, SEED), start(machines, 1, ONLY_OBSERVER)
    [ref] = first.scatter([b"GATTACA"], [SEED])
    assert seed.contains(ref)
    machines.ip(1, "link set eth0 down")
    wait_until(lambda: SEED not in first.nodes(), "it is cut off")
    machines.process.send_signal(signal.SIGINT)
    machines.process.wait()
    machines.restart(1, f"--listen={ONLY_OBSERVER}", f"--timeout={TIMEOUT}s", f"--join={SEED}")
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: not seed.contains(ref), "the earlier life is buried")


def lives_of_last(machines):
    return machines.log.with_suffix(".sock.lives")


@pytest.mark.parametrize("how", ["shared", "from another boot", "writable by others"])
def test_a_file_of_lives_that_cannot_be_trusted_proves_nothing(machines, how):
    seed, rightful = start(machines, 0, SEED), start(machines, 0, NAME)
    refs = put_all_kinds(rightful, seed)
    lives = lives_of_last(machines)
    next_lives = lives.with_name("3.sock.lives")
    if how == "shared":
        lives.rename(next_lives)  # With its lock.
    else:
        shutil.copy(lives, next_lives)
    if how == "from another boot":
        next_lives.write_bytes(bytes(8) + lives.read_bytes()[8:])
    if how == "writable by others":
        next_lives.chmod(0o666)
    hide_name(machines)
    start(machines, 1, NAME)
    assert_gives_way(machines.process)
    assert_come_back(refs, seed, rightful)


@pytest.mark.parametrize("ended_by", ["restart", "orphan time", "operator"])
def test_what_an_earlier_life_left_is_freed(machines, ended_by):
    orphan_time = [f"--orphan-time={2 * TIMEOUT}s"] * (ended_by == "orphan time")
    seed = start(machines, 0, SEED, *orphan_time)
    options = [f"--listen={ONLY_OBSERVER}", f"--timeout={TIMEOUT}s", f"--join={SEED}", *orphan_time]
    first = machines.start(1, *options)
    [ref] = first.scatter([bytes(1 << 20)], [SEED])
    first.scatter([bytes(1 << 20)], [SEED], job=(job := first.job("run", copies=2)))
    machines.process.kill()
    machines.process.wait()
    second = (machines.restart if ended_by == "restart" else machines.start)(1, *options)
    kept = second.put(b"CATTAG")
    if ended_by == "operator":
        time.sleep(2 * TIMEOUT)
        with pytest.raises(plasmid.OwnerDied):
            seed.get(ref)
        assert [job.label for job in seed.jobs()] == ["run"]
        seed.remove_node(second.node)
    if ended_by == "orphan time":
        demand_all_room(seed)
    else:
        wait_until(lambda: not seed.contains(ref), "the worker's own object has gone")
        assert len(seed.refs(job)) == 1
    seed.end_job(job)
    wait_until(lambda: not seed.jobs() and seed.stats()["store_used_bytes"] == 0, "all is freed")
    assert seed.get(kept) == b"CATTAG"


def test_a_new_rightful_node_keeps_its_objects_beside_an_older_hidden_namesake(machines):
    hide_name(machines)
    machines.ip(1, "link set eth0 down")
    start(machines, 1, ONLY_OBSERVER)
    start(machines, 1, NAME, f"--join={ONLY_OBSERVER}")
    namesake = machines.process
    seed, rightful = start(machines, 0, SEED), start(machines, 0, NAME)
    refs = put_all_kinds(rightful, seed)
    machines.ip(1, "link set eth0 up")
    time.sleep(5 * TIMEOUT)
    assert machines.process.poll() is None
    namesake.send_signal(signal.SIGINT)
    namesake.wait()
    assert_come_back(refs, seed)


@pytest.mark.parametrize("is_in_use", [False, True])
def test_a_namesake_hands_back_what_a_drain_gave_it_before_it_stops(machines, is_in_use):
    seed = start(machines, 0, SEED)
    rightful, paused = start(machines, 0, NAME), machines.process
    wait_until(lambda: NAME in seed.nodes(), "it has joined")
    hide_name(machines)
    neighbour, leaver = start(machines, 1, ONLY_OBSERVER), machines.process
    wait_until(lambda: ONLY_OBSERVER in seed.nodes(), "it has joined")
    values, homes = [b"GATTACA"] * 20, [ONLY_OBSERVER] * 20
    refs = seed.scatter(values, homes) + seed.scatter(values, homes, job=seed.job("run", copies=1))
    seed.drain(force=True)  # So only the namesake can take the copies.
    paused.send_signal(signal.SIGSTOP)
    wait_until(lambda: NAME not in seed.nodes(), "it is down")
    store, namesake, log = start(machines, 1, NAME), machines.process, machines.log
    if is_in_use:
        own = store.put(b"CATTAG")
    wait_until(lambda: NAME in neighbour.nodes(), "the namesake has joined")
    neighbour.drain()
    leaver.send_signal(signal.SIGINT)
    leaver.wait()
    assert all(store.contains(ref) for ref in refs)

    paused.send_signal(signal.SIGCONT)
    wait_until(lambda: "event=name_shared" in log.read_text(), "it has noticed")
    time.sleep(2 * TIMEOUT)
    assert namesake.poll() is None  # No node can take its copies yet.
    start(machines, 0, "10.99.0.1:7001")
    if is_in_use:
        assert store.get(own) == b"CATTAG"
        store.drain(force=True)
        namesake.send_signal(signal.SIGINT)
        namesake.wait()
    else:
        assert_gives_way(namesake)
    assert_come_back(refs, seed, rightful)


def test_a_hidden_namesake_stays_until_the_workers_that_used_it_have_left(machines):
    hide_name(machines)
    machines.ip(1, "link set eth0 down")
    store, namesake, log = start(machines, 1, NAME), machines.process, machines.log
    own = store.put(b"CATTAG")
    kept = [store.put(b"GATTACA", detached=True, copies=1)]
    seed, rightful = start(machines, 0, SEED), start(machines, 0, NAME)
    kept += put_all_kinds(rightful, seed)
    machines.ip(1, "link set eth0 up")
    wait_until(lambda: "event=name_shared" in log.read_text(), "it has noticed")
    time.sleep(3 * TIMEOUT)
    assert store.get(own) == b"CATTAG"
    with pytest.raises(plasmid.NodeUnreachable, match="drain"):
        store.put(b"CATTAG")
    with plasmid.connect(log.with_suffix(".sock")):  # One that has made nothing does not count.
        store.close()
        assert_gives_way(namesake)
    assert_come_back(kept, seed, rightful)


def test_news_of_a_node_that_could_take_its_copies_does_not_stop_a_namesake(
    machines, scratch, monkeypatch
):
    seed = start(machines, 0, SEED)
    start(machines, 0, NAME)
    paused = machines.process
    wait_until(lambda: NAME in seed.nodes(), "it has joined")
    hide_name(machines)
    spare = start(machines, 1, "10.99.0.2:7001")
    spare.drain()
    neighbour, leaver = start(machines, 1, ONLY_OBSERVER), machines.process
    wait_until(lambda: ONLY_OBSERVER in seed.nodes(), "it has joined")
    refs = seed.scatter([b"GATTACA"] * 20, [ONLY_OBSERVER] * 20, job=seed.job("run", copies=1))
    seed.drain(force=True)  # So only the namesake can take the copies.
    paused.send_signal(signal.SIGSTOP)
    wait_until(lambda: NAME not in seed.nodes(), "it is down")
    monkeypatch.setenv("LD_PRELOAD", str(build_preload("freeze_before_wait.cc", scratch)))
    monkeypatch.setenv("FREEZE_WHEN_EXISTS", str(trigger := scratch / "freeze"))
    start(machines, 1, NAME, "--threads=1")
    namesake = machines.process
    wait_until(lambda: NAME in neighbour.nodes(), "the namesake has joined")
    neighbour.drain()
    leaver.send_signal(signal.SIGINT)
    leaver.wait()
    paused.send_signal(signal.SIGCONT)
    wait_until(lambda: "event=name_shared" in machines.log.read_text(), "it has noticed")
    time.sleep(2 * TIMEOUT)

    trigger.touch()
    os.waitid(os.P_PID, namesake.pid, os.WSTOPPED | os.WNOWAIT)
    spare.resume()
    time.sleep(TIMEOUT / 4)
    namesake.send_signal(signal.SIGCONT)
    assert_gives_way(namesake)
    assert_come_back(refs, seed)


def test_a_departed_seeds_address_does_not_merge_two_clusters(machines):
    start(machines, 0, SEED).close()
    seed, old = machines.process, start(machines, 0, "10.99.0.1:7001")
    wait_until(lambda: SEED in old.nodes(), "it has joined")
    seed.terminate()
    seed.wait()
    names = ["10.99.0.2:7000", "10.99.0.2:7001", SEED]
    for host, name in zip([1, 1, 0], names, strict=True):
        new = machines.start(
            host, f"--listen={name}", f"--timeout={TIMEOUT}s", f"--join={names[0]}"
        )
    time.sleep(2 * TIMEOUT)
    assert old.node not in new.nodes()
