"""Saves, loads and uploads that overlap, while one stalls or is killed at each step in turn.

Whatever has reported success is whole, and stays so.
"""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys

import pytest

from buckets import serving_bucket
from plasmid import datasets
from support import KIB, build_preload, pattern, run, wait_until, write_tree

PIECES = [[(0, b"A"), (1, b"CC")], [(1, b"G" * 300)]]
URL = "s3://lab/night"


class Stepped:
    """A call in a process of its own, which takes a step only when it is told to."""

    def __init__(self, process: subprocess.Popen) -> None:
        self.process = process
        self._wait()

    def _wait(self) -> None:
        seen = os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        self.has_ended = seen.si_code != os.CLD_STOPPED

    def take(self, steps: int = 1) -> bool:
        """Whether there are more."""
        for _ in range(steps):
            if not self.has_ended:
                os.kill(self.process.pid, signal.SIGCONT)
                self._wait()
        return not self.has_ended

    def status(self) -> int:
        self.take(100_000)
        return self.process.wait()

    def finish(self) -> None:
        assert self.status() == 0, self.process.stderr.read()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return build_preload("stop_at_steps.cc", tmp_path_factory.mktemp("steps"))


@pytest.fixture
def cluster(start_cluster):
    """A put whose job ends between two of its steps learns so only after a tenth of the timeout."""
    return start_cluster(2, store="8MiB", timeout="1m")


@pytest.fixture
def bucket(cluster, scratch, user_namespaces):
    with serving_bucket(scratch, cluster.nodes[0].socket) as made:
        yield made


@pytest.fixture
def stepped(cluster, library, scratch):
    """Begins a line of Python, which has a `store`."""
    with contextlib.ExitStack() as processes:

        def start(call: str, bucket=None, **variables: str) -> Stepped:
            script = (
                "import os, plasmid, plasmid.__main__\nstore = plasmid.connect()\n"
                f"os.environ['STOP_AT_STEPS'] = '{scratch}/place'\n{call}\nos._exit(0)"
            )
            own = {"LD_PRELOAD": str(library), "PLASMID_SOCKET": cluster.nodes[1].socket}
            environment = (bucket.environment if bucket else os.environ) | own | variables
            words = [*(bucket.inside if bucket else []), sys.executable, "-c", script]
            process = subprocess.Popen(words, env=environment, stderr=subprocess.PIPE, text=True)
            processes.enter_context(process)
            processes.callback(process.kill)
            return Stepped(process)

        yield start


class Nights:
    """A job that has gained a key before each save begins."""

    def __init__(self, store, stepped, place, bucket=None) -> None:
        self.store, self.stepped, self.place, self.bucket = store, stepped, str(place), bucket
        self.job = store.job("cohort")
        self.count = self.confirmed = 0
        store.put(pattern(0, 600 * KIB), job=self.job, key="large")  # A pack of its own.

    def grow(self) -> int:
        self.count += 1
        self.store.put(b"%d" % self.count, job=self.job, key=str(self.count))
        return self.count

    def begin(self, part=(0, 1)) -> Stepped:
        return self.stepped(f"store.save(*store.jobs(), {self.place!r}, part={part})", self.bucket)

    def save(self) -> None:
        self.confirmed = self.grow()
        if self.bucket:
            done = self.bucket.plasmid("save", self.job.id, self.place)
            assert done.returncode == 0, done.stderr
        else:
            self.store.save(self.job, self.place)

    def check(self) -> None:
        if self.bucket:
            done = self.bucket.plasmid("load", self.place)
            assert done.returncode == 0, done.stderr
        else:
            self.store.load(self.place)
        (job,) = set(self.store.jobs()) - {self.job}
        assert len(self.store.keys(job)) - 1 >= self.confirmed
        self.store.end_job(job)


@pytest.mark.parametrize("others", [1, 2])
def test_a_save_that_is_overtaken_at_any_step_never_hides_the_later_one(
    here, stepped, scratch, others
):
    """A look after each of its further steps shows what a kill there would leave."""
    nights = Nights(here, stepped, scratch / "place")
    nights.save()
    for steps in itertools.count():
        slow = nights.begin()
        if not slow.take(steps):
            break
        nights.check()
        for _ in range(others):
            nights.save()
        while slow.take():
            nights.check()
        slow.finish()
        nights.check()
    assert steps > 15


def overlap_at_random(nights: Nights, rng: random.Random, turns: int) -> None:
    """A part that is killed is run again. The parts of one save may begin long after each other."""
    nights.save()
    running, waiting, left = [], [], {}
    while (turns := turns - 1) > 0 or running or waiting:
        if turns > 0 and len(left) < 3 and (not left or rng.random() < 0.2):
            night, count = nights.grow(), rng.choice([1, 2, 2])
            left[night] = count
            waiting += [(night, (number, count)) for number in range(count)]
        if waiting and (not running or rng.random() < 0.4):
            night, part = waiting.pop(rng.randrange(len(waiting)))
            running.append((night, part, nights.begin(part)))
        night, part, attempt = chosen = rng.choice(running)
        if attempt.take(rng.choice([1, 2, 4, 8, 16])) and (turns <= 0 or rng.random() > 0.1):
            continue
        running.remove(chosen)
        if not attempt.has_ended:
            attempt.kill()
            waiting.append((night, part))
        else:
            attempt.finish()
            left[night] -= 1
            if left[night] == 0:
                nights.confirmed = max(nights.confirmed, night)
                del left[night]
        nights.check()


@pytest.mark.parametrize("seed", range(int(os.environ.get("PLASMID_TEST_SEEDS", "4"))))
def test_saves_and_parts_that_overlap_and_die_leave_the_latest(here, stepped, scratch, seed):
    nights = Nights(here, stepped, scratch / "place")
    overlap_at_random(nights, random.Random(seed), 200)
    nights.save()
    nights.save()
    assert len(os.listdir(nights.place)) - len(list(scratch.glob("place/*.manifest.*"))) == 4


@pytest.mark.parametrize("seed", range(2))
def test_saves_to_a_bucket_that_overlap_and_die_leave_the_latest(here, stepped, bucket, seed):
    overlap_at_random(Nights(here, stepped, URL, bucket), random.Random(seed), 50)


def test_a_late_manifest_hides_no_save_where_nothing_may_be_deleted(here, stepped, bucket):
    nights = Nights(here, stepped, URL, bucket)
    bucket.fail("DELETE . denied 9999")
    slow = nights.begin()
    while not any(".spare" in it for it in bucket.requests()):
        assert slow.take()
    while sum("list-type" in it for it in bucket.requests()) < 3:
        assert slow.take()
    nights.save()
    bucket.fail("DELETE . denied 9999")
    while not any(it.startswith("PUT /lab/night/plasmid.manifest") for it in bucket.requests()):
        assert slow.take()
    slow.kill()
    nights.check()


def test_a_load_that_is_overtaken_by_a_save_at_any_step_gives_either(here, stepped, scratch):
    nights = Nights(here, stepped, scratch / "place")
    nights.save()
    for steps in itertools.count():
        before = nights.confirmed
        load = stepped(f"store.load({nights.place!r})")
        if not load.take(steps):
            break
        nights.save()
        load.finish()
        (loaded,) = set(here.jobs()) - {nights.job}
        assert loaded.label == "cohort" and len(here.keys(loaded)) - 1 in (before, before + 1)
        here.end_job(loaded)
    assert steps > 3


@pytest.fixture
def saved(here, scratch):
    """Each of two parts has some of the keys, or some of the shuffle."""
    data = {"a": pattern(1, 600 * KIB), "b": pattern(2, 600 * KIB), "c": b"GATTACA"}
    with here.job("cohort") as job:
        here.put_many(data.values(), job=job, keys=data)
        shuffle = here.shuffle(job, "by-region", producers=2, partitions=2)
        for producer, pieces in enumerate(PIECES):
            here.write_shuffle(shuffle, producer, pieces)
        here.save(job, scratch / "place")
    return data


def check_loaded(store, job, saved: dict) -> None:
    assert {key: store.get(ref) for key, ref in store.keys(job).items()} == saved
    shuffle = store.shuffle(job, "by-region", producers=2, partitions=2)
    assert [bytes(view) for _, view in store.read_shuffle(shuffle, 1)] == [b"CC", b"G" * 300]


@pytest.mark.parametrize("number", [0, 1], ids=["first", "last"])
@pytest.mark.parametrize("fate", ["stalls", "dies"])
def test_a_part_of_a_load_is_run_again_at_any_step(here, stepped, scratch, saved, number, fate):
    """The attempt that stalls goes on once the job's user has freed its keys."""
    place = scratch / "place"
    for steps in itertools.count(number, 2):
        if number == 1:
            here.load(place, part=(0, 2))
        slow = stepped(f"store.load({str(place)!r}, part=({number}, 2))", STOP_AT_SENDS="1")
        if not slow.take(steps):
            break
        if fate == "dies":
            slow.kill()
        for each in range(number, 2):
            here.load(place, part=(each, 2))
        (job,) = [it for it in here.jobs() if it.label == "cohort"]
        check_loaded(here, job, saved)
        wait_until(lambda job=job: len(here.refs(job)) == len(saved), "it has no other objects")
        if fate == "stalls":
            here.free(list(here.keys(job).values()))
            slow.finish()
            assert here.keys(job) == {}
            wait_until(lambda job=job: here.refs(job) == [], "the straggler has left nothing")
        list(map(here.end_job, here.jobs()))
    assert steps > 20


@pytest.mark.parametrize("parts", [1, 2])
@pytest.mark.parametrize("is_in_shuffle", [False, True])
def test_a_load_never_ends_with_a_loss(start_cluster, stepped, scratch, is_in_shuffle, parts):
    """The other nodes restart as soon as one of them has any of it."""
    cluster = start_cluster(3, store="8MiB")
    store, place = cluster.connect(0), str(scratch / "place")
    data = {str(at): pattern(at, 600 * KIB) for at in range(5)}
    with store.job("cohort", copies=1) as job:
        if is_in_shuffle:
            shuffle = store.shuffle(job, "by-gene", producers=1, partitions=3)
            store.write_shuffle(shuffle, 0, [(int(at) % 3, it) for at, it in data.items()])
        else:
            store.put_many(data.values(), job=job, keys=data)
        store.save(job, place)
    if parts == 2:
        store.load(place, part=(0, 2))
    load = stepped(
        f"store.load({place!r}, part=({parts - 1}, {parts}))",
        PLASMID_SOCKET=cluster.nodes[0].socket,
    )
    others = cluster.connect(1), cluster.connect(2)
    while all(other.stats()["store_used_bytes"] < 600 * KIB for other in others):
        assert load.take()
    for node in cluster.nodes[1:]:
        node.restart()
    assert load.status() == 1 and "ObjectLost" in load.process.stderr.read()
    assert all(job.label.startswith("loading") for job in store.jobs())
    assert store.load(place).label == "cohort"


def test_a_load_whose_node_crashes_leaves_no_job(start_cluster, stepped, scratch, saved):
    cluster = start_cluster(2)
    store, node = cluster.connect(0), cluster.nodes[1]
    mine = cluster.connect(1).job("loading cohort")
    load = stepped(f"store.load('{scratch}/place')", PLASMID_SOCKET=node.socket)
    while not any(store.keys(job) for job in store.jobs()):
        assert load.take()
    node.restart()
    wait_until(lambda: store.jobs() == [mine], "only the user's own job outlives the node")
    assert load.status() == 1
    check_loaded(store, store.load(scratch / "place"), saved)


def test_a_save_leaves_out_a_shuffle_that_is_freed_at_any_step(here, stepped, scratch):
    job = here.job("cohort")
    here.put(b"GATTACA", job=job, key="calls")
    for steps in itertools.count():
        shuffle = here.shuffle(job, "by-region", producers=2, partitions=2)
        here.write_shuffle(shuffle, 0, PIECES[0])
        save = stepped(f"store.save(*store.jobs(), '{scratch}/place')", STOP_AT_SENDS="1")
        if not save.take(2 * steps):
            break
        here.free_shuffle(shuffle)
        save.finish()
        with here.load(scratch / "place") as loaded:
            assert list(here.keys(loaded)) == ["calls"]
    assert steps > 10


def test_an_object_that_gets_its_key_during_a_save_has_only_that(here, stepped, scratch):
    job = here.job("cohort")
    made = "store.put(b'GATTACA', job=(job := store.jobs()[0]))"  # A keyed put would not be listed.
    call = f"ref = {made}; plasmid._native.replace_key(store, job, 'calls', ref, ref)"
    put = stepped(call, STOP_AT_SENDS="1")
    while not here.refs(job):
        assert put.take()
    save = stepped(f"store.save(*store.jobs(), '{scratch}/place')")
    while not list(scratch.glob("place/*.pack.*")):
        assert save.take()
    assert here.keys(job) == {}
    put.finish()
    save.finish()
    assert list(here.keys(here.load(scratch / "place"))) == ["calls"]


@pytest.fixture
def small_disk(scratch):
    (place := scratch / "place").mkdir()
    if run("mount", "-t", "tmpfs", "-o", "size=6m", "none", place).returncode != 0:
        pytest.skip("cannot mount")
    yield place
    run("umount", "--lazy", place)


@pytest.mark.parametrize("parts", [1, 2])
def test_no_killed_save_fills_the_disk(here, stepped, small_disk, parts):
    """It has room for two saves and a half."""
    job = here.job("cohort", copies=1)
    data = {str(at): pattern(at, 600 * KIB) for at in range(4)}
    here.put_many(data.values(), job=job, keys=data)
    here.save(job, small_disk)
    for steps in itertools.count():
        call = "store.save(*store.jobs(), '{}', part=({}, {}))"
        doomed = [stepped(call.format(small_disk, number, parts)) for number in range(parts)]
        if not min(each.take(steps) for each in doomed):
            break
        list(map(Stepped.kill, doomed))
        for number in range(parts):
            here.save(job, small_disk, part=(number, parts))
        with here.load(small_disk) as loaded:
            assert here.keys(loaded).keys() == data.keys()
    assert steps > 8


@pytest.mark.parametrize(
    "parts", [[(0, 1)], [(0, 3), (1, 3), (2, 3)], [(2, 3)]], ids=["whole", "all", "last"]
)
def test_the_parts_of_a_save_that_never_ended_do_not_fill_the_disk(here, small_disk, parts):
    job = here.job("cohort", copies=1)
    for night, its_parts in enumerate([[(0, 1)], [(0, 3), (1, 3)], parts]):
        here.free(here.refs(job))
        data = {str(at): pattern(4 * night + at, 640 * KIB) for at in range(4)}
        here.put_many(data.values(), job=job, keys=data)
        for part in its_parts:
            here.save(job, small_disk, part=part)
    assert {key: here.get(ref) for key, ref in here.keys(here.load(small_disk)).items()} == data


@pytest.mark.parametrize("fate", ["goes on", "is cancelled"])
@pytest.mark.parametrize("faults", [[], ["PUT . heedless 999"]], ids=["sound", "no conditions"])
def test_an_upload_takes_nothing_from_another_at_any_step(
    here, stepped, bucket, scratch, fate, faults
):
    bucket.fail(*faults)
    trees = [{"a": b"1", "b": b"1", "only-1": b"1"}, {"a": b"2", "b": b"2"}]
    slow_name, other_name = (
        datasets.put(here, write_tree(scratch / str(at), tree)) for at, tree in enumerate(trees)
    )
    expected = {}
    for steps in itertools.count():
        words = ["get", slow_name, "-o", f"s3://lab/{steps}"]
        slow = stepped(f"os._exit(plasmid.__main__.main({words}))", bucket)
        has_more = slow.take(steps)
        other = bucket.plasmid("get", other_name, "-o", f"s3://lab/{steps}")
        if has_more and fate == "is cancelled":
            os.kill(slow.process.pid, signal.SIGTERM)
        statuses = [slow.status(), other.returncode]
        assert statuses.count(0) == 1 or (fate == "is cancelled" and other.returncode != 0)
        if other.returncode == 0 or fate == "goes on":
            tree = trees[statuses.index(0)]
            expected[str(steps)] = {f"{steps}/{name}": data for name, data in tree.items()}
        if not has_more:
            break
    found = bucket.contents()
    assert len(expected) > 1
    for place, objects in expected.items():
        assert {key: it for key, it in found.items() if key.startswith(f"{place}/")} == objects
