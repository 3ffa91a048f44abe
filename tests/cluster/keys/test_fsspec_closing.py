"""A file of plasmid:// is saved whole or not at all, and never dropped in silence."""

import contextlib
import csv
import gc
import gzip
import io
import itertools
import json
import pickle
import threading
import weakref

import fsspec
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from fsspec.spec import AbstractBufferedFile
from pyarrow.fs import FSSpecHandler, PyFileSystem, copy_files

from plasmid.filesystem.files import Writer
from support import pattern, wait_until

pytestmark = pytest.mark.filterwarnings("ignore:.*is not saved")

KEY, URL = "cohort/k", "plasmid://cohort/k"
TEXT = pattern(1, 200_000).hex()


class Subclass(io.TextIOWrapper):
    def close(self):
        super().close()


OPENERS = {
    "binary": lambda fs: fs.open(KEY, "wb"),
    "text": lambda fs: fs.open(KEY, "w"),
    "gzip": lambda fs: fs.open(KEY, "wb", compression="gzip"),
    "bz2 text": lambda fs: fs.open(KEY, "w", compression="bz2"),
    "zip": lambda fs: fs.open(KEY, "wb", compression="zip"),
    "by url": lambda fs: fsspec.open(URL, "wb"),
    "xz text by url": lambda fs: fsspec.open(URL, "w", compression="xz"),
    "subclass": lambda fs: Subclass(fs.open(KEY, "wb")),
    "own wrapper": lambda fs: io.TextIOWrapper(io.BufferedWriter(fs.open(KEY, "wb"))),
}
each_opener = pytest.mark.parametrize("how", OPENERS)


def write(file) -> None:
    file.write(TEXT if isinstance(file, io.TextIOBase) else TEXT.encode())


def opened(fs, how: str):
    file = OPENERS[how](fs)
    return file.open() if isinstance(file, fsspec.core.OpenFile) else file


def read(fs, how: str) -> str:
    compression = next((it for it in how.split() if it in fsspec.available_compressions()), None)
    with fs.open(KEY, "r", compression=compression) as file:
        return file.read()


class Unpicklable:
    def __reduce__(self):
        raise ZeroDivisionError


@each_opener
@pytest.mark.parametrize("is_in_transaction", [False, True])
def test_a_file_is_saved_whole_by_the_end_of_its_with(fs, how, is_in_transaction):
    with fs.transaction if is_in_transaction else contextlib.nullcontext():
        with OPENERS[how](fs) as file:
            write(file)
        assert fs.exists(KEY) != is_in_transaction
    assert read(fs, how) == TEXT


@each_opener
def test_a_file_that_cannot_be_saved_raises(fs, how):
    fs.pipe(KEY, b"other")
    with pytest.raises(FileExistsError), OPENERS[how](fs) as file:
        write(file)


@each_opener
@pytest.mark.parametrize("error", [ZeroDivisionError, KeyboardInterrupt, SystemExit])
def test_a_file_that_an_exception_closes_is_not_saved(fs, how, error):
    with (
        pytest.warns(UserWarning, match="not saved"),
        pytest.raises(error) as raised,
        OPENERS[how](fs) as file,
    ):
        write(file)
        raise error
    assert error is not SystemExit or "not saved" in raised.value.code
    del file, raised
    gc.collect()
    assert fs.ls("cohort") == []


@each_opener
def test_a_close_in_a_handler_raises_unless_the_file_was_opened_there(fs, how):
    file = OPENERS[how](fs)
    write(file.open() if isinstance(file, fsspec.core.OpenFile) else file)
    try:
        raise EOFError
    except EOFError:
        with pytest.raises(OSError, match="not saved"):
            file.close()
        del file
        with pytest.raises(EOFError), OPENERS[how](fs):
            raise
        assert fs.ls("cohort") == []
        with OPENERS[how](fs) as file:
            write(file)
    assert read(fs, how) == TEXT


@each_opener
def test_a_file_that_is_never_closed_is_not_saved_and_the_next_call_raises(fs, how):
    write(file := opened(fs, how))
    del file
    with pytest.raises(RuntimeError, match="cohort/k was never closed"):
        fs.exists("cohort/other")
    assert fs.ls("cohort") == []


@pytest.mark.parametrize("is_collected_first", [False, True])
def test_a_retry_is_not_failed_by_the_file_of_the_first_try(fs, is_collected_first):
    first = [fs.open(KEY, "wb")]
    if is_collected_first:
        first.clear()
    with fs.open(KEY, "w") as file:
        write(file)
    first.clear()
    assert read(fs, "text") == TEXT


def dump(fs, value):
    pickle.dump(value, fs.open(KEY, "wb"))


def dump_text(fs, value):
    json.dump(value, fs.open(KEY, "w"), default=lambda it: it.__reduce__())


def dump_by_url(fs, value):
    fsspec.open(URL, "w").open().write(json.dumps(value, default=lambda it: it.__reduce__()))


def dump_compressed(fs, value):
    pickle.dump(value, fs.open(KEY, "wb", compression="gzip"))


def dump_through_gzip(fs, value):
    with gzip.open(fs.open(KEY, "wb"), "wt") as file:
        json.dump(value, file, default=lambda it: it.__reduce__())


def dump_and_close(fs, value):
    file = fsspec.open(URL, "w", compression="gzip").open()
    json.dump(value, file, default=lambda it: it.__reduce__())
    file.close()


def dump_in_a_later_with(fs, value):
    file = gzip.GzipFile(fileobj=fs.open(KEY, "wb"), mode="wb")
    with file:
        pickle.dump(value, file)


@pytest.mark.parametrize(
    "save, load",
    [
        (dump, pickle.loads),
        (dump_text, json.loads),
        (dump_by_url, json.loads),
        (dump_compressed, lambda data: pickle.loads(gzip.decompress(data))),
        (dump_in_a_later_with, lambda data: pickle.loads(gzip.decompress(data))),
        (dump_and_close, lambda data: json.loads(gzip.decompress(data))),
        (dump_through_gzip, lambda data: json.loads(gzip.decompress(data))),
    ],
)
def test_a_file_with_no_name_is_saved_if_the_call_that_took_it_succeeds(fs, here, save, load):
    errors = []
    for _ in range(2):
        try:
            save(fs, [TEXT, Unpicklable()])
        except ZeroDivisionError as error:
            errors[:] = [error]
    errors.clear()
    gc.collect()
    assert here.keys(here.jobs()[0]) == {}
    save(fs, [TEXT])
    assert load(fs.cat(KEY)) == [TEXT]


TABLE = pa.table({"pos": range(9)})


def arrow(fs):
    return PyFileSystem(FSSpecHandler(fs))


def in_two_files(fs, step):
    (lambda *files: [(file.write(b"A"), step()) for file in files])(
        fs.open(KEY, "wb"), fs.open(f"{KEY}2", "wb")
    )


def by_a_csv_writer(fs, step):
    csv.writer(fs.open(KEY, "w")).writerows(itertools.starmap(step, [(), ()]))


def by_a_parquet_writer(fs, step):
    with pq.ParquetWriter(fs.open(KEY, "wb"), TABLE.schema) as writer:
        writer.write(TABLE)
        step()


def by_an_arrow_writer(fs, step):
    with pa.ipc.new_file(arrow(fs).open_output_stream(KEY), TABLE.schema) as writer:
        writer.write(TABLE)
        step()


def in_a_compressed_stream(fs, step):
    with pa.csv.CSVWriter(arrow(fs).open_output_stream(f"{KEY}.gz"), TABLE.schema) as writer:
        writer.write(TABLE)
        step()


def in_a_stack(fs, step):
    stack = contextlib.ExitStack()
    with contextlib.closing(stack):
        stack.enter_context(fs.open(KEY, "wb")).write(b"A")
        step()


@pytest.mark.parametrize(
    "task",
    [
        in_two_files,
        by_a_csv_writer,
        by_a_parquet_writer,
        by_an_arrow_writer,
        in_a_compressed_stream,
        in_a_stack,
        lambda fs, step: pa.csv.write_csv(step() and TABLE, arrow(fs).open_output_stream(KEY)),
    ],
)
def test_a_task_that_hands_its_file_on_saves_it_only_if_it_succeeds(fs, here, task):
    errors = []

    def step():
        gc.collect()
        raise ZeroDivisionError

    for is_in_cycle in (False, True, False):
        try:
            task(fs, step)
        except ZeroDivisionError as error:
            error.cycle = is_in_cycle and error
            errors[:] = [error]
        with contextlib.suppress(RuntimeError):
            fs.ls("cohort")
    errors.clear()
    gc.collect()
    with contextlib.suppress(RuntimeError):
        fs.ls("cohort")
    assert here.keys(here.jobs()[0]) == {}
    task(fs, lambda: ["A"])
    assert len(fs.ls("cohort")) == 1 + (task is in_two_files)


@pytest.mark.parametrize("name", [KEY, f"{KEY}.gz"])
def test_an_arrow_stream_is_saved_by_each_way_to_close_it(fs, name):
    with arrow(fs).open_output_stream(f"{name}/with") as stream:
        stream.write(b"A")
    arrow(fs).open_output_stream(name).close()
    with contextlib.ExitStack() as stack:
        stack.enter_context(arrow(fs).open_output_stream(f"{name}/stack"))
    pq.write_table(TABLE, f"{name}/parquet", filesystem=fs)
    pq.write_to_dataset(TABLE, f"{name}/set", filesystem=fs, use_threads=False)
    fs.pipe("cohort/source", b"A")
    copy_files("cohort/source", f"{name}/copy", arrow(fs), arrow(fs))
    assert len(fs.find(name)) == 6


def test_a_task_that_fails_with_its_file_open_fails_no_later_call(fs):
    def task():
        write(file := fs.open(KEY, "wb"))
        raise ZeroDivisionError(file.tell())

    try:
        task()
    except ZeroDivisionError as error:
        assert error.args
    assert fs.ls("cohort") == []


def test_a_file_that_is_kept_in_a_list_is_not_saved_when_its_function_returns(fs):
    def task():
        files = []
        files.append(fs.open(KEY, "wb"))
        write(files[0])

    task()
    with pytest.raises(RuntimeError, match="never closed"):
        fs.ls("cohort")


def test_a_pools_task_that_leaves_its_file_to_the_collector_saves_it_or_fails(fs, start_worker):
    script = f"""
        import concurrent.futures, fsspec
        def task():
            file = fsspec.filesystem("plasmid").open({KEY!r}, "wb")
            file.write(b"A")
        with concurrent.futures.ProcessPoolExecutor(1) as pool:
            pool.submit(task).result()
    """
    assert start_worker(script).wait() != 0 or fs.exists(KEY)


def test_a_native_call_that_fails_saves_no_compressed_stream(fs):
    table = pa.table({"text": pa.array([b"A", b"\xff"])})
    options = pa.csv.WriteOptions(batch_size=1)
    with pytest.raises(pa.ArrowInvalid):
        pa.csv.write_csv(table, arrow(fs).open_output_stream(f"{KEY}.gz"), options)
    assert not fs.exists(f"{KEY}.gz")


def test_a_function_that_may_have_caught_an_error_leaves_its_file_unsaved(fs):
    def task():
        with (
            contextlib.suppress(EOFError),
            pa.ipc.new_file(arrow(fs).open_output_stream(KEY), TABLE.schema) as writer,
        ):
            writer.write(TABLE)
            raise EOFError

    fs.pipe("cohort/a", b"A")
    task()
    with pytest.raises(RuntimeError, match="never closed"):
        fs.cat(["cohort/a"], on_error="omit")
    assert fs.find("cohort") == ["cohort/a"]


def test_a_finalizer_that_cannot_tell_or_cannot_save_fails_the_next_call(fs):
    with pytest.raises(ZeroDivisionError):
        pickle.dump([TEXT, Unpicklable()], gzip.GzipFile(fileobj=fs.open(KEY, "wb"), mode="wb"))
    with pytest.raises(RuntimeError, match="never closed"):
        fs.ls("cohort")
    with pytest.raises(TypeError):
        print(TEXT, type("Bad", (), {"__str__": None})(), file=opened(fs, "xz text by url"))
    with pytest.raises(RuntimeError, match="never closed"):
        fs.ls("cohort")
    table = pa.table({"pos": [1]})
    pq.ParquetWriter(KEY, table.schema, filesystem=fs).write(table)
    with pytest.raises(RuntimeError, match="never closed"):
        fs.ls("cohort")
    fs.pipe(KEY, b"other")
    dump(fs, TEXT)
    with pytest.raises(RuntimeError, match="other bytes"):
        fs.ls("cohort")


@pytest.mark.parametrize(
    "ending, status",
    [
        ("file.close()", 0),
        ("os.fork() or sys.exit(); assert os.wait()[1] == 0; file.close()", 0),
        ("pass", 1),
        ("del file", 1),
        ("1 / 0", 1),
        ("sys.exit(3)", 3),
        ("with file: sys.exit()", 1),
    ],
)
def test_a_process_succeeds_only_if_its_files_are_saved(fs, start_worker, ending, status):
    script = f"import fsspec\nfile = fsspec.open({URL!r}, 'w').open()\nfile.write('A')\n{ending}"
    said = (worker := start_worker(script)).communicate()[1]
    assert worker.returncode == status and ("not saved" in said) == bool(status), said
    assert fs.find("cohort") == [KEY] * (not status)


def test_a_transaction_saves_nothing_after_an_error_and_no_open_file(fs):
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.pipe(KEY, b"A")
        raise ZeroDivisionError
    with pytest.raises(OSError, match="still open"), fs.transaction:
        write(file := fs.open(KEY, "w"))
    del file
    assert fs.ls("cohort") == []


def test_pandas_saves_no_half_of_a_table(fs):
    frame = pd.DataFrame({"name": [TEXT, "é"]})
    with pytest.raises(UnicodeEncodeError):
        frame.to_csv(URL, encoding="ascii", chunksize=1)
    assert fs.ls("cohort") == []


def test_a_failed_write_of_an_arrow_dataset_saves_nothing_and_can_be_repeated(fs, monkeypatch):
    batch, has_opened, files = pa.record_batch({"pos": range(9)}), threading.Event(), []

    def watch(file, chunk):
        files.append(weakref.ref(file))
        has_opened.set()
        return AbstractBufferedFile.write(file, chunk)

    def batches():
        while not has_opened.wait(0.01):
            yield batch
        raise ZeroDivisionError

    how = {"schema": batch.schema, "format": "parquet", "filesystem": fs}
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(Writer, "write", watch)
        ds.write_dataset(batches(), KEY, **how)
    wait_until(lambda: files[0]() is None, "PyArrow has dropped its file")
    assert fs.ls("cohort") == []
    ds.write_dataset([batch], KEY, **how)
    assert pq.read_table(KEY, filesystem=fs).to_batches() == [batch]
