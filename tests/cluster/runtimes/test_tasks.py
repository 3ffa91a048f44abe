"""plasmid.task under each runtime, and the driver's handles. test_pipeline has Ray."""

import functools
import multiprocessing
import pickle
import sys
import threading
from concurrent import futures
from pathlib import Path

import numpy as np
import pytest

import plasmid
from load import primary_bytes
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


def test_a_dropped_result_stays_until_its_reader_has_run(here, there, driver, submit):
    numbers, marker = submit(count, 5), driver.put("marker")
    dropped = [numbers.result(), marker.result()]
    submit(plasmid.task((may_go_on := threading.Event()).wait), 60)
    summed = submit(total, [numbers], weights={"all": 1})
    del numbers, marker
    wait_until(lambda: here.refs(driver.job) == dropped[:1], "only the marker has been freed")
    may_go_on.set()
    assert driver.get(summed) == 10
    del summed
    wait_until(lambda: primary_bytes(here, there) == 0, "all is freed")


def test_a_value_that_is_put_everywhere_arrives_unasked_and_goes_with_its_handle(here, there):
    driver = plasmid.Driver(here, here.job("index", copies=1))
    ref = (handle := driver.put(bytes(1 << 20), everywhere=True)).result()
    wait_until(lambda: there.contains(ref), "the push arrives")
    del handle
    wait_until(lambda: not there.contains(ref), "the copy goes")


def test_parts_are_freed_one_by_one_unless_they_are_kept(here, driver, submit):
    first, second, third = submit(deal, driver.put(np.arange(6)), 3)
    expected = {first.keep(), third.result()}
    del first, second
    wait_until(lambda: set(here.refs(driver.job)) == expected, "the others are freed")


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
