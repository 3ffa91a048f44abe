"""Shuffles: their order, their retries, their losses and their limits."""

import asyncio
import itertools
import pickle
import random
import threading

import numpy as np
import pytest

import plasmid
from faults import TIMEOUT
from plasmid.aio import AsyncStore
from support import KIB, MIB, flip_bit, in_parallel, pattern, total_of, wait_until, wait_until_empty


def pieces_of(seed: object, partitions: int, count: int = 60, largest: int = 9000) -> list:
    dice = random.Random(str(seed))
    sizes = [dice.choice([0, 1, 100, dice.randrange(largest)]) for _ in range(count)]
    return [(dice.randrange(partitions), dice.randbytes(size)) for size in sizes]


def expected(written: list[list], partition: int) -> list[tuple[int, bytes]]:
    return [(p, data) for p, own in enumerate(written) for to, data in own if to == partition]


def read(store, shuffle, partition: int) -> list[tuple[int, bytes]]:
    return [(producer, bytes(view)) for producer, view in store.read_shuffle(shuffle, partition)]


def assert_reads(store, shuffle, written: list[list]) -> None:
    for partition in range(shuffle.partitions):
        assert read(store, shuffle, partition) == expected(written, partition)


def write_all(stores, shuffle, **sizes) -> list[list]:
    written = [pieces_of(p, shuffle.partitions, **sizes) for p in range(shuffle.producers)]
    for producer, store in zip(range(shuffle.producers), itertools.cycle(stores)):
        assert store.write_shuffle(shuffle, producer, written[producer]) is True
    return written


def connect_all(cluster) -> list[plasmid.Store]:
    return [cluster.connect(index) for index in range(len(cluster.nodes))]


@pytest.mark.parametrize(("producers", "partitions"), [(1, 1), (5, 2), (7, 40), (2, 500)])
def test_any_node_reads_each_partition_in_order(cluster, here, producers, partitions):
    stores = connect_all(cluster)
    shuffle = here.shuffle(here.job("j"), "s", producers=producers, partitions=partitions)
    assert len(shuffle.nodes) == partitions
    assert len({*shuffle.nodes} & {*cluster.names}) == min(3, partitions)
    written = write_all(stores, pickle.loads(pickle.dumps(shuffle)))
    for store in stores:
        assert_reads(store, shuffle, written)


def test_a_large_list_keeps_its_order_also_after_a_rerun_in_batches(start_cluster):
    stores = connect_all(start_cluster(3, store="128MiB", timeout="10m"))
    shuffle = stores[0].shuffle(stores[0].job("j", copies=1), "s", 1, 5)
    written = write_all(stores, shuffle, count=1200, largest=300 * KIB)
    assert sum(len(data) for _, data in written[0]) > 33 * MIB
    assert_reads(stores[1], shuffle, written)
    assert stores[2].write_shuffle(shuffle, 0, iter(written[0])) is False
    assert_reads(stores[1], shuffle, written)


def test_a_cluster_of_one_shuffles_and_a_producer_may_have_no_pieces(start_cluster):
    store = start_cluster(1).connect(0)
    shuffle = store.shuffle(store.job("j"), "s", 2, 3)
    assert store.write_shuffle(shuffle, 0, []) and store.write_shuffle(shuffle, 1, [(1, b"")])
    assert [read(store, shuffle, partition) for partition in range(3)] == [[], [(1, b"")], []]


def test_a_partition_is_read_without_moving_it_where_the_shuffle_says(cluster, here):
    shuffle = here.shuffle(here.job("j"), "s", 2, 4, nodes=cluster.names[1:])
    assert shuffle.nodes == (*cluster.names[1:],) * 2
    write_all([here], shuffle, largest=200 * KIB)
    for partition, name in enumerate(shuffle.nodes):
        store = cluster.connect(cluster.names.index(name))
        before = store.stats()["received_bytes"]
        assert sum(len(data) for _, data in read(store, shuffle, partition)) > 100 * KIB
        assert store.stats()["received_bytes"] - before < 4 * KIB


def test_a_piece_crosses_the_network_once_for_both_its_copies(start_cluster):
    stores = connect_all(start_cluster(4, store="128MiB", timeout="10m"))
    shuffle = stores[0].shuffle(stores[0].job("j"), "s", 1, 3, nodes=[s.node for s in stores[1:]])
    stores[0].write_shuffle(shuffle, 0, [(partition, bytes(3 * MIB)) for partition in range(3)])
    assert total_of("received_bytes", stores) < 10 * MIB
    assert stores[0].stats()["store_primary_bytes"] > 9 * MIB


def test_a_new_driver_finds_the_shuffle_and_goes_on(cluster, here, there):
    job = here.job("j", detached=True)
    made = in_parallel(*[lambda s=s: s.shuffle(job, "s", 2, 5) for s in connect_all(cluster) * 3])
    assert len(set(made)) == 1
    written = [pieces_of(producer, 5) for producer in range(2)]
    here.write_shuffle(made[0], 0, written[0])
    here.close()
    cluster.catalog.kill()
    cluster.catalog.restart()
    (job,) = there.jobs()
    shuffle = there.shuffle(job, "s", producers=2, partitions=5)
    assert (shuffle, shuffle.nodes) == (made[0], made[0].nodes)
    assert [there.write_shuffle(shuffle, p, written[p]) for p in range(2)] == [False, True]
    assert_reads(there, shuffle, written)
    assert there.shuffle(job, "other", 2, 5) != shuffle
    with pytest.raises(plasmid.InvalidArgument, match="it has 2 producers and 5 partitions"):
        there.shuffle(job, "s", 2, 6)


def test_readers_wait_for_every_producer(here, there, background):
    shuffle = here.shuffle(here.job("j"), "s", 2, 1)
    here.write_shuffle(shuffle, 1, [(0, b"second")])
    waiting, impatient = background(read, there, shuffle, 0), there.read_shuffle(shuffle, 0, 0.2)
    for pieces in (impatient, only_looking := there.read_shuffle(shuffle, 0, timeout=0)):
        with pytest.raises(plasmid.Timeout, match="timeout passed"):
            next(pieces)
    assert not waiting.done()
    here.write_shuffle(shuffle, 0, [(0, b"first")])
    assert waiting.result() == list(only_looking) == [(0, b"first"), (1, b"second")]


def test_of_attempts_that_overlap_and_differ_one_wins_and_the_rest_leave_nothing(cluster, here):
    stores = connect_all(cluster)
    shuffle = here.shuffle(here.job("j"), "s", 1, 4)
    attempts = [[(p, bytes([n]) * MIB) for p in range(4)] for n in range(6)]
    won = in_parallel(
        *[lambda n=n: stores[n % 3].write_shuffle(shuffle, 0, attempts[n]) for n in range(6)]
    )
    assert won.count(True) == 1
    for store in stores:
        assert_reads(store, shuffle, [attempts[won.index(True)]])
    wait_until(lambda: total_of("store_primary_bytes", stores) < 9 * MIB, "the losers are freed")


def test_an_attempt_that_raises_or_dies_is_not_seen_and_is_freed(cluster, here, start_worker):
    stores, job = connect_all(cluster), here.job("j")
    shuffle = here.shuffle(job, "s", 1, 3)

    def failing():
        yield from ((n % 3, bytes(MIB)) for n in range(20))
        raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        here.write_shuffle(shuffle, 0, failing())
    wait_until(lambda: total_of("store_primary_bytes", stores) < MIB, "its packs are freed")
    script = """
        import pickle
        def dying():
            yield from ((n % 3, bytes(1 << 20)) for n in range(20))
            os.kill(os.getpid(), 9)
        shuffle = pickle.loads(bytes.fromhex(sys.argv[2]))
        plasmid.connect(sys.argv[1]).write_shuffle(shuffle, 0, dying())
    """
    assert start_worker(script, cluster.nodes[1].socket, pickle.dumps(shuffle).hex()).wait() == -9
    assert total_of("store_primary_bytes", stores) > 10 * MIB
    assert_reads(here, shuffle, write_all(stores, shuffle))
    assert here.refs(job) == []
    wait_until(lambda: here.jobs()[0].bytes > 10 * MIB, "the job counts its shuffle")
    here.free_shuffle(shuffle)
    here.free_shuffle(shuffle)
    wait_until_empty(*stores)


def test_a_straggler_cannot_commit_into_a_later_shuffle(cluster, here, there, background):
    job = here.job("j")
    old, has_begun, may_end = here.shuffle(job, "s", 1, 1), threading.Event(), threading.Event()

    def slowly():
        yield from ((0, bytes(MIB)) for _ in range(20))
        has_begun.set()
        may_end.wait()

    straggler = background(there.write_shuffle, old, 0, slowly())
    reader = background(read, there, old, 0)
    has_begun.wait()
    here.free_shuffle(old)
    new = here.shuffle(job, "s", 1, 1)
    may_end.set()
    for call in (straggler, reader):
        with pytest.raises(plasmid.JobEnded, match='shuffle "s": it was freed'):
            call.result()
    assert new != old
    assert_reads(there, new, write_all([here], new))


@pytest.mark.parametrize("how", ["end", "close"])
def test_a_shuffle_ends_with_its_job(cluster, here, how):
    stores, job = connect_all(cluster), here.job("j")
    shuffle = stores[1].shuffle(job, "s", 3, 3)
    write_all(stores, shuffle)
    here.end_job(job) if how == "end" else here.close()
    wait_until_empty(*stores)
    for call in (lambda: read(stores[2], shuffle, 0), lambda: stores[2].shuffle(job, "s", 3, 3)):
        with pytest.raises(plasmid.JobEnded):
            call()


def test_a_shuffle_counts_against_its_jobs_quota(start_cluster):
    store = start_cluster(1).connect(0)
    job = store.job("j", quota=4 * MIB)
    store.put(bytes(3 * MIB), job=job)
    with pytest.raises(plasmid.StoreFull):
        store.write_shuffle(store.shuffle(job, "s", 1, 1), 0, [(0, bytes(2 * MIB))])


def test_two_copies_survive_a_machine_and_writers_pass_it_over(start_cluster):
    cluster = start_cluster(4, timeout=TIMEOUT)
    stores = connect_all(cluster)
    shuffle = stores[0].shuffle(stores[0].job("j"), "s", 5, 8)
    written = [pieces_of(producer, 8) for producer in range(5)]
    for producer in range(4):
        stores[producer].write_shuffle(shuffle, producer, written[producer])
    cluster.nodes[2].kill()
    assert stores[1].write_shuffle(shuffle, 4, written[4])
    assert_reads(stores[3], shuffle, written)


@pytest.mark.parametrize("victim", [1, 2])
def test_lost_pieces_name_their_producers_and_a_rerun_mends_them(start_cluster, victim):
    cluster = start_cluster(3, timeout=TIMEOUT)
    stores = connect_all(cluster)
    job = stores[0].job("j", copies=1)
    shuffle = stores[victim].shuffle(job, "s", 4, 2, nodes=cluster.names[:2])
    written = [[(0, b"kept")], [(1, b"one"), (0, b"a"), (1, b"two")], [(0, b"b")], [(1, b"c")]]
    for producer, node in enumerate([0, 0, 2, victim]):
        stores[node].write_shuffle(shuffle, producer, written[producer])
    cluster.nodes[victim].kill()
    pieces = stores[0].read_shuffle(shuffle, 1)
    with pytest.raises(plasmid.ObjectLost, match="run producers") as caught:
        next(pieces)
    lost = pickle.loads(pickle.dumps(caught.value)).producers
    assert lost == ([1, 3] if victim == 1 else [2, 3])
    with pytest.raises(plasmid.KeyExists, match="producer 3 wrote other pieces"):
        stores[0].write_shuffle(shuffle, 3, [(1, b"other")])
    again = stores[0].shuffle(job, "s", 4, 2)
    for producer in lost:
        in_another_order = sorted(written[producer], key=lambda piece: piece[0])
        assert stores[0].write_shuffle(again, producer, in_another_order) is False
    assert list(pieces) == expected(written, 1)
    assert_reads(stores[0], shuffle, written)


def test_other_pieces_get_no_ref_whose_free_would_let_them_in(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    store = cluster.connect(0)
    shuffle = store.shuffle(store.job("j", copies=1), "s", 1, 2, nodes=cluster.names)
    written = [[(0, b"seen"), (1, b"lost")]]
    assert store.write_shuffle(shuffle, 0, written[0])
    cluster.nodes[1].kill()
    with pytest.raises(plasmid.KeyExists) as caught:
        store.write_shuffle(shuffle, 0, [(0, b"other")])
    assert getattr(caught.value, "ref", None) is None
    assert store.write_shuffle(shuffle, 0, written[0]) is False
    assert_reads(store, shuffle, written)


def test_a_duplicate_takes_nothing_from_the_winner(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    winner, loser = connect_all(cluster)
    shuffle = winner.shuffle(winner.job("j", copies=1), "s", 1, 1, nodes=[winner.node])
    written = write_all([winner], shuffle)
    assert loser.write_shuffle(shuffle, 0, written[0]) is False
    cluster.nodes[1].kill()
    assert_reads(winner, shuffle, written)


def test_a_reader_goes_on_where_it_was_once_a_rerun_has_mended_one_group(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store = cluster.connect(0)
    shuffle = store.shuffle(store.job("j", copies=1), "s", 1, 2, nodes=cluster.names[1:])
    written = [[(number % 2, pattern(number, 700 * KIB)) for number in range(12)]]
    assert store.write_shuffle(shuffle, 0, written[0])
    readers = [store.read_shuffle(shuffle, partition) for partition in range(2)]
    firsts = [next(reader) for reader in readers]
    cluster.nodes[2].kill()
    assert store.write_shuffle(shuffle, 0, iter(written[0])) is False
    for partition, reader in enumerate(readers):
        assert [firsts[partition], *reader] == expected(written, partition)


@pytest.mark.parametrize("victim", [0, 1], ids=["its own node", "another node"])
def test_a_write_raises_if_a_restart_has_lost_its_earlier_pieces(start_cluster, victim):
    cluster = start_cluster(2, store="32MiB", timeout=TIMEOUT)
    store = cluster.connect(0)
    job = store.job("j", copies=1, detached=True)
    shuffle = store.shuffle(job, "s", 1, 1, nodes=[cluster.names[victim]])

    def pieces():
        yield from ((0, bytes(MIB)) for _ in range(9))
        assert cluster.connect(victim).stats()["store_primary_bytes"] > MIB
        cluster.nodes[victim].restart()
        yield 0, b"last"

    with pytest.raises((plasmid.NodeUnreachable, plasmid.ObjectLost)):
        store.write_shuffle(shuffle, 0, pieces())
    assert store.write_shuffle(shuffle, 0, [(0, b"other pieces")]) is True
    assert read(store, shuffle, 0) == [(0, b"other pieces")]


def test_a_reader_goes_on_where_it_was_though_its_producers_run_again(cluster, here, there):
    stores = connect_all(cluster)
    shuffle = here.shuffle(here.job("j"), "s", 2, 1)
    written = write_all(stores, shuffle, count=100, largest=800 * KIB)
    before, seen = total_of("store_primary_bytes", stores), []
    for producer, view in there.read_shuffle(shuffle, 0):
        seen.append((producer, bytes(view)))
        if len(seen) % 30 == 0:
            assert here.write_shuffle(shuffle, producer, iter(written[producer])) is False
    assert seen == expected(written, 0)
    del view
    wait_until(lambda: total_of("store_primary_bytes", stores) < 1.1 * before, "it has tidied up")


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("offset", [5000, -62, -158], ids=["piece", "table", "entry"])
def test_damage_is_never_read(start_cluster, copies, offset):
    cluster = start_cluster(2, timeout=TIMEOUT)
    here = cluster.connect(0)
    shuffle = here.shuffle(here.job("j", copies=copies), "s", 1, 4, nodes=[here.node])
    written = [[(1, random.Random(1).randbytes(300 * KIB)), (1, b"more")]]
    here.write_shuffle(shuffle, 0, written[0])
    flip_bit(cluster.nodes[0], written[0][0][1], offset)
    if copies == 1:
        with pytest.raises(plasmid.ObjectLost) as caught:
            read(here, shuffle, 1)
        assert caught.value.producers == [0]
        here.write_shuffle(shuffle, 0, written[0])
    assert_reads(here, shuffle, written)


@pytest.mark.parametrize("partitions", [1, 30])
def test_a_producer_and_a_partition_may_each_exceed_the_store(start_cluster, partitions):
    stores = connect_all(start_cluster(8, store="16MiB"))
    shuffle = stores[0].shuffle(stores[0].job("j"), "s", 1, partitions)
    buffer = np.zeros(32 * KIB, np.uint32)

    def refilling():
        for number in range(200 + partitions):
            buffer[:] = number
            yield max(0, number - 200), buffer[: None if number <= 200 else 100]

    assert stores[0].write_shuffle(shuffle, 0, refilling())
    for store in stores[:2]:
        pieces = store.read_shuffle(shuffle, 0)
        assert [{*np.unique(np.frombuffer(view, np.uint32))} for _, view in pieces] == [
            {number} for number in range(201)
        ]


def test_bad_input_gets_a_clear_error_and_commits_nothing(here):
    job = here.job("j")
    for sizes in ((0, 1), (1, 0), (-1, 1), (1, 2**21), (2**70, 1)):
        with pytest.raises(plasmid.InvalidArgument, match=r"producers|partitions"):
            here.shuffle(job, "s", *sizes)
    with pytest.raises(plasmid.InvalidArgument, match="at most 128 bytes"):
        here.shuffle(job, "s" * 129, 1, 1)
    with pytest.raises(plasmid.InvalidArgument, match="valid Unicode"):
        here.shuffle(job, "\udc80", 1, 1)
    shuffle = here.shuffle(job, "s", 2, 3)
    for number in (-1, 3, 2**40):
        with pytest.raises(plasmid.InvalidArgument, match=f"{number}"):
            here.write_shuffle(shuffle, number, [])
        with pytest.raises(plasmid.InvalidArgument, match="partition"):
            here.write_shuffle(shuffle, 0, [(0, b"good"), (number, b"bad")])
        with pytest.raises(plasmid.InvalidArgument, match="partition"):
            here.read_shuffle(shuffle, number)
    for pieces in (None, [b"ab"], [(0, "text")], [(0.5, b"")], [(0, b"", 1)], {0: b""}):
        with pytest.raises(TypeError):
            here.write_shuffle(shuffle, 0, pieces)
    with pytest.raises(TypeError, match=r"expected a plasmid\.Shuffle"):
        here.read_shuffle(job, 0)
    assert here.write_shuffle(shuffle, np.int64(0), [(np.uint8(2), b"good")])


def test_asyncio_has_shuffles_and_a_cancelled_read_loses_nothing(here, there):
    written = [pieces_of(producer, 3, 200, 200 * KIB) for producer in range(2)]

    async def yielding():
        for piece in written[1]:
            yield piece

    async def main(store: AsyncStore) -> None:
        shuffle = await store.shuffle(here.job("j"), "s", producers=2, partitions=3)
        pieces, seen = store.read_shuffle(shuffle, 2), []
        with pytest.raises(plasmid.Timeout):
            await anext(store.read_shuffle(shuffle, 0, timeout=0.05))
        writes = (
            store.write_shuffle(shuffle, 0, written[0]),
            store.write_shuffle(shuffle, 1, yielding()),
        )
        writing = asyncio.gather(*writes)
        for patience in itertools.cycle([0.0002, 0.002, 1]):
            try:
                async with asyncio.timeout(patience):
                    producer, view = await anext(pieces)
                    seen.append((producer, bytes(view)))
            except TimeoutError:
                continue
            except StopAsyncIteration:
                break
        assert (seen, await writing) == (expected(written, 2), [True, True])
        await store.free_shuffle(shuffle)

    asyncio.run(main(AsyncStore(there)))
    wait_until_empty(here, there)
