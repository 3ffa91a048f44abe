"""plasmid://JOB/KEY, for fsspec and the libraries that use it."""

import functools
import itertools
import pickle

import fsspec
import numpy as np
import pandas as pd
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest
import zarr
from fsspec.callbacks import Callback
from fsspec.tests import abstract

import plasmid
from faults import TIMEOUT
from support import KIB, MIB, pattern, write_tree

pytestmark = pytest.mark.usefixtures("closes_connections")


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
    with pytest.raises(FileNotFoundError):
        fsspec.open("plasmid://cohort/absent").open()
    with pytest.raises(plasmid.JobEnded, match="no job has"):
        fsspec.open("plasmid://mistyped/k").open()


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


def test_an_absent_job_is_never_taken_for_absent_keys(fs, here):
    zarr.create_array("plasmid://cohort/depths", data=np.arange(1, 9))
    sent = pickle.dumps(zarr.open_array("plasmid://cohort/depths", mode="r"))
    here.put(b"A", job=here.job("other"), key="d/k")
    here.end_job(here.jobs()[0])
    type(fs).clear_instance_cache()
    fresh = fsspec.filesystem("plasmid")
    for call in (
        lambda: pickle.loads(sent)[:],
        lambda: fresh.exists("cohort/depths"),
        lambda: fresh.find("cohort"),
        lambda: fresh.glob("cohort/*"),
        lambda: list(fresh.walk("cohort")),
        lambda: fresh.copy("other/d", "cohort/d", recursive=True),
    ):
        with pytest.raises(plasmid.JobEnded):
            call()
    assert not fresh.exists("cohort") and fresh.isdir("other")


def test_a_label_is_resolved_anew_for_each_call(fs, here):
    fs.pipe("cohort/k", b"first")
    (first,) = here.jobs()
    second = here.job("cohort")
    for call in (lambda: fs.pipe("cohort/new", b"second"), lambda: fs.cat("cohort/k")):
        with pytest.raises(plasmid.InvalidArgument, match="2 jobs"):
            call()
    here.end_job(first)
    fs.pipe("cohort/new", b"second")
    assert list(here.keys(second)) == ["new"]


class Meanwhile(Callback):
    """Calls `then` before the second file of a call."""

    def __init__(self, then):
        super().__init__()
        self.steps = iter([lambda: None, then])

    def branched(self, *paths):
        next(self.steps)()
        return Callback()


@pytest.mark.parametrize("call", ["open", "put", "get", "rm", "walk"])
def test_a_call_never_goes_on_in_the_next_job_of_its_label(fs, here, scratch, monkeypatch, call):
    keys, later = ["d/a", "d/e/b"], []
    here.put_many([b"old", b"old"], job=here.jobs()[0], keys=keys)
    write_tree(scratch, {"x": b"old", "y": b"old"})

    def run_again():
        if not later:
            here.end_job(here.jobs()[0])
            later.append(here.job("cohort"))
            here.put_many([b"new", b"new"], job=later[0], keys=keys)

    with pytest.raises(plasmid.JobEnded):
        if call == "open":
            with fs.open("cohort/late", "wb"):
                run_again()
        elif call == "put":
            fs.put(f"{scratch}/*", "cohort/late/", callback=Meanwhile(run_again))
        elif call == "get":
            fs.get(["cohort/d/a", "cohort/d/e/b"], f"{scratch}/", callback=Meanwhile(run_again))
        elif call == "rm":
            expand = fs.expand_path
            monkeypatch.setattr(
                fs, "expand_path", lambda *a, **k: (expand(*a, **k), run_again())[0]
            )
            fs.rm("cohort/d", recursive=True)
        else:
            for _ in fs.walk("cohort/d"):
                run_again()
    assert list(here.keys(later[0])) == keys


def test_a_move_frees_only_what_it_has_copied(fs, here, monkeypatch):
    fs.pipe({"cohort/inbox/a": b"A", "cohort/inbox/b": b"C"})
    (job,) = here.jobs()
    here.put(b"", job=job, key="inbox/empty/")
    with pytest.raises(ValueError, match="into itself"):
        fs.mv(f"{job.id}/inbox", "cohort/inbox/old", recursive=True)
    copy = fs.cp_file
    write_late = functools.partial(here.put, b"G", job=job, key="inbox/late")
    monkeypatch.setattr(fs, "cp_file", lambda *paths: (copy(*paths), write_late()))
    fs.mv("cohort/inbox", "cohort/batch", recursive=True)
    assert list(here.keys(job)) == ["batch/a", "batch/b", "batch/empty/", "inbox/late"]
    fs.rm("cohort/batch", recursive=True)
    assert list(here.keys(job)) == ["inbox/late"]


def test_a_move_never_replaces_its_own_files(fs):
    files = {"cohort/a/x": b"1", "cohort/a/a/x": b"2", "cohort/b/x": b"3"}
    fs = fsspec.filesystem("plasmid", overwrite=True)
    fs.pipe(files)
    for source, target in (
        ("cohort/a/", "cohort"),
        (["cohort/a/x", "cohort/b/x"], "cohort/c/"),
        (["cohort/a/x", "cohort/b/x"], ["cohort/b/x", "cohort/a/x"]),
    ):
        with pytest.raises(OSError, match="its own"):
            fs.mv(source, target, recursive=True)
        assert fs.cat(list(files)) == files


def test_the_root_is_searched_and_never_removed(fs, here):
    jobs = [here.jobs()[0], here.job("other")]
    here.put(b"detached", detached=True)
    paths = sorted(f"{job.id}/d/calls.csv" for job in jobs)
    fs.pipe(dict.fromkeys(paths, b"pos"))
    assert fs.glob("*/d/*.csv") == fs.glob("**/*.csv") == fs.find("") == paths and fs.du("") == 6
    for call in (lambda: fs.glob("coh*/d/*"), lambda: fs.rm("plasmid://", recursive=True)):
        with pytest.raises(ValueError, match="job"):
            call()
    assert fs.find("") == paths


def test_a_key_that_is_also_a_directory_hides_nothing(fs):
    fs.pipe({"cohort/a": b"A", "cohort/a/b": b"C"})
    assert fs.find("cohort") == fs.find("cohort/a") == ["cohort/a", "cohort/a/b"]
    assert list(fs.walk("cohort")) == [("cohort", ["a"], ["a"]), ("cohort/a", [], ["b"])]


@pytest.mark.parametrize("key", ["done/", "a//b", "/a"])
def test_a_key_that_no_path_leads_to_is_not_passed_over(fs, here, key):
    here.put(b"A", job=here.jobs()[0], key=key)
    with pytest.raises(plasmid.InvalidArgument, match="no path"):
        list(fs.walk("cohort"))


@pytest.mark.parametrize("cache", ["readahead", "blockcache", "none"])
def test_an_open_file_and_its_pickled_copy_stay_with_their_object(fs, cache):
    fs.pipe("cohort/k", data := pattern(1, MIB))
    with fs.open("cohort/k", cache_type=cache) as file:
        file.read(10)
        sent = pickle.dumps(file)
        assert pickle.loads(sent).read() == data[10:]
        fs.pipe("cohort/k", bytes(MIB), mode="overwrite")
        for each in (file, pickle.loads(sent)):
            with pytest.raises(plasmid.ObjectFreed):
                each.read()
