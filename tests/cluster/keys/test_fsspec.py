"""plasmid://JOB/KEY, for fsspec and the libraries that use it."""

import contextlib
import itertools
import pickle

import fsspec
import numpy as np
import pandas as pd
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
import zarr
from fsspec.tests import abstract

import plasmid
from faults import TIMEOUT
from support import KIB, MIB, pattern


@pytest.fixture(autouse=True)
def no_connection_outlasts_its_test(monkeypatch):
    """fsspec keeps its filesystems for good."""
    connect = plasmid.connect
    with contextlib.ExitStack() as stores:
        monkeypatch.setattr(plasmid, "connect", lambda path: stores.enter_context(connect(path)))
        yield


class TestByFsspec(
    abstract.AbstractFixtures,
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractOpenTests,
    abstract.AbstractPipeTests,
    abstract.AbstractPutTests,
):
    @pytest.fixture(scope="class")
    @classmethod
    def fs(cls):
        with plasmid.LocalCluster(1, store="16MiB", timeout="10m") as cluster:
            yield fsspec.filesystem("plasmid", socket=cluster.nodes[0].socket)

    @pytest.fixture
    def fs_path(self, fs):
        with fs.store.job("cohort") as job:
            yield job.label

    @pytest.fixture
    def supports_empty_directories(self):
        return False


@pytest.fixture
def fs(cluster, here, monkeypatch):
    """On a node that has none of the job's objects."""
    monkeypatch.setenv("PLASMID_SOCKET", cluster.nodes[1].socket)
    here.job("cohort", copies=1)
    return fsspec.filesystem("plasmid")


@pytest.fixture
def elsewhere(cluster):
    return {"socket": cluster.nodes[0].socket}


def received_by(store, call) -> tuple:
    before = store.stats()["received_bytes"]
    return call(), store.stats()["received_bytes"] - before


def test_pandas_and_arrow_fetch_only_the_columns_and_rows_that_they_need(fs, elsewhere, there):
    random = np.random.default_rng(1)
    frame = pd.DataFrame({f"c{column}": random.random(100_000) for column in range(20)})
    url = "plasmid://cohort/calls/part-0.parquet"
    frame.to_parquet(url, row_group_size=25_000, use_dictionary=False, storage_options=elsewhere)
    read, moved = received_by(there, lambda: pd.read_parquet(url, columns=["c7"]))
    assert read.equals(frame[["c7"]]) and 800_000 < moved < 1_300_000
    with fsspec.open(url) as file:
        group, moved = received_by(there, lambda: pq.ParquetFile(file).read_row_group(2, ["c3"]))
    assert group["c3"].to_pylist() == list(frame["c3"][50_000:75_000]) and moved < 400_000
    assert pyarrow.dataset.dataset("cohort/calls", filesystem=fs).count_rows() == len(frame)
    assert pq.read_table(f"fsspec+{url}", columns=["c0"]).num_rows == len(frame)
    frame[:999].to_csv("plasmid://cohort/few.csv.gz", index=False)
    assert np.allclose(pd.read_csv("plasmid://cohort/few.csv.gz"), frame[:999])


def test_zarr_fetches_one_chunk_of_a_shard(fs, elsewhere, there):
    data = np.random.default_rng(1).random((1000, 1000))
    url = "plasmid://cohort/depths"
    zarr.create_array(
        url, data=data, chunks=(100, 100), shards=(500, 500), storage_options=elsewhere
    )
    array = zarr.open_array(url, mode="r")
    corner, moved = received_by(there, lambda: array[610:620, 10:20])
    assert (corner == data[610:620, 10:20]).all() and 50_000 < moved < 100_000
    assert (pickle.loads(pickle.dumps(array))[:] == data).all()


def test_what_is_lost_or_has_ended_is_not_taken_for_an_absent_key(start_cluster):
    cluster = start_cluster(2, timeout=TIMEOUT)
    job = cluster.connect(1).job("cohort", copies=1, detached=True)
    there, here = ({"socket": node.socket} for node in reversed(cluster.nodes))
    url = "plasmid://cohort/depths"
    zarr.create_array(url, data=np.arange(1, 9), storage_options=there)
    array = zarr.open_array(url, mode="r", storage_options=here)
    cluster.nodes[1].restart()
    with pytest.raises(plasmid.ObjectLost):
        array[:]
    cluster.connect(0).end_job(job)
    for _ in range(2):
        with pytest.raises(plasmid.JobEnded):
            array[:]
    cluster.catalog.kill()
    with pytest.raises(plasmid.NodeUnreachable):
        fsspec.filesystem("plasmid", **here).exists("cohort/depths")


def test_ranges_are_as_in_a_slice(fs):
    fs.pipe_file("cohort/k", data := pattern(1, MIB))
    for start, end in itertools.product([None, 0, 5, -5, 300 * KIB, 2 * MIB, -2 * MIB], repeat=2):
        assert fs.cat_file("plasmid://cohort/k", start, end) == data[start:end]


def test_a_key_keeps_its_bytes_unless_overwriting_is_asked_for(fs):
    for _ in range(2):
        with fsspec.open("plasmid://cohort/k", "wt") as file:
            file.write("GATTACA")
    with pytest.raises(FileExistsError, match="overwrite=True"), fs.open("cohort/k", "wb") as file:
        file.write(b"other")
    assert fs.cat("cohort/k") == b"GATTACA"
    with fsspec.open("plasmid://cohort/k", "wb", overwrite=True) as file:
        file.write(b"other")
    assert fs.cat("cohort/k") == b"other"
    for url in ("plasmid://cohort/absent", "plasmid://mistyped/k"):
        with pytest.raises(FileNotFoundError):
            fsspec.open(url).open()


def test_an_overwritten_key_always_has_the_old_bytes_or_the_new(fs, here, elsewhere, background):
    here.job("small", quota="1MiB")
    writer = fsspec.filesystem("plasmid", overwrite=True, **elsewhere)
    writer.pipe("small/k", b"old")
    with pytest.raises(plasmid.StoreFull):
        writer.pipe("small/k", bytes(2 * MIB))
    assert fs.cat("small/k") == b"old"
    writing = background(lambda: [writer.pipe("small/k", b"%03d" % count) for count in range(50)])
    while not writing.done():
        assert len(fs.cat_file("small/k")) == 3
    writing.result()
    assert fs.cat("small/k") == b"049" and len(here.refs(here.jobs()[1])) == 1


def test_a_key_that_is_moved_onto_itself_stays(fs, here):
    fs.pipe("cohort/d/k", b"GATTACA")
    for target in (f"{here.jobs()[0].id}/d/k", "cohort/d/"):
        with pytest.raises(OSError, match="the same key"):
            fs.mv("cohort/d/k", target)
    assert fs.cat("cohort/d/k") == b"GATTACA"


def test_an_exit_with_success_is_no_error(fs):
    with pytest.raises(SystemExit), fs.open("cohort/k", "wb") as file:
        file.write(b"GATTACA")
        raise SystemExit(0)
    assert fs.cat("cohort/k") == b"GATTACA"


def test_a_file_that_an_error_closes_is_not_saved(fs):
    with (
        pytest.warns(UserWarning, match="not saved"),
        pytest.raises(ZeroDivisionError),
        fsspec.open("plasmid://cohort/k", "wb") as file,
    ):
        file.write(bytes(MIB))
        file.write(bytes(1 // 0))
    assert fs.ls("cohort") == []
