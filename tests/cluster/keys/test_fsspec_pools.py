"""A file's fate is settled, and told, where the task or the native call that had it ends."""

import gzip
import sys
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.csv
import pytest
from pyarrow.fs import FSSpecHandler, PyFileSystem

pytestmark = pytest.mark.filterwarnings("ignore:.*is not saved")

KEY = "cohort/k.gz"
TASKS = """
import concurrent.futures as cf, multiprocessing.pool as mp, fsspec, numpy as np
def fs():
    return fsspec.filesystem("plasmid")
def drop(name):
    first, second = fs().open(f"cohort/{name}", "wb"), fs().open(f"cohort/{name}2", "wb")
def drop_deeper(name):
    drop(name)
    return name
def retry(name):
    file = fs().open(f"cohort/{name}", "wb")
    del file
    with fs().open(f"cohort/{name}", "wb") as file:
        file.write(b"A")
    return name
def fail(name):
    drop(name)
    raise EOFError(name)
def error_of(call):
    try:
        call()
    except Exception as error:
        return repr(error)
"""
POOLS = {
    "cf.ProcessPoolExecutor": "pool.submit(task, name).result()",
    "cf.ThreadPoolExecutor": "pool.submit(task, name).result()",
    "mp.Pool": "pool.apply(task, [name])",
    "mp.ThreadPool": "pool.map(task, [name])[0]",
}


@pytest.mark.parametrize("pool", POOLS)
def test_a_task_that_drops_its_file_fails_and_its_worker_goes_on(fs, start_worker, pool):
    script = f"""{TASKS}
run = lambda task, name: {POOLS[pool]}
with {pool}(1) as pool:
    for task in (drop, drop_deeper):
        assert error_of(lambda: run(task, "a")).count("never closed") == 2
    assert "EOFError" in error_of(lambda: run(fail, "b"))
    assert run(retry, "c") == "c"
"""
    said = (worker := start_worker(script)).communicate()[1]
    assert worker.returncode == 0, said
    assert fs.find("cohort") == ["cohort/c"]


@pytest.mark.parametrize("pool", POOLS)
def test_an_initializer_that_drops_its_file_ends_no_worker(fs, start_worker, pool):
    script = f"""{TASKS}
run = lambda task, name: {POOLS[pool]}
with {pool}(1, initializer=drop, initargs=["a"]) as pool:
    assert run(str, "b") == "b"
    assert "never closed" in error_of(lambda: run(fs().ls, "cohort"))
"""
    said = (worker := start_worker(script)).communicate()[1]
    assert worker.returncode == 0, said


@pytest.mark.xfail(reason="journal/bugs/fsspec-unclosed-file-in-a-pool.md")
def test_a_task_whose_file_outlives_it_in_a_cycle_saves_it_or_fails(fs, start_worker):
    script = f"""{TASKS}
def task():
    np.savetxt(fs().open("cohort/k", "wb"), np.arange(9))
with cf.ProcessPoolExecutor(1) as pool:
    pool.submit(task).result()
"""
    assert start_worker(script).wait() != 0 or fs.exists("cohort/k")


def test_another_threads_call_does_not_take_a_tasks_error(fs):
    def drop():
        file = fs.open(KEY, "wb")
        file.write(b"A")

    def task():
        drop()
        assert pool.submit(fs.ls, "cohort").result() == []

    with ThreadPoolExecutor(2) as pool, pytest.raises(RuntimeError, match="never closed"):
        pool.submit(task).result()


def write_csv(fs, *values):
    arrow = PyFileSystem(FSSpecHandler(fs))
    options = pa.csv.WriteOptions(include_header=False, batch_size=1)
    pa.csv.write_csv(pa.table({"text": values}), arrow.open_output_stream(KEY), options)


def test_a_native_call_saves_its_stream_or_raises(fs):
    with pytest.raises(pa.ArrowInvalid):
        write_csv(fs, b"A", b"\xff")
    with fs.transaction:
        write_csv(fs, b"A", b"B")
        assert not fs.exists(KEY)
    with pytest.raises(FileExistsError):
        write_csv(fs, b"C")
    assert gzip.decompress(fs.cat(KEY)) == b'"A"\n"B"\n'


def test_a_debuggers_tracer_is_given_back(fs):
    traced = []

    def tracer(frame, event, argument):
        traced.append((frame.f_code.co_name, event))
        return tracer

    def drop():
        file = fs.open("cohort/dropped", "wb")
        file.write(b"A")

    with ThreadPoolExecutor(1) as pool:
        pool.submit(sys.settrace, tracer).result()
        assert "never closed" in str(pool.submit(drop).exception())
        assert pool.submit(sys.gettrace).result() is tracer
        for value, error in ((b"\xff", pa.ArrowInvalid), (b"A", None), (b"B", FileExistsError)):
            raised = pool.submit(write_csv, fs, value).exception()
            assert isinstance(raised, error or type(None))
            assert pool.submit(sys.gettrace).result() is tracer
    assert traced.count(("write_csv", "return")) == traced.count(("write_csv", "call")) == 3


def test_a_stream_is_saved_at_a_debuggers_prompt(fs):
    def prompt(frame, event, argument):
        write_csv(fs, b"A")

    before = sys.gettrace()
    sys.settrace(prompt)
    after = (lambda: sys.gettrace())()
    sys.settrace(before)
    assert after is prompt
    assert gzip.decompress(fs.cat(KEY)) == b'"A"\n'
