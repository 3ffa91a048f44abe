"""A worker's connection that records every call: what went in, what came back, and when."""

import contextlib
import itertools
import zlib
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import plasmid
from plasmid_bench.faults import damage
from plasmid_bench.faults.arrivals import Arrivals, Look
from plasmid_bench.faults.plan import LONGEST_CALL, Plan, now
from plasmid_bench.faults.record import Recorder


class Item(NamedTuple):
    """An object, and its name in the record: "OWNER:NUMBER"."""

    name: str
    ref: plasmid.Ref


class Client:
    """Methods return what succeeded and raise no plasmid.Error. Judging is left to the checker."""

    def __init__(
        self, store: plasmid.Store, recorder: Recorder, plan: Plan, host: int, worker: str
    ) -> None:
        self._store = store
        self._recorder = recorder
        self._plan = plan
        self.host = host
        self._worker = worker
        self._numbers = itertools.count()
        self._arrivals = Arrivals(store, plan.timeout)

    def put(self, buffers: Sequence[memoryview]) -> list[Item]:
        homes = [self.host] * len(buffers)
        return self._save("put", buffers, homes, lambda: self._store.put_many(buffers))

    def put_one(self, buffer: memoryview) -> list[Item]:
        return self._save("put", [buffer], [self.host], lambda: [self._store.put(buffer)])

    def put_each(self, buffers: Sequence[memoryview]) -> list[Item]:
        """Single puts, recorded as one call so that nothing slows the run."""
        homes = [self.host] * len(buffers)
        return self._save("put", buffers, homes, partial(_each, self._store.put, buffers))

    def create(self, buffer: memoryview) -> list[Item]:
        def write_in_place() -> list[plasmid.Ref]:
            with self._store.create(len(buffer)) as draft:
                draft.buffer[:] = buffer
            return [draft.ref]

        return self._save("put", [buffer], [self.host], write_in_place)

    def scatter(
        self, buffers: Sequence[memoryview], homes: Sequence[int], *, marked: bool = False, **how
    ) -> list[Item]:
        """`how` may have `copies` and `detached`."""
        nodes = [self._plan.node_name(home) for home in homes]
        action = partial(self._store.scatter, buffers, nodes, **how)
        tags = {"tags": [damage.tag_of(buffer) for buffer in buffers]} if marked else {}
        return self._save("scatter", buffers, homes, action, **how, **tags)

    @contextlib.contextmanager
    def put_in_scope(self, buffers: Sequence[memoryview]) -> Iterator[list[Item]]:
        """Keeps the first object. The scope's end is recorded as a free of the others."""
        with contextlib.ExitStack() as stack:
            scope = stack.enter_context(self._store.scope())
            items = self.put(buffers)
            scope.keep([item.ref for item in items[:1]])
            yield items
            if names := _names(items[1:]):
                self._call("free", names, lambda: [stack.close()] * len(names), by_scope=True)

    def get(self, items: Sequence[Item], **how) -> dict[Item, memoryview]:
        """`how` may have `verify` and `timeout`."""

        def fetch() -> list[memoryview]:
            if len(items) == 1:
                return [self._store.get(items[0].ref, **how)]
            return self._store.get_many([item.ref for item in items], **how)

        return self._gather(items, fetch, **how)

    def get_each(self, items: Sequence[Item]) -> None:
        """Single gets, recorded as one call. The objects must have one owner and one home."""
        refs = [item.ref for item in items]
        self._call("get", _names(items), partial(_each, self._store.get, refs), zlib.crc32)

    def stream(self, items: Sequence[Item], *, stepwise: bool = False) -> dict[Item, memoryview]:
        """Recorded as a get: it makes the same promises. A scarce store gets its room back."""

        def take_all() -> list[memoryview | plasmid.Error]:
            timeout = LONGEST_CALL * self._plan.timeout if stepwise else None
            steps, results = iter(self._store.stream([item.ref for item in items], timeout)), {}
            for _ in items:
                try:
                    ref, view = next(steps)
                    results[ref] = memoryview(bytes(view)) if self._plan.scarce else view
                    del view
                except (plasmid.NodeUnreachable, plasmid.Timeout):
                    raise
                except plasmid.Error as error:
                    results[error.ref] = error.with_traceback(None)
            return [results[item.ref] for item in items]

        return self._gather(items, take_all, stepwise=stepwise)

    def adopt(self, item: Item, view: memoryview) -> list[Item]:
        def action() -> list[plasmid.Ref]:
            return [self._store.adopt(item.ref)]

        return self._save("adopt", [view], [self.host], action, source=item.name)

    def push(self, items: Sequence[Item], host: int) -> list[Item]:
        """Pushes in two calls, since order is promised between calls as well as within one."""

        def push_and_wait() -> list[bool]:
            refs, middle = [item.ref for item in items], len(items) // 2
            node = self._plan.node_name(host)
            for push in [self._store.push(part, node) for part in (refs[:middle], refs[middle:])]:
                push.wait()
            return [True] * len(items)

        results = self._call("push", _names(items), push_and_wait, to=[host] * len(items))
        return list(_successes(items, results))

    def look(self, items: Sequence[Item]) -> bool:
        """Whether all are here. Asks last to first, so that an arrival cannot fake disorder."""

        def ask() -> list[bool]:
            return [self._store.contains(item.ref) for item in reversed(items)][::-1]

        return all(result is True for result in self._call("look", _names(items), ask))

    def free(self, items: Sequence[Item]) -> bool:
        def free_all() -> list[bool]:
            self._store.free([item.ref for item in items])
            return [True] * len(items)

        return all(result is True for result in self._call("free", _names(items), free_all))

    def sweep(self) -> None:
        """Frees the detached objects that dead workers have left."""

        def free_all() -> list[bool]:
            for job in self._store.jobs():
                try:
                    self._store.free(self._store.refs(job))
                except plasmid.ObjectLost as error:
                    self._store.free([*(error.results or []), *error.lost])
            return [True]

        self._call("sweep", [], free_all)

    def locate(self, item: Item) -> bool:
        """False once the object is known to be freed."""
        action = partial(self._store.locations, item.ref)
        (result,) = self._call("locate", [item.name], lambda: [action()], self._hosts_of)
        return not isinstance(result, plasmid.ObjectFreed)

    def stats(self) -> None:
        self._call("stats", [], lambda: [self._store.stats()])

    def close(self) -> None:
        self._call("close", [], lambda: [self._store.close()])

    def read_again(self, views: dict[Item, memoryview]) -> None:
        sums = {item.name: zlib.crc32(view) for item, view in views.items()}
        self._recorder.write("views", worker=self._worker, at=now(), sums=sums)

    def _hosts_of(self, nodes: Sequence[str]) -> list[int]:
        return [host for host in self._plan.hosts if self._plan.node_name(host) in nodes]

    def _gather(self, items: Sequence[Item], action: Callable, **how) -> dict[Item, memoryview]:
        is_judged = len(items) > 1 and not self._plan.scarce
        refs = [item.ref for item in items]
        with self._arrivals.watch(refs) if is_judged else contextlib.nullcontext(()) as looks:
            results = self._call("get", _names(items), action, zlib.crc32, looks, **how)
        return _successes(items, results)

    def _save(
        self,
        verb: str,
        buffers: Sequence[memoryview],
        homes: Sequence[int],
        action: Callable,
        **how,
    ) -> list[Item]:
        names = [f"{self._worker}:{next(self._numbers)}" for _ in buffers]
        sums = [zlib.crc32(buffer) for buffer in buffers]
        how |= {"to": homes, "sums": sums, "sizes": [len(buffer) for buffer in buffers]}
        refs = self._call(verb, names, action, lambda ref: ref.size, **how)
        return [Item(*pair) for pair in _successes(names, refs).items()]

    def _call(
        self,
        verb: str,
        names: Sequence[str],
        action: Callable[[], list],
        summarize: Callable = lambda result: result,
        looks: Sequence[Look] = (),
        **fields: object,
    ) -> list:
        """A value or an error for each name. The record has each value's summary."""
        call = {"worker": self._worker, "number": next(self._numbers)}
        self._recorder.write("call", **call, verb=verb, names=names, start=now(), **fields)
        start = now()  # Again, so that a slow disk is not charged to the call.
        try:
            results = action()
        except plasmid.Error as error:
            results = error.results or [error.with_traceback(None)] * max(1, len(names))
            error.results = None  # Or a cycle would keep the views pinned.
        end = now()
        said = {type(r).__name__: str(r) for r in results if isinstance(r, plasmid.Error)}
        summaries = [
            type(r).__name__ if isinstance(r, plasmid.Error) else summarize(r) for r in results
        ]
        outcome = {"results": summaries, "said": said, "looks": list(looks)}
        if verb == "scatter":
            hosts = {self._plan.node_name(host): host for host in self._plan.hosts}
            outcome["homes"] = [
                None if isinstance(r, plasmid.Error) else hosts[r.home] for r in results
            ]
        self._recorder.write("return", **call, start=start, end=end, **outcome)
        return results


def _each(action: Callable, inputs: Sequence) -> list:
    """Stops at the first error, which then stands for the rest."""
    results = []
    try:
        for each in inputs:
            results.append(action(each))
    except plasmid.Error as error:
        error.results = None
        results += [error.with_traceback(None)] * (len(inputs) - len(results))
    return results


def _names(items: Sequence[Item]) -> list[str]:
    return [item.name for item in items]


def _successes(keys: Sequence, results: Sequence) -> dict:
    pairs = zip(keys, results, strict=True)
    return {key: result for key, result in pairs if not isinstance(result, plasmid.Error)}
