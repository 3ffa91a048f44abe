"""Refs, dataset names and stored values of versions 1.0 (28e99c7) and 1.1 (e183981d) still load.

The samples are the output of those versions' own code, so never make them again with a later one.
"""

import pickle
from pathlib import Path

import numpy as np
import pytest

import plasmid

# Both versions give these for the same ref.
REF_TEXT = (
    "plasmid:pyEKj1IQ4AkqAAAAAAAAAABe0LIAAAAA777-ys767f4AAAAAAAAAAAAA__9_AAABWBsAAAAAAAAAAAAA__9_"
    "AAABWRsAAAAA7TF9QN1br_8"
)
REF_BYTES = bytes.fromhex(
    "a7210a8f5210e0092a00000000000000005ed0b200000000efbefecacefaedfe00000000000000000000ffff"
    "7f000001581b00000000000000000000ffff7f000001591b00000000ed317d40dd5bafff"
)
DATASET_NAME = "dataset-03608d58191e5a79c2e2ae5d82999444"


def test_an_old_ref_loads_from_its_text_its_bytes_and_its_pickle():
    pickled = b"cplasmid\nRef\n%bR." % pickle.dumps((REF_BYTES,), 3)[2:-1]
    for ref in (plasmid.Ref.parse(REF_TEXT), plasmid.Ref(REF_BYTES), pickle.loads(pickled)):
        assert (ref.size, ref.home) == (3_000_000_000, "127.0.0.1:7001")
        assert (str(ref), bytes(ref)) == (REF_TEXT, REF_BYTES)


def test_an_old_dataset_name_is_a_lost_dataset_and_not_a_missing_path(start_cluster):
    store = start_cluster(2, timeout=2).connect(0)
    with pytest.raises(plasmid.ObjectLost, match=DATASET_NAME):
        plasmid.datasets.open(store, DATASET_NAME)


@pytest.mark.parametrize("version", ["1.0", "1.1"])
def test_an_old_value_loads(here, there, version):
    stored = Path(__file__).with_name("old_values") / f"{version}.bin"
    value = there.get_value(here.put(stored.read_bytes()))
    assert value.pop("text") == "GATTACA"
    assert value.pop("times") == np.datetime64("2027-01-05")
    assert {name: array.tolist() for name, array in value.items()} == {
        "array": [[0, 1, 2], [3, 4, 5]],
        "strided": [0, 2, 4],
        "broadcast": [[0, 1], [0, 1]],
        "masked": [None, 2],
    }
