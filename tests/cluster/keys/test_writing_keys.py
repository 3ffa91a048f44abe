"""Keys that are written together or again, and those of objects that were put before."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

import plasmid
from faults import TIMEOUT
from plasmid._native import put_files
from support import KIB, MIB, ROOT, frozen, in_parallel, pattern, wait_until

LONG = "/".join(["cohort" * 40] * 4)  # About 3,900 such keys fill a request.


@pytest.fixture
def put(scratch):
    """Puts a file with each text under its key."""

    def put(store, job, texts: dict[str, str], roots=()) -> list[plasmid.Ref]:
        paths = [scratch / text for text in texts.values()]
        return put_files(store, job, list(texts), paths, 1, list(roots))

    for text in "AB":
        (scratch / text).write_text(text)
    return put


def wait_until_only_named(store, job) -> None:
    wait_until(lambda: set(store.refs(job)) == set(store.keys(job).values()), "losers are freed")


def test_files_get_all_their_keys_or_none(here, there, put):
    job = here.job("cohort")
    first = {"out/1": "A", "out/2": "B", "out/empty/": ".", "log": "A"}
    refs = put(here, job, first, ["out", "log"])
    assert there.get_many(refs) == [b"A", b"B", b"", b"A"]
    for texts, roots in [
        ({"new": "A", "log": "B"}, []),
        ({"new": "A", "out/1": "A"}, ["new", "out"]),
        ({**first, "out/3": "A"}, ["out/", "log"]),
        ({"out": "A"}, ["out"]),
        ({"out/": "."}, ["out"]),
        ({"log/1": "A"}, ["log"]),
    ]:
        with pytest.raises(plasmid.KeyExists):
            put(there, job, texts, roots)
    assert here.keys(job) == dict(zip(first, refs, strict=True))
    assert put(there, job, {**first, "new": "B"}, ["out", "out/1", "log", "new"])[:4] == refs
    assert here.get(here.lookup(job, "new", 0)) == b"B"
    wait_until_only_named(here, job)


def test_files_that_would_need_more_copies_of_a_key_write_no_other(here, scratch):
    job = here.job("cohort", copies=1)
    (path := scratch / "calls").write_text("A")
    first = here.put(b"A", job=job, key="calls")
    with pytest.raises(plasmid.InvalidArgument, match="cannot get 2"):
        put_files(here, job, ["done", "calls"], [path] * 2, 2)
    assert here.keys(job) == {"calls": first}
    assert put_files(here, job, ["done", "calls"], [path] * 2, 1)[1] == first


def test_of_two_outputs_of_several_requests_one_appears_and_all_at_once(cluster, put, background):
    watcher = cluster.connect(2)
    job = watcher.job("cohort")
    outputs = [{f"{LONG}/{side}{i}": "A" for i in range(9000)} for side in range(2)]

    def write(side: int) -> bool:
        with contextlib.suppress(plasmid.KeyExists):
            return bool(put(cluster.connect(side), job, outputs[side], [LONG]))
        return False

    def watch() -> dict:
        while not watcher.keys(job):
            pass
        return watcher.keys(job)

    seen = background(watch)
    wins = in_parallel(*(lambda side=side: write(side) for side in range(2)))
    assert sorted(wins) == [False, True]
    assert seen.result().keys() == outputs[wins.index(True)].keys()
    assert write(wins.index(True))
    assert watcher.keys(job) == seen.result()
    wait_until_only_named(watcher, job)


@pytest.fixture
def start_naming():
    """Gives a function that makes a write_keys in C++. See client_keys.cc."""
    with contextlib.ExitStack() as programs:

        def start(node, count: int):
            command = [ROOT / "build/release/tests/client_keys", node.socket, str(count)]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            program = programs.enter_context(subprocess.Popen(command, text=True, **pipes))
            assert program.stdout.readline() == "put\n"

            def name(first_key: str) -> str:
                print(first_key, file=program.stdin, flush=True)
                return program.stdout.readline().strip()

            return name

        yield start


@pytest.mark.parametrize("is_repeat", [False, True])
def test_a_write_keys_that_fails_frees_nothing(start_cluster, start_naming, is_repeat):
    cluster = start_cluster(2, timeout=TIMEOUT)
    name, store = start_naming(cluster.nodes[0], 6000), cluster.connect(0)
    (job,) = store.jobs()
    if is_repeat:
        assert name("first") == "won"
    with frozen(cluster.catalog):
        assert name("first") == "failed"
    wait_until(lambda: name("first") == "won", "the catalog is back")
    assert store.get_many(list(store.keys(job).values())) == [b"GATTACA"] * 6000


def test_a_write_keys_that_is_refused_frees_nothing(cluster, here, start_naming):
    name = start_naming(cluster.nodes[0], 3)
    (job,) = here.jobs()
    assert name("alias") == "refused"
    assert name("first") == "won"
    assert name("second") == "refused"
    assert here.get_many(list(here.keys(job).values())) == [b"GATTACA"] * 3


def test_a_write_keys_that_has_lost_says_so_again(cluster, here, start_naming):
    name = start_naming(cluster.nodes[0], 2)
    (job,) = here.jobs()
    here.put(b"earlier", job=job, key="first")
    assert [name("first"), name("first")] == ["lost", "lost"]
    wait_until_only_named(here, job)


@pytest.mark.parametrize("size", [KIB, 9 * MIB])
def test_a_repeated_put_cannot_ask_for_more_copies(here, size):
    job, data = here.job("cohort", copies=1), pattern(1, size)
    ref = here.put(data, job=job, key="calls", copies=2)
    with pytest.raises(plasmid.InvalidArgument, match="put with copies=2 and cannot get 3"):
        here.put(data, job=job, key="calls", copies=3)
    with pytest.raises(plasmid.KeyExists):
        here.put(pattern(2, size), job=job, key="calls", copies=3)
    assert {here.put(data, job=job, key="calls", copies=copies) for copies in (1, 2)} == {ref}
    wait_until_only_named(here, job)


def test_repeated_puts_need_no_room_on_a_node_that_has_their_objects(start_cluster):
    store = start_cluster(2, store="32MiB", full_timeout=1).connect(0)
    job = store.job("cohort")

    def put_all() -> list[plasmid.Ref]:
        return [store.put(pattern(n, 3 * MIB), job=job, key=str(n)) for n in range(10)]

    assert put_all() == put_all()


def test_a_repeated_scatter_needs_nothing_from_its_new_home(start_cluster, background):
    cluster = start_cluster(3, timeout=3 * TIMEOUT)
    store, home = cluster.connect(0), cluster.connect(2)
    job = store.job("cohort", copies=1)
    refs = store.scatter([b"GATTACA"], cluster.names[1:2], job=job, keys=["s7"])
    with frozen(cluster.catalog):
        again = background(store.scatter, [b"GATTACA"], [home.node], job=job, keys=["s7"])
        wait_until(lambda: home.stats()["store_primary_bytes"], "the new home has its object")
        cluster.nodes[2].kill()
    assert again.result() == refs


def test_the_same_bytes_replace_a_copy_that_the_disk_has_lost(start_cluster, scratch):
    cluster = start_cluster(2, store="32MiB", timeout=TIMEOUT, spill_dir=scratch)
    store, data = cluster.connect(0), pattern(1, 300 * KIB)
    job = store.job("cohort", copies=1)
    ref = store.put(data, job=job, key="calls")
    store.free([store.put(pattern(n, MIB)) for n in range(2, 62)])
    descriptors = Path(f"/proc/{cluster.nodes[0].pid}/fd").iterdir()
    (file,) = (fd for fd in descriptors if os.readlink(fd).startswith(f"{scratch}/"))
    os.truncate(file, 0)
    with pytest.raises(plasmid.ObjectLost):
        store.get(ref)
    assert store.put(data, job=job, key="calls") == ref
    assert cluster.connect(1).get(ref) == data
    assert store.refs(job) == [ref]
