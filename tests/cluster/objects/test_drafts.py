"""Writing in place."""

import shutil

import numpy as np
import pytest

import plasmid
from support import KIB, MIB, random_bytes, wait_until_empty


@pytest.mark.parametrize("size", [0, 1, 4 * KIB + 1, 3 * MIB])
def test_a_draft_is_sealed_at_the_end_of_its_block(here, there, size):
    data = random_bytes(size)
    with here.create(size) as draft:
        draft.buffer[:] = data
    assert there.get(draft.ref) == data


@pytest.mark.parametrize("size", [100, MIB, 8 * MIB + 5, 40 * MIB])
@pytest.mark.parametrize("kept", [0, 3], ids=["one hole", "several holes"])
def test_a_draft_begins_as_zeros_whatever_had_its_room(here, size, kept):
    earlier = [here.put(b"\xff" * part) for part in [15 * MIB, KIB] * 4]
    views = here.get_many(earlier[1::2][:kept])
    here.free(earlier)
    with here.create(size) as draft:
        assert not np.frombuffer(draft.buffer, "u1").any()
    assert not np.frombuffer(here.get(draft.ref), "u1").any()
    assert views == [b"\xff" * KIB] * kept


def test_a_draft_may_be_sealed_by_hand(here):
    with here.create(2) as draft:
        draft.buffer[:] = b"ok"
        ref = draft.seal()
    assert draft.ref == draft.seal() == ref
    assert here.get(ref) == b"ok"


def test_an_exception_drops_the_draft(here):
    with pytest.raises(KeyError), here.create(MIB) as draft:
        raise KeyError
    wait_until_empty(here)
    with pytest.raises(plasmid.InvalidArgument, match="no ref until it is sealed"):
        _ = draft.ref
    with pytest.raises(plasmid.InvalidArgument, match="discarded"):
        draft.seal()


def test_forgotten_drafts_give_their_space_back(here):
    for _ in range(5):
        here.create(40 * MIB)
    wait_until_empty(here)


def test_a_buffer_kept_from_a_discarded_draft_reaches_no_later_object(here):
    draft = here.create(40 * MIB)
    kept = draft.buffer
    draft.discard()
    data = random_bytes(40 * MIB)
    ref = here.put(data)
    kept[:] = bytes(40 * MIB)
    assert here.get(ref) == data


def test_a_draft_cannot_be_sealed_after_its_store_is_closed(here):
    draft = here.create(MIB)
    here.close()
    draft.buffer[:5] = b"quiet"
    with pytest.raises(plasmid.Error):
        draft.seal()


@pytest.mark.skipif(shutil.disk_usage("/dev/shm").free < 8192 * MIB, reason="it takes 2 GiB")
def test_a_call_waits_for_as_long_as_a_dropped_draft_is_given_new_pages(start_cluster):
    """That takes seconds in all, and a few milliseconds for each slice."""
    store = start_cluster(1, store="2100MiB", timeout=10, full_timeout=1).connect()
    store.create(2000 * MIB).discard()
    store.create(2000 * MIB)


@pytest.mark.parametrize("end", ["seal", "discard"])
@pytest.mark.parametrize("count", [100, MIB])
def test_an_array_that_keeps_no_export_outlives_its_draft_and_reaches_no_object(here, count, end):
    """Unlike np.frombuffer, np.ndarray keeps only the address and the exporter."""
    old = np.ndarray(count, "i8", buffer=(draft := here.create(8 * count)).buffer)
    old[:] = 1
    getattr(draft, end)()
    with here.create(8 * count) as later:
        np.frombuffer(later.buffer, "i8")[:] = 2
        old[:] = 7
    assert (np.frombuffer(here.get(later.ref), "i8") == 2).all()
    if end == "seal":
        assert (np.frombuffer(here.get(draft.ref), "i8") == 1).all()
    del draft
    assert old.sum() == 7 * count


def test_a_draft_gives_its_memory_only_through_its_buffer(here):
    """An array over the Draft itself would not keep the memory mapped."""
    with here.create(8) as draft, pytest.raises(TypeError):
        np.ndarray(1, "i8", buffer=draft)
