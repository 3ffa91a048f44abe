"""plasmid.task under each runtime, and the driver's handles. test_pipeline has Ray."""

import functools
import gc
import multiprocessing
import os
import pickle
import sys
import threading
import time
from concurrent import futures
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import plasmid
from faults import TIMEOUT
from load import primary_bytes
from plasmid import tasks
from support import MIB, run, wait_until, wait_until_empty
from task_programs import check_pipeline, count, deal, on_pool, total, with_own_network


@pytest.fixture(autouse=True)
def tasks_run_on_the_second_node(cluster, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]))


@pytest.fixture
def job(here):
    return here.job("tasks")


@pytest.fixture
def driver(here, job):
    return plasmid.Driver(here, job)


@pytest.fixture
def submit(driver):
    with futures.ThreadPoolExecutor(1) as pool:
        yield functools.partial(driver.submit, pool.submit)


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_pipeline_runs_on_a_pool_of_processes(here, there, method):
    with here.job("earlier") as job:
        count(1, job=job)  # A forked child inherits this connection.
    with futures.ProcessPoolExecutor(2, multiprocessing.get_context(method)) as pool:
        check_pipeline(here, on_pool(pool))
        wait_until_empty(here, there)


def test_a_pipeline_runs_on_parsl(here, tmp_path, monkeypatch):
    import parsl

    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=":")
    executor = parsl.HighThroughputExecutor(address="127.0.0.1", max_workers_per_node=2)
    with parsl.load(parsl.Config([executor], run_dir=str(tmp_path), usage_tracking=False)):
        check_pipeline(here, parsl.python_app)


def test_a_pipeline_runs_on_mpi(cluster):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]
    program = [
        sys.executable,
        "-m",
        "mpi4py.futures",
        Path(__file__).parents[1] / "task_programs.py",
    ]
    done = run(*with_own_network(), *mpirun, *program, cluster.nodes[0].socket)
    assert done.stdout == "right\n", done.stderr


def test_a_task_connects_again_after_its_node_has_restarted(cluster, here, job):
    numbers = count(5, job=job)
    cluster.nodes[1].kill()
    with futures.ThreadPoolExecutor(1) as pool:
        summed = pool.submit(total, [numbers], weights={"all": 2}, job=job)
        cluster.nodes[1].restart()
    assert here.get_value(summed.result()) == 20


@pytest.mark.parametrize("runtime", ["threads", "processes", "parsl", "dask", "ray"])
def test_a_script_has_the_same_answers_as_on_the_bare_runtime(scratch, runtime):
    environment = os.environ | {"RAY_TMPDIR": str(scratch), "HOME": str(scratch)}
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    script = [sys.executable, Path(__file__).parents[1] / "task_script.py", runtime]
    done = run(*with_own_network(), *script, env=environment, cwd=scratch)
    assert "the same\n" in done.stdout, done.stderr


@pytest.fixture
def retries(monkeypatch):
    """The threads that have found their node away, and are about to try again."""
    threads = set()

    def sleep(seconds):
        threads.add(threading.get_ident())
        time.sleep(seconds)

    monkeypatch.setattr(tasks, "time", SimpleNamespace(sleep=sleep, monotonic=time.monotonic))
    return threads


def test_first_tasks_wait_together_for_a_node_that_has_removed_its_socket(
    cluster, here, job, retries
):
    node = cluster.nodes[1]
    node.process.terminate()
    node.process.wait()
    with futures.ThreadPoolExecutor(4) as pool:
        counted = [pool.submit(count, size, job=job) for size in range(4)]
        wait_until(lambda: len(retries) == 4 or counted[0].done(), "all wait at once")
        node.start()
    assert [len(here.get_value(each.result())) for each in counted] == [0, 1, 2, 3]


def test_a_task_outlasts_a_pause_that_ends_just_after_its_call_has_failed(monkeypatch):
    def put_joined(store, *arguments, **options):
        try:
            return real(store, *arguments, **options)
        finally:
            paused.nodes[0].thaw()

    with plasmid.LocalCluster(1, store="16MiB", timeout=2) as paused:
        monkeypatch.setenv("PLASMID_SOCKET", str(paused.nodes[0].socket))
        store, real = tasks.connection(), plasmid.Store.put_joined
        job = store.job("paused")
        monkeypatch.setattr(plasmid.Store, "put_joined", put_joined)
        paused.nodes[0].freeze()
        assert len(store.get_value(count(3, job=job))) == 3


def test_a_task_can_be_given_its_job_and_refs_that_are_not_read(here, job):
    @plasmid.task(unread="raw")
    def describe(raw, job):
        return bytes(plasmid.tasks.connection().get(raw)), job.label

    assert here.get_value(describe(here.put(b"GATTACA"), job)) == (b"GATTACA", "tasks")


def test_arguments_without_refs_are_passed_as_they_are(here, job):
    (loop := []).append(loop)
    assert here.get_value(plasmid.task(lambda given: given is loop)(loop, job=job))


def test_parts_keep_their_order_whatever_their_sizes(here, job):
    parts = [bytes([n]) * size for n, size in enumerate([1, 2 * MIB, 0, 5, 3 * MIB, 9])]
    assert here.get_values(plasmid.task(lambda: parts, split=True)(job=job)) == parts


def test_a_generator_may_yield_one_array_again_and_again(here, job):
    @plasmid.task(split=True)
    def refill():
        array = np.zeros(1000)
        for number in range(3):
            array[:] = number
            yield array

    assert [part.sum() for part in here.get_values(refill(job=job))] == [0, 1000, 2000]


def test_the_parts_of_a_list_may_pickle_themselves_through_one_buffer(here, job):
    scratch = np.zeros(4, np.uint8)

    class Region:
        def __reduce__(self):
            scratch[:] += 1
            return bytes, (scratch,)

    refs = plasmid.task(lambda: [Region(), Region()], split=True)(job=job)
    assert here.get_values(refs) == [b"\1" * 4, b"\2" * 4]


def test_a_split_task_waits_only_once_for_a_dead_node(cluster, job, monkeypatch):
    seconds = []
    clock = SimpleNamespace(sleep=seconds.append, monotonic=seconds.__len__)
    monkeypatch.setattr(tasks, "time", clock)

    @plasmid.task(split=True)
    def outlive_node():
        yield bytes(2 * MIB)
        cluster.nodes[1].kill()
        yield b""

    with pytest.raises(plasmid.NodeUnreachable):
        outlive_node(job=job)
    assert len(seconds) == 31


@pytest.mark.parametrize("rest", [[], [b"small"], [bytes(2 * MIB)]], ids=["none", "small", "large"])
@pytest.mark.parametrize("copies", [1, 2])
def test_a_split_task_returns_no_result_that_is_lost(start_cluster, monkeypatch, copies, rest):
    cluster = start_cluster(3, timeout=TIMEOUT)
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[1].socket))
    store = cluster.connect(0)
    job = store.job("tasks", copies=copies)

    @plasmid.task(split=True)
    def span_a_crash():
        yield bytes(2 * MIB)
        cluster.nodes[1].restart()
        yield from rest

    if copies == 1:
        with pytest.raises(plasmid.ObjectLost):
            span_a_crash(job=job)
    else:
        assert store.get_values(span_a_crash(job=job)) == [bytes(2 * MIB), *rest]


def test_a_task_that_fails_half_way_leaves_no_part(here, there, job):
    @plasmid.task(split=True)
    def fail():
        yield bytes(2 * MIB)
        raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        fail(job=job)
    wait_until_empty(here, there)


def test_mistakes_are_named(driver, submit):
    for advice, mistake in {
        "job=": lambda: count(1),
        "split=True": lambda: plasmid.task(lambda: (yield)),
        "one result": lambda: list(submit(count, 1)),
        "not a parameter": lambda: plasmid.task(lambda: 0, unread=["absent"]),
        "Driver.submit": lambda: pickle.dumps(driver.put(1)),
        "return a future": lambda: driver.submit(count, 1),
    }.items():
        with pytest.raises(TypeError, match=advice):
            mistake()


def test_a_long_chain_needs_only_the_room_of_its_live_stages(driver, submit):
    step = plasmid.task(lambda numbers: numbers + 1)
    stage = driver.put(np.zeros(MIB))  # Sixty of these, in two copies, are five times the stores.
    for _ in range(60):
        stage = submit(step, stage)
    assert (driver.get(stage) == 60).all()


def test_to_wait_for_a_task_keeps_nothing(here, driver, submit):
    submit(count, 5).wait(60)
    wait_until(lambda: not here.refs(driver.job), "its result is freed")


def test_a_dropped_result_stays_until_its_reader_has_run(here, there, driver, submit):
    driver.get(numbers := submit(count, 5))
    needed, marker = here.refs(driver.job), driver.put("marker")
    submit(plasmid.task((may_go_on := threading.Event()).wait), 60)
    summed = submit(total, [numbers], weights={"all": 1})
    del numbers, marker
    wait_until(lambda: here.refs(driver.job) == needed, "only the marker has been freed")
    may_go_on.set()
    assert driver.get(summed) == 10
    del summed
    wait_until(lambda: primary_bytes(here, there) == 0, "all is freed")


def test_a_value_that_is_put_everywhere_arrives_unasked_and_goes_with_its_handle(here, there):
    driver = plasmid.Driver(here, here.job("index", copies=1))
    handle = driver.put(bytes(1 << 20), everywhere=True)
    [ref] = here.refs(driver.job)
    wait_until(lambda: there.contains(ref), "the push arrives")
    del handle
    wait_until(lambda: not there.contains(ref), "the copy goes")


def test_parts_are_freed_one_by_one_unless_they_are_kept(here, driver, submit):
    first, second, third = submit(deal, driver.put(np.arange(6)), 3)
    kept = first.keep()
    del first, second
    wait_until(lambda: len(here.refs(driver.job)) == 2, "the others are freed")
    assert set(here.refs(driver.job)) == {kept, third.result()}


def settle(driver):
    """Returns once the driver has dealt with every handle that was dropped before."""
    driver.hold(marker := driver.store.put(b"", job=driver.job))
    wait_until(lambda: not driver.store.contains(marker), "the marker is freed")


def test_an_object_stays_until_its_last_handle_goes_even_of_another_driver(here, job, driver):
    ref = here.put_value("index", job=job)
    handles = [plasmid.Driver(here, job).hold(ref), driver.hold(ref), driver.hold([ref, ref])]
    while handles:
        settle(driver)
        assert here.get_value(ref) == "index"
        handles.pop()
    wait_until(lambda: not here.contains(ref), "it is freed")


def test_a_ref_that_the_program_has_is_not_freed(here, driver, submit):
    own = here.put_value(range(3), job=driver.job)
    refs = [submit(count, 1).result(), submit(count, 2).keep(), own]
    driver.hold(refs[:2])
    driver.get(submit(lambda ref, job: ref, own))
    settle(driver)
    assert list(map(len, here.get_values(refs))) == [1, 2, 3]


def test_a_list_of_refs_is_the_callers_to_change(here, driver, submit):
    hands = submit(deal, np.arange(4), 2)
    hands.result().clear()
    held = driver.hold(refs := [here.put_value("held", job=driver.job)])
    refs.append(here.put_value("other", job=driver.job))
    assert len(driver.get(hands)) == 2 and driver.get(held) == ["held"]
    del held
    settle(driver)
    assert list(map(here.contains, refs)) == [False, True]


@pytest.fixture
def parsl(tmp_path):
    import parsl

    threads = [parsl.ThreadPoolExecutor()]
    with parsl.load(parsl.Config(threads, run_dir=str(tmp_path), initialize_logging=False)):
        yield parsl


def test_a_result_that_parsl_remembers_is_not_freed(driver, parsl):
    app = parsl.python_app(count, cache=True, ignore_for_cache=["job"])
    for _ in range(2):
        assert len(driver.get(driver.submit(app, 3))) == 3
        settle(driver)


def test_only_its_own_runtime_is_given_a_future(driver, submit, parsl):
    negate = plasmid.task(lambda given: not given)
    may_go_on = threading.Event()
    check = driver.submit(parsl.python_app(plasmid.task(lambda: not may_go_on.wait(60))))
    on_parsl = driver.submit(functools.partial(parsl.python_app(negate)), check)
    may_go_on.set()
    assert driver.get([on_parsl, submit(negate, check)]) == [True, True]


class UnreadableError(Exception):
    def __init__(self, sample, lane):
        super().__init__(f"{sample} in lane {lane}")
        self.lane = lane


@pytest.mark.parametrize(
    "error",
    [
        UnreadableError("tumour", 2),
        FileNotFoundError(2, "No such file", "reads.bam"),
        UnicodeDecodeError("ascii", b"\xff", 0, 1, "no letter"),
        ExceptionGroup("lanes", [KeyError(1)]),
    ],
    ids=type,
)
def test_a_tasks_error_keeps_no_other_result(here, driver, submit, error):
    @plasmid.task
    def fail():
        raise error from KeyError("cause")

    def run_cohort():
        try:
            driver.get([submit(count, 5), submit(fail)])
        except type(error) as raised:
            return str(raised), raised.args, vars(raised), raised.__cause__

    gc.disable()
    try:
        assert run_cohort() == (str(error), error.args, vars(error), error.__cause__)
        wait_until(lambda: not here.refs(driver.job), "the other result is freed")
    finally:
        gc.enable()


def test_a_killed_driver_leaves_nothing_though_its_tasks_run_on(cluster, here, start_worker):
    script = """
        from concurrent.futures import ThreadPoolExecutor
        from task_programs import count
        store, pool = plasmid.connect(sys.argv[1]), ThreadPoolExecutor(4)
        driver = plasmid.Driver(store, store.job("doomed"))
        while True:
            handles = [driver.submit(pool.submit, count, 50_000) for _ in range(20)]
            print(handles[0].keep())
    """
    process = start_worker(script, cluster.nodes[0].socket)
    kept = plasmid.Ref.parse(process.stdout.readline().strip())
    [job] = here.jobs()
    with pytest.raises((plasmid.JobEnded, plasmid.ObjectFreed)):
        while True:
            count(50_000, job=job), here.get(kept)
            process.kill()
    wait_until_empty(*map(cluster.connect, range(3)))
    assert here.jobs() == []
