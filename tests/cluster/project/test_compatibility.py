"""Refs, dataset names and stored values of earlier versions still load.

They are 1.0 (28e99c7), 1.1 (e183981d), 2.0 (7a9034e6) and an early 2.1 (ad41a415).
The samples are the output of those versions' own code, so never make them again with a later one.
"""

import pickle
import sys
from pathlib import Path

import numpy as np
import pytest

import plasmid

# Versions 1.0 and 1.1 give these for the same ref.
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


def stored(sample: str) -> bytes:
    return (Path(__file__).with_name("old_values") / f"{sample}.bin").read_bytes()


@pytest.mark.parametrize("version", ["1.0", "1.1", "2.0", "2.1-early"])
def test_an_old_value_loads(here, there, version):
    value = there.get_value(here.put(stored(version)))
    assert value.pop("text") == "GATTACA"
    assert value.pop("times") == np.datetime64("2027-01-05")
    assert {name: array.tolist() for name, array in value.items()} == {
        "array": [[0, 1, 2], [3, 4, 5]],
        "strided": [0, 2, 4],
        "broadcast": [[0, 1], [0, 1]],
        "masked": [None, 2],
    }


@pytest.mark.parametrize("version", ["2.0", "2.1-early"])
def test_an_old_table_loads_whole_and_by_columns(here, there, version):
    both = {"position": [1, 2, 3], "base": ["A", "C", None]}
    for kind, columns in {
        "arrow": both,
        "polars": both,
        "numbers": {"position": [1, 2, 3]},
    }.items():
        ref = here.put(stored(f"{version}-{kind}"))
        for names in None, *([name] for name in columns):
            table = there.get_value(ref, columns=names)
            found = table.to_dict(as_series=False) if kind == "polars" else table.to_pydict()
            assert found == {name: columns[name] for name in names or columns}


@pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="the samples have its bytecode")
@pytest.mark.parametrize("runtime", ["parsl", "ray", "distributed"])
def test_an_old_result_with_a_scripts_classes_loads(
    cluster, here, start_worker, monkeypatch, runtime
):
    """Before 2.1, a value had only their names."""
    script = """
        __import__(sys.argv[2])
        store, ref = plasmid.connect(), plasmid.Ref.parse(sys.argv[1])
        one, two, call, double = store.get_value(ref)
        assert (one.name(), call.name(), double(two.position)) == ("Snp", "Call", 4)
        assert one == type(two)(1)

        @plasmid.task
        def first_of(one, other):
            assert one[0] == other[0]
            return one[0]

        with store.job("again") as job:
            assert store.get_value(first_of(ref, ref, job=job)).position == 1
    """
    ref = here.put(stored(f"2.1-early-{runtime}"))
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[0].socket))
    assert start_worker(script, ref, runtime).wait() == 0
