"""A ref is a small immutable value."""

import copy
import pickle

import pytest

import plasmid
from plasmid import Ref


def test_a_ref_survives_text_bytes_and_pickle(here, there):
    ref = here.put(b"GATTACA")
    pickled = [pickle.dumps(ref, protocol) for protocol in range(pickle.HIGHEST_PROTOCOL + 1)]
    forms = [Ref.parse(str(ref)), Ref.from_bytes(bytes(ref)), copy.deepcopy(ref)]
    for form in (*forms, *map(pickle.loads, pickled)):
        assert form == ref and hash(form) == hash(ref)
        assert there.get(form) == b"GATTACA"
    assert len(bytes(ref)) <= 100
    assert "7 bytes" in repr(ref)


def test_equal_bytes_make_different_objects(here):
    refs = here.put_many([b"same"] * 1000)
    assert len(set(refs)) == len(set(map(hash, refs))) == 1000
    assert refs[0] != refs[1] and refs[0] != str(refs[0])


def test_a_ref_cannot_be_changed(here):
    with pytest.raises(AttributeError):
        here.put(b"x").size = 2


def test_a_ref_with_any_bit_flipped_or_any_tail_cut_is_refused(here):
    good = bytes(here.put(b"x"))
    number = int.from_bytes(good)
    flipped = [(number ^ 1 << bit).to_bytes(len(good)) for bit in range(8 * len(good))]
    for bad in (*flipped, *(good[:end] for end in range(len(good))), good + b"\0"):
        with pytest.raises(plasmid.InvalidArgument):
            Ref.from_bytes(bad)


def test_handles_say_what_state_they_are_in(here, there):
    with here.scope() as scope:
        refs = here.put_many([b"AC", b"GT"])
        stream, push = here.stream(refs), here.push(refs, there.node)
        next(stream), push.wait(), scope.keep(refs[0])
        assert list(map(repr, [scope, stream, push])) == [
            "<plasmid.Scope of 2 objects, 1 kept>",
            "<plasmid.Stream, 1 objects given>",
            "<plasmid.Push, done>",
        ]
