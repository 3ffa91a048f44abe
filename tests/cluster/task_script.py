"""Runs a seeded graph of a script's own functions and classes on a runtime, bare and as tasks."""

import collections
import contextlib
import dataclasses
import enum
import functools
import multiprocessing
import random
import sys
from concurrent import futures

import plasmid
from support import wait_until


@dataclasses.dataclass
class Variant:
    position: int


class Strand(enum.Enum):
    PLUS = 1


def is_plus(strand):
    return strand == Strand.PLUS


def parse(header, line):
    import collections

    return collections.namedtuple("Row", header)(*line)


def total_depth(*rows):
    return sum(row.depth for row in rows)


def count_distinct(*items):
    return len(set(items))


def seven():
    return 7


def look_up(table):
    return table["missing"]


@dataclasses.dataclass
class Rule:
    depth = 0


def depth_of(rule):
    return rule.depth


def are_equal(one, other):
    return one == other


def with_a_class_that_changes(call, driver):
    for Rule.depth in (10, 50):
        assert driver.get(call(depth_of, rule := driver.put(Rule()))) == Rule.depth
    Rule.depth = 90
    assert driver.get(call(are_equal, Rule(), rule))


def with_odd_classes(call, put):
    @dataclasses.dataclass(frozen=True)
    class Site:
        position: int

    rows = call(parse, "position depth", (1000, 3)), call(parse, "depth position", (4, 2000))
    return [
        call(total_depth, *rows),
        call(count_distinct, put(Site(1)), put(Site(1))),
        call(look_up, put(collections.defaultdict(seven))),
        *([] if "parsl" in sys.modules else [call(is_plus, put(Strand.PLUS))]),
    ]


class Call:
    pass


class Snp(Call):
    pass


def answers(*models):
    return [each.answer() for each in models]


def count_instances(calls, kind):
    return sum(isinstance(each, kind) for each in calls)


def model(genes):
    return type("Model", (), {"genes": genes, "answer": lambda self: self.genes})()


def with_namesakes_and_bases(call, driver):
    put = driver.put
    old = type("Model", (), {"answer": lambda self: "old"})()
    new = type("Model", (), {"answer": lambda self: "new"})()
    expected = {
        call(answers, put(old), put(new)): ["old", "new"],
        call(answers, put(model(["TP53"])), put(model(["KRAS"]))): [["TP53"], ["KRAS"]],
        call(answers, put(model(5)), model(6)): [5, 6],
        call(count_instances, put([Snp(), Snp()]), Snp): 2,
        call(count_instances, put([Snp(), Call()]), Call): 2,
        call(lambda both: isinstance(*both), put((Snp(), Call))): True,
        call(are_equal, *(call(remake, Counted(1), times) for times in (1, 2))): True,
    }
    assert (got := driver.get(list(expected))) == list(expected.values()), got


@dataclasses.dataclass
class Counted:
    position: int
    made = 0
    FILTERS = (lambda it: it.position > 0,)

    def __post_init__(self):
        type(self).made += 1


def remake(it, times):
    for _ in range(times):
        it = type(it)(it.position)
    return it


def with_plain_refs(launcher, store, job):
    """No driver sees this class, so each worker's copy is known only by what it holds."""

    @dataclasses.dataclass(frozen=True)
    class Gene:
        name: str

    @dataclasses.dataclass
    class Site(Call):
        position: int
        gene: Gene | None = None

    same, equal = (launcher(plasmid.task(each)) for each in (lambda site: site, are_equal))
    for other in Site(1), same(Site(1), job=job):
        assert store.get_value(equal(same(Site(1), job=job), other, job=job).result())


def merge(one, other, *, step):
    if step < 0:
        raise KeyError(step)
    assert type(one) is type(other)
    return type(one)((one.position * 31 + other.position + step) % 1009)


@plasmid.task
def merge_by_name(one, other, *, step):
    return merge(one, other, step=step)


def steps(start, first):
    dice, results = random.Random(1), list(first)
    for _ in range(20):  # Some calls are equal.
        results.append(start(*dice.choices(results[:4], k=2), step=dice.randrange(2)))
    return results


def compare(launcher, wait=lambda future: future.result(), task=None, takes_futures=False):
    def bare(*arguments, **keywords):
        launched = launcher(merge)(*arguments, **keywords)
        return launched if takes_futures else wait(launched)

    first = [Variant(1), Variant(2)]
    expected = first + [wait(each) if takes_futures else each for each in steps(bare, first)[2:]]
    with plasmid.connect() as store, store.job("script") as job:
        driver = plasmid.Driver(store, job)
        launch = launcher(task or plasmid.task(merge))
        assert bool(plasmid.runtimes.of_launch(launch)) == takes_futures
        start = functools.partial(driver.submit, launch)
        for _ in range(2):
            assert driver.get(steps(start, map(driver.put, first))) == expected
            with contextlib.suppress(KeyError):
                driver.get([start(*first, step=0), start(*first, step=-1)])
                sys.exit("the task's error was lost")
            wait_until(lambda: not store.refs(job), "all is freed")
        mixed = start(first[0], driver.put(first[1]), step=0)
        assert driver.get([mixed, driver.put(merge)]) == [merge(*first, step=0), merge]
        twins = [start(*first, step=0) for _ in range(2)]
        assert twins[0].result() != twins[1].result()

        def call(function, *given):
            return driver.submit(launcher(plasmid.task(function)), *given)

        if {"ray", "parsl", "distributed"} & set(sys.modules):
            odd = with_odd_classes(call, driver.put)
            assert driver.get(odd) == [7, 1, 7, True][: len(odd)]
            with_a_class_that_changes(call, driver)
            with_namesakes_and_bases(call, driver)
        if "parsl" in sys.modules:
            with_plain_refs(launcher, store, job)
    print("the same")


def on_pool(pool, **options):
    with pool:
        compare(lambda function: functools.partial(pool.submit, function), **options)


def main(runtime):
    if runtime == "threads":
        on_pool(futures.ThreadPoolExecutor(2))
    elif runtime == "processes":
        spawn = multiprocessing.get_context("spawn")
        on_pool(futures.ProcessPoolExecutor(2, spawn), task=merge_by_name)
    elif runtime == "parsl":
        import parsl

        executor = parsl.HighThroughputExecutor(address="127.0.0.1", max_workers_per_node=1)
        with parsl.load(parsl.Config([executor])):
            compare(parsl.python_app, takes_futures=True)
    elif runtime == "dask":
        import distributed
        import ray  # It is not used, and so neither must its pickler be.

        with distributed.Client(n_workers=1, host="127.0.0.1", dashboard_address=None) as client:
            on_pool(client.get_executor())
    else:
        import ray

        with ray.init("local", num_cpus=1, object_store_memory=80 << 20, include_dashboard=False):
            compare(lambda function: ray.remote(function).remote, ray.get, takes_futures=True)


if __name__ == "__main__":
    main(sys.argv[1])
