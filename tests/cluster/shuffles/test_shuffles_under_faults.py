"""Records what producers and readers do while nodes and the catalog fail, and checks the record."""

import contextlib
import itertools
import random
import threading
import time
from dataclasses import dataclass, field

import pytest

import plasmid
from faults import TIMEOUT, raises_in_time
from listings import wait_for_counts
from plasmid_bench import network
from support import (
    KIB,
    PATIENCE_SECONDS,
    PROGRAM,
    flip_bit,
    frozen,
    in_parallel,
    pattern,
    run,
    wait_until,
    wait_until_empty,
)

NODES, PRODUCERS, PARTITIONS, ROUNDS = 5, 6, 7, 8
PASSING = (plasmid.NodeUnreachable, plasmid.ObjectLost, plasmid.Timeout)


class Died(Exception):
    pass


def pieces_of(number: int, producer: int, variant: int) -> list[tuple[int, bytes]]:
    """Every partition gets a piece that tells which variant wrote it."""
    dice = random.Random(f"{number} {producer} {variant}")
    places = [*range(PARTITIONS), *dice.choices(range(PARTITIONS), [20, *[1] * 6], k=30)]
    return [(to, bytes([variant]) + dice.randbytes(dice.randrange(200 * KIB))) for to in places]


@dataclass
class History:
    writes: list = field(default_factory=list)  # (producer, variant, outcome)
    reads: list = field(default_factory=list)  # (partition, pieces, whether it reached the end)


class Round:
    def __init__(self, cluster, job: plasmid.Job, number: int) -> None:
        self.cluster, self.job, self.number, self.history = cluster, job, number, History()

    def persist(self, call):
        """Makes the call from one random node after another, as a runtime would."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                with plasmid.connect(random.choice(self.cluster.nodes).socket, TIMEOUT) as store:
                    return call(store, store.shuffle(self.job, "s", PRODUCERS, PARTITIONS))
            except PASSING:
                assert time.monotonic() < deadline

    def write(self, producer: int, variant: int, dies: bool = False) -> None:
        def pieces():
            yield from pieces_of(self.number, producer, variant)
            if dies:
                raise Died

        def attempt(store, shuffle) -> None:
            outcome = "unknown"
            try:
                outcome = store.write_shuffle(shuffle, producer, pieces())
            except (plasmid.KeyExists, Died):
                outcome = False
            finally:
                self.history.writes.append((producer, variant, outcome))

        self.persist(attempt)

    def read(self, partition: int) -> None:
        def attempt(store, shuffle) -> None:
            pieces, seen, is_whole = store.read_shuffle(shuffle, partition), [], False
            try:
                while not is_whole:
                    try:
                        seen.extend((producer, bytes(view)) for producer, view in pieces)
                        is_whole = True
                    except plasmid.ObjectLost as error:
                        assert error.producers
                        for producer, variant in itertools.product(error.producers, (0, 1)):
                            self.write(producer, variant)
            finally:
                self.history.reads.append((partition, seen, is_whole))

        self.persist(attempt)

    def run(self) -> None:
        attempts = itertools.product(range(PRODUCERS), [(0,), (0,), (1,), (2, True)])
        calls = [lambda p=p, how=how: self.write(p, *how) for p, how in attempts]
        calls += [lambda p=p: self.read(p) for p in [*range(PARTITIONS)] * 2]
        in_parallel(*random.sample(calls, len(calls)))
        self.persist(lambda store, shuffle: store.free_shuffle(shuffle))

    def check(self) -> None:
        whole = next(seen for _, seen, is_whole in self.history.reads if is_whole)
        winners = {producer: data[0] for producer, data in whole}
        written = [pieces_of(self.number, p, winners[p]) for p in range(PRODUCERS)]
        for partition, seen, is_whole in self.history.reads:
            right = [
                (p, data) for p, own in enumerate(written) for to, data in own if to == partition
            ]
            assert seen == (right if is_whole else right[: len(seen)])
        for producer, winner in winners.items():
            own = [(v, outcome) for p, v, outcome in self.history.writes if p == producer]
            assert [v for v, outcome in own if outcome is True] in ([], [winner])
            assert winner != 2 and {(winner, True), (winner, "unknown")} & {*own}


@contextlib.contextmanager
def faults_in(cluster):
    stop = threading.Event()

    def strike() -> None:
        while not stop.wait(random.uniform(0, 0.6)):
            victim = random.choice([*cluster.nodes, cluster.catalog])
            freezes = victim is not cluster.catalog and random.random() < 0.3
            victim.freeze() if freezes else victim.kill()
            time.sleep(random.uniform(0, 0.7 * TIMEOUT))
            victim.thaw() if freezes else victim.restart()
            stop.wait(TIMEOUT)

    (thread := threading.Thread(target=strike)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


@pytest.mark.parametrize("copies", [1, 2])
def test_every_reader_sees_one_attempt_of_each_producer_under_faults(start_cluster, copies):
    cluster = start_cluster(NODES, store="128MiB", timeout=TIMEOUT)
    job = cluster.connect(0).job("j", copies=copies, detached=True)
    for number in range(ROUNDS):
        with faults_in(cluster):
            (round_ := Round(cluster, job, number)).run()
        round_.check()
    stores = [cluster.connect(index) for index in range(NODES)]
    wait_until(lambda: all(len(store.nodes()) == NODES for store in stores), "all nodes are up")
    wait_until_empty(*stores)


def test_a_writer_waits_one_timeout_for_its_own_node(start_testbed):
    testbed = start_testbed(4)
    store = testbed.connect(0)
    shuffle = store.shuffle(store.job("j"), "s", 1, 1)
    testbed.strike(0, "frozen")
    with raises_in_time(plasmid.NodeUnreachable, testbed):
        store.write_shuffle(shuffle, 0, [(0, b"piece")])


def test_a_reader_waits_one_timeout_for_its_holder_and_the_catalog_together(start_cluster):
    cluster = start_cluster(3, store="32MiB", timeout=3 * TIMEOUT)
    writer = cluster.connect(0)
    shuffle = writer.shuffle(writer.job("j", copies=1), "s", 1, 1, nodes=cluster.names[:1])
    written = [(0, bytes([number]) * 400 * KIB) for number in range(10)]
    writer.write_shuffle(shuffle, 0, written)
    pieces = cluster.connect(2).read_shuffle(shuffle, 0)
    seen = [next(pieces)]
    with frozen(cluster.nodes[0]), frozen(cluster.catalog):
        with pytest.raises(plasmid.ObjectLost) as caught:  # And not the catalog's error, later.
            seen.extend(pieces)
        assert caught.value.producers == [0]

    def reads_on() -> bool:
        with contextlib.suppress(*PASSING):
            seen.extend(pieces)
        return len(seen) == len(written)

    wait_until(reads_on, "they are back")
    assert seen == written


def test_a_rerun_needs_room_only_for_what_is_lost(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT, full_timeout=2 * TIMEOUT)
    store = cluster.connect(0)
    shuffle = store.shuffle(store.job("j", copies=1, quota="8MiB"), "s", 1, 3, nodes=cluster.names)
    written = [(number % 3, bytes([number]) * 1024 * KIB) for number in range(15)]
    assert store.write_shuffle(shuffle, 0, written) is True
    cluster.nodes[2].restart()
    for _ in range(2):
        assert store.write_shuffle(shuffle, 0, written) is False
    for partition in range(3):
        pieces = [data for to, data in written if to == partition]
        assert [view for _, view in store.read_shuffle(shuffle, partition)] == pieces


def test_a_rerun_raises_if_the_winners_pieces_are_lost_while_it_runs(start_cluster):
    cluster = start_cluster(3, store="32MiB", timeout=TIMEOUT)
    store = cluster.connect(0)
    shuffle = store.shuffle(store.job("j", copies=1), "s", 1, 1, nodes=cluster.names[1:2])
    written = [(0, bytes([number]) * 1024 * KIB) for number in range(10)]
    assert store.write_shuffle(shuffle, 0, written) is True

    def pieces():
        yield from written[:9]
        room = 32 * 1024 * KIB - store.stats()["store_primary_bytes"]
        store.free(store.put_many([bytes(64 * KIB)] * (room // (64 * KIB) - 24)))  # It evicts.
        cluster.nodes[1].restart()
        yield written[9]

    with pytest.raises(plasmid.ObjectLost):
        store.write_shuffle(shuffle, 0, pieces())
    assert store.write_shuffle(shuffle, 0, written) is False
    assert list(store.read_shuffle(shuffle, 0)) == written


def test_a_winner_whose_answer_is_lost_keeps_what_a_rerun_has_kept(start_testbed, background):
    testbed = start_testbed(4, timeout=15 * TIMEOUT)
    other = testbed.connect(1)
    homes = [node.name for node in testbed.nodes[2:]]
    shuffle = other.shuffle(other.job("j", copies=1), "s", 1, 2, nodes=homes)
    written = [(number % 2, pattern(number, 1024 * KIB)) for number in range(20)]
    answers = testbed.relays.wires[network.CATALOG][0].open

    def pieces():
        yield from written
        answers.clear()

    def read(partition: int) -> list:
        return [(partition, view) for _, view in other.read_shuffle(shuffle, partition)]

    winner = background(testbed.connect(0).write_shuffle, shuffle, 0, pieces())
    assert read(0) == written[::2]
    flip_bit(testbed.nodes[3], written[1][1], 100)
    assert other.write_shuffle(shuffle, 0, written) is False
    testbed.relays.break_connections()
    answers.set()
    assert winner.result() is True
    assert (read(0), read(1)) == (written[::2], written[1::2])


def test_a_rerun_reads_packs_that_are_larger_than_its_own_store(start_cluster):
    cluster = start_cluster(2, store="128MiB")
    cluster.nodes[1].command = [
        word.replace("128MiB", "16MiB") for word in cluster.nodes[1].command
    ]
    cluster.nodes[1].restart()
    large, small = cluster.connect(0), cluster.connect(1)
    assert small.stats()["store_capacity_bytes"] == 16 * 1024 * KIB
    shuffle = large.shuffle(large.job("j", copies=1), "s", 1, 1, nodes=[large.node])
    written = [(0, bytes(20 * 1024 * KIB))]
    assert [store.write_shuffle(shuffle, 0, written) for store in (large, small)] == [True, False]


def test_a_loss_in_a_shuffle_is_accepted_unless_it_is_of_pieces(start_cluster):
    cluster = start_cluster(3, timeout=TIMEOUT)
    store, doomed = cluster.connect(0), cluster.connect(1)
    job = store.job("cohort", copies=1)
    shuffle = doomed.shuffle(job, "by-region", 2, 1, nodes=[doomed.node])
    for producer in range(2):
        doomed.write_shuffle(shuffle, producer, [(0, b"reads")])
    cluster.nodes[1].kill()
    wait_until(lambda: store.jobs()[0].lost >= 4, "the loss is noticed")
    accept = [PROGRAM, "jobs", "--socket", cluster.nodes[0].socket, "--accept-loss", "cohort"]
    refused = run(*accept)
    assert refused.returncode == 1
    assert 'shuffle "by-region" has lost pieces of producers 0, 1' in refused.stderr
    with pytest.raises(plasmid.KeyExists):
        store.write_shuffle(shuffle, 0, [(0, b"other")])
    for producer in range(2):
        assert store.write_shuffle(shuffle, producer, [(0, b"reads")]) is False
    run(*accept, check=True)
    wait_for_counts(store, job, lost=0, in_doubt=False)
    assert store.shuffle(job, "by-region", 2, 1) == shuffle
    assert list(store.read_shuffle(shuffle, 0)) == [(0, b"reads"), (1, b"reads")]
