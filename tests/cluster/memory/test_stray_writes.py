"""Writes land only where they were meant to, and what is stored is what its ref says."""

import contextlib
import ctypes
import mmap
import os
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ClassVar

import numpy as np
import pytest

import plasmid
from plasmid import values
from support import KIB, MIB, wait_until, wait_until_empty


@pytest.mark.parametrize("size", [16 * KIB, 200 * KIB, 3 * MIB, 33 * MIB + 1])
@pytest.mark.parametrize("call", ["put", "put_value", "seal"])
def test_an_object_whose_buffer_was_changing_can_be_read(here, there, call, size):
    for _ in range(2 if size > 4 * MIB else 10):
        draft = here.create(size if call == "seal" else 0)
        array = np.frombuffer(draft.buffer if call == "seal" else bytearray(size), np.uint8)
        rows = np.lib.stride_tricks.as_strided(
            array[::61], (max(1, 8 * MIB // size), size // 61), (0, 61)
        )
        began, done = threading.Event(), threading.Event()

        def change(rows=rows, began=began, done=done) -> None:
            while not done.is_set():
                began.set()
                rows[:] = np.arange(len(rows), dtype=np.uint8)[:, None] + os.urandom(1)[0]

        (thread := threading.Thread(target=change)).start()
        began.wait()
        try:
            ref = draft.seal() if call == "seal" else getattr(here, call)(array)
        finally:
            done.set()
            thread.join()
        assert there.get(ref) == here.get(ref)
        here.free(ref)
        draft.discard()


def test_a_batch_that_fills_holes_leaves_its_neighbours_and_no_writable_mapping(start_cluster):
    def writable_mappings() -> list[str]:
        lines = Path("/proc/self/maps").read_text().splitlines()
        return [line for line in lines if " rw-s " in line and "/dev/shm" in line]

    store = start_cluster(1, store="64MiB").connect(0)
    before = writable_mappings()
    kept, holes = {}, []
    for number in range(20):
        neighbour = os.urandom(1000 + number)
        kept[store.put(neighbour)] = neighbour
        holes.append(store.put(bytes(300_001 + 90_000 * number)))
    store.free(holes)
    sizes = (300_000 ** np.random.default_rng(0).random(1500)).astype(int) - 1
    objects = [os.urandom(size) for size in sizes]
    kept.update(zip(store.put_many(objects), objects, strict=True))
    assert writable_mappings() == before
    assert store.get_many(list(kept)) == list(kept.values())


class PinnedPages:
    """Has the kernel hold a buffer's pages for writing, as it does for a direct read.

    A buffer that is registered with io_uring is held so, and can be written to at a chosen moment.
    """

    _SETUP, _ENTER, _REGISTER, _READ_FIXED = 425, 426, 427, 4
    open_rings: ClassVar[set[int]] = set()

    def __init__(self, buffer: memoryview) -> None:
        self._parameters = ctypes.create_string_buffer(120)
        self._ring = self._call(self._SETUP, 1, ctypes.addressof(self._parameters))
        self.open_rings.add(self._ring)
        self._address = np.frombuffer(buffer, np.uint8).ctypes.data
        self._size = len(buffer)
        vector = (ctypes.c_uint64 * 2)(self._address, self._size)
        self._call(self._REGISTER, self._ring, 0, ctypes.addressof(vector), 1)

    @staticmethod
    def _call(*words: int) -> int:
        result = ctypes.CDLL(None).syscall(*map(ctypes.c_long, words))
        if result < 0:
            pytest.skip("io_uring cannot hold pages here")
        return result

    def write_zeros_and_let_go(self) -> None:
        tail = struct.unpack_from("I", self._parameters, 44)[0]
        with (
            open("/dev/zero", "rb") as zeros,
            mmap.mmap(self._ring, 4096) as queue,
            mmap.mmap(self._ring, 64, offset=0x10000000) as entries,
        ):
            entry = (self._READ_FIXED, zeros.fileno(), 0, self._address, self._size)
            entries[:28] = struct.pack("B3xiQQI", *entry)
            queue[tail : tail + 4] = struct.pack("I", 1)
            self._call(self._ENTER, self._ring, 1, 1, 1, 0, 0)
        self.open_rings.remove(self._ring)
        os.close(self._ring)


@pytest.fixture(autouse=True)
def closed_rings():
    """Pages that a failed test left pinned would keep every later test from watching tmpfs."""
    yield
    while PinnedPages.open_rings:
        os.close(PinnedPages.open_rings.pop())


@pytest.mark.parametrize("ending", ["discard", "close"])
@pytest.mark.parametrize("size", [64 * KIB, 4 * MIB])
def test_a_device_that_writes_to_a_dropped_draft_hits_no_other_object(start_cluster, size, ending):
    cluster = start_cluster(1, store="16MiB")
    writer, other = cluster.connect(0), cluster.connect(0)
    draft = writer.create(size)
    pinned = PinnedPages(draft.buffer)
    draft.discard() if ending == "discard" else writer.close()
    if size > 2 * MIB:  # A smaller one shares its huge page, and must wait for the device.
        wait_until_empty(other)
    elif ending == "discard":
        writer.stats()
    else:
        wait_until(lambda: other.stats()["workers"] == 1, "the node has seen it")
    refs = other.put_many([b"A" * 60 * KIB] * 150)
    pinned.write_zeros_and_let_go()
    assert all(view == b"A" * 60 * KIB for view in other.get_many(refs))
    other.free(refs)
    wait_until_empty(other)


@pytest.mark.parametrize("size", [64 * KIB, 4 * MIB, 10 * MIB])
def test_a_device_that_writes_to_a_sealed_draft_changes_nothing(start_cluster, size):
    here = start_cluster(1, store="16MiB").connect(0)
    with here.create(size) as draft:
        draft.buffer[:] = b"A" * size
        pinned = PinnedPages(draft.buffer)
    with here.get(draft.ref) as view:
        pinned.write_zeros_and_let_go()
        assert bytes(view).count(b"A") == size
    here.free(draft.ref)
    wait_until_empty(here)


def test_a_seal_that_has_no_room_to_leave_a_device_is_sound_or_fails(start_cluster):
    here = start_cluster(1, store="16MiB", full_timeout="300ms").connect(0)
    draft = here.create(MIB)
    pinned = PinnedPages(draft.buffer)
    draft.buffer[:] = b"A" * MIB
    other = here.put(b"B" * (14 * MIB + 512 * KIB))
    refs = []
    with contextlib.suppress(plasmid.StoreFull):  # Its room comes back only from small pages.
        refs.append(draft.seal())
    pinned.write_zeros_and_let_go()
    assert all(bytes(here.get(ref, verify=False)).count(b"A") == MIB for ref in refs)
    here.free([other, *refs])
    wait_until_empty(here)


def test_a_buffer_that_was_registered_at_a_drafts_addresses_before_fails_no_seal(start_cluster):
    cluster = start_cluster(1, store="16MiB", full_timeout="2s")
    here, size = cluster.connect(0), 9 * MIB
    with ThreadPoolExecutor(1) as thread:
        thread.submit(here.stats).result()  # Its stack must not take the addresses.
        # The draft will get the addresses of one of these.
        unmapped = [mmap.mmap(-1, size, mmap.MAP_PRIVATE) for _ in range(12)]
        starts = [np.frombuffer(one, np.uint8).ctypes.data + size // 2 for one in unmapped]
        pins = [PinnedPages(memoryview((ctypes.c_char * KIB).from_address(at))) for at in starts]
        del unmapped
        draft = here.create(size)
        draft.buffer[:] = b"A" * size
        waiting = thread.submit(here.put, bytes(size))
        wait_until(lambda: here.stats()["waiting_for_room"] > 0, "the put waits")
        ref = draft.seal()
        for pinned in pins:
            pinned.write_zeros_and_let_go()
        assert bytes(here.get(ref)).count(b"A") == size
        here.free(ref)
        waiting.exception()


def test_a_registered_draft_is_sound_although_earlier_buffers_are_still_listed(start_cluster):
    here, size = start_cluster(1, store="16MiB").connect(0), 10 * MIB
    # But for these, the draft would get the addresses of one of them.
    unmapped = [mmap.mmap(-1, size, mmap.MAP_PRIVATE) for _ in range(12)]
    starts = [np.frombuffer(one, np.uint8).ctypes.data + size // 2 for one in unmapped]
    pins = [PinnedPages(memoryview((ctypes.c_char * KIB).from_address(at))) for at in starts]
    del unmapped
    with here.create(size) as draft:
        draft.buffer[:] = b"A" * size
        pins.append(PinnedPages(draft.buffer))
    with here.get(draft.ref) as view:
        for pinned in pins:
            pinned.write_zeros_and_let_go()
        assert bytes(view).count(b"A") == size


def seal_while_registered(store, size: int) -> None:
    with store.create(size) as draft:
        draft.buffer[:] = b"A" * size
        pinned = PinnedPages(draft.buffer)
    with store.get(draft.ref) as view:
        pinned.write_zeros_and_let_go()
        assert bytes(view).count(b"A") == size


@pytest.mark.parametrize("size", [9 * MIB, 9 * MIB + 5, 13 * MIB])
def test_a_registered_draft_that_ends_within_a_huge_page_can_be_sealed(start_cluster, size):
    seal_while_registered(start_cluster(1, store="16MiB", full_timeout="10s").connect(0), size)


def test_a_registered_draft_that_shares_a_huge_page_with_an_object_can_be_sealed(start_cluster):
    here = start_cluster(1, store="16MiB", full_timeout="1s").connect(0)
    here.put(bytes(MIB))
    seal_while_registered(here, 9 * MIB)


def test_a_device_that_does_not_list_its_pages_changes_no_sealed_draft(start_cluster):
    here, libc = start_cluster(1, store="16MiB").connect(0), ctypes.CDLL(None)
    libc.mremap.restype = ctypes.c_void_p
    with here.create(size := 10 * MIB) as draft:
        draft.buffer[:] = b"A" * size
        address = np.frombuffer(draft.buffer, np.uint8).ctypes.data
        alias = libc.mremap(*map(ctypes.c_long, (address, 0, size, 1)))  # The same pages again.
        pinned = PinnedPages(memoryview((ctypes.c_char * size).from_address(alias)))
        libc.munmap(*map(ctypes.c_long, (alias, size)))
    with here.get(draft.ref) as view:
        pinned.write_zeros_and_let_go()
        assert bytes(view).count(b"A") == size


@pytest.mark.parametrize("size", [100, MIB, 2 * MIB, 5 * MIB + 5, 21 * MIB])
def test_a_draft_between_objects_in_a_full_store_leaves_its_device(start_cluster, size):
    cluster = start_cluster(2, store="32MiB", full_timeout="1s")
    here, there, data = cluster.connect(0), cluster.connect(1), os.urandom(size)
    before = here.get(here.put(b"B" * 300 * KIB))
    draft = here.create(size)
    after = here.get(here.put(b"C" * (32 * MIB - size - 320 * KIB)))
    draft.buffer[:] = data
    pinned = PinnedPages(draft.buffer)
    with here.get(draft.seal()) as view:
        pinned.write_zeros_and_let_go()
        assert bytes(view) == data == bytes(there.get(draft.ref))
    assert bytes(before).count(b"B") == len(before) and bytes(after).count(b"C") == len(after)


def test_a_draft_that_is_sealed_during_a_direct_read_is_sound(cluster, start_worker, tmp_path):
    script = """
        import resource, threading
        store = plasmid.connect(sys.argv[1])
        file = os.open(sys.argv[2], os.O_RDONLY | os.O_DIRECT)
        blocks = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_inblock
        for _ in range(10):
            draft, before = store.create(16 << 20), blocks()
            reader = threading.Thread(target=os.preadv, args=(file, [draft.buffer], 0))
            draft.buffer[:] = bytes(16 << 20)
            reader.start()
            while reader.is_alive() and blocks() < before + (8 << 20) // 512:
                pass
            ref = draft.seal()
            reader.join()
            store.get(ref)
            store.free(ref)
            while store.stats()["store_used_bytes"]:
                pass
    """
    (path := tmp_path / "reads").write_bytes(b"A" * 16 * MIB)
    try:
        os.close(os.open(path, os.O_RDONLY | os.O_DIRECT))
    except OSError:
        pytest.skip("this file system has no direct reads")
    assert start_worker(script, cluster.nodes[0].socket, path).communicate() == ("", "")


def test_writable_values_from_one_view_are_apart(here):
    view = here.get(ref := here.put_value(np.zeros(100_000)))
    first, second = (values.loads(view, writable=True) for _ in range(2))
    first[0] = 1
    del view
    here.free([ref, here.put(b"x" * MIB)])
    assert first.sum() == 1 and not second.any()
    del first, second
    wait_until_empty(here)


@pytest.mark.parametrize(
    "array",
    [
        np.frombuffer(bytes(800)),
        np.frombuffer(bytes(800)).reshape(10, 10).T,
        np.frombuffer(bytes(800), "M8[s]"),
        np.broadcast_to(np.zeros(10), (10, 10)),
    ],
    ids=["plain", "fortran", "times", "broadcast"],
)
def test_an_array_that_was_read_only_can_be_got_writable(here, array):
    ref = here.put_value([array, array])
    first, again = here.get_value(ref, writable=True)
    assert first is again and np.array_equal(first, array)
    first.flat[0] = np.ones(1, array.dtype)[0]
    assert np.count_nonzero(first) == 1
    assert not here.get_value(ref)[0].flags.writeable
