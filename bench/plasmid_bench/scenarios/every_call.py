"""What does each call cost with the defaults, from Python, asyncio and the command?"""

import asyncio
import contextlib
import inspect
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import plasmid
from plasmid import aio
from plasmid_bench import options as parse
from plasmid_bench.cluster import Cluster, store_for
from plasmid_bench.network import Loopback
from plasmid_bench.noise import Noise
from plasmid_bench.report import BenchError, print_table, progress

_NODES = 5
_SHAPES = ["1x700", "1x3.3MB", "1x300MB", "3000x700", "300x90KB", "30x2.7MB"]
_BYTES_FOR_ALL_RUNS = 100_000_000  # Small shapes are repeated more often.
_MOST_RUNS = 200

_Timings = dict[str, list[float]]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    ways = ["python", "asyncio", "command"]
    add("--ways", choices=ways, nargs="+", default=ways, help="default: all")
    add("--shapes", nargs="+", default=_SHAPES, help=f"COUNTxSIZE; default: {' '.join(_SHAPES)}")
    add("--runs", type=parse.at_least(1), help="default: 3, and more of small shapes")


def run(options: Namespace) -> dict[str, object]:
    """Prints a table of medians for each way of calling, and returns them."""
    shapes = {
        s: (int(s.partition("x")[0]), parse.size(s.partition("x")[2])) for s in options.shapes
    }
    store = store_for(8 * max(count * (size + 4096) for count, size in shapes.values()))
    results: dict[str, dict[str, dict[str, float | None]]] = {}
    with Cluster(Loopback(), [store] * _NODES, options.node_options) as cluster:
        for way in options.ways:
            rows = results[way] = defaultdict(lambda: dict.fromkeys(shapes))
            for shape, (count, size) in shapes.items():
                progress(f"{way}, {shape}")
                more = min(_BYTES_FOR_ALL_RUNS // (count * (size + 4096)), _MOST_RUNS)
                runs = options.runs or max(3, 0 if way == "command" else more)
                timings = asyncio.run(_measure(cluster, way, [size] * count, runs))
                for call, seconds in timings.items():
                    rows[call][shape] = 1e6 * statistics.median(seconds[1:])
            print_table(f"{way}: microseconds", [{"": call, **row} for call, row in rows.items()])
    return dict(results)


async def _measure(cluster: Cluster, way: str, sizes: list[int], runs: int) -> _Timings:
    with contextlib.ExitStack() as stack:
        stores = [stack.enter_context(plasmid.connect(node.socket)) for node in cluster.nodes]
        calls = _Calls([aio.AsyncStore(each) for each in stores] if way == "asyncio" else stores)
        for _ in range(runs + 1):  # The first opens the connections.
            data = Noise().read(0, sum(sizes))
            calls.buffers = [data[n * size : (n + 1) * size] for n, size in enumerate(sizes)]
            await (calls.run_commands(cluster) if way == "command" else calls.make_all())
        return calls.timings


async def _result_of(called: Any) -> Any:
    return await called if inspect.isawaitable(called) else called


class _Calls:
    """The objects are made on the first node, and the next three each read them in one way."""

    def __init__(self, stores: list[Any]) -> None:
        self._stores = stores
        self.buffers: list[memoryview] = []
        self.timings: _Timings = defaultdict(list)

    async def _time(self, name: str, call: Callable[..., Any], *given: Any, **named: Any) -> Any:
        start = time.perf_counter()
        result = call(*given, **named)
        result = await result if isinstance(result, Awaitable) else result
        self.timings[name].append(time.perf_counter() - start)
        return result

    def _check(self, views: Sequence[memoryview | bytes], part: slice = slice(None)) -> None:
        pairs = zip(views, self.buffers, strict=True)
        if any(bytes(view) != bytes(buffer[part]) for view, buffer in pairs):
            raise BenchError("an object is not what was put")

    async def _get(self, name: str, store: Any, refs: list[plasmid.Ref]) -> None:
        if len(refs) == 1:
            return self._check([await self._time(name, store.get, refs[0])])
        return self._check(await self._time(name, store.get_many, refs))

    async def _put(self, name: str, job: plasmid.Job, prefix: str = "") -> list[plasmid.Ref]:
        store, buffers = self._stores[0], self.buffers
        keys = [f"{prefix}{n}" for n in range(len(buffers))] if prefix else None
        if len(buffers) == 1:
            return [await self._time(name, store.put, buffers[0], job=job, key=keys and keys[0])]
        return await self._time(name, store.put_many, buffers, job=job, keys=keys)

    async def make_all(self) -> None:
        here, reader = self._stores[:2]
        room = [bytearray(len(buffer)) for buffer in self.buffers]
        await self._time("a copy in memory", _copy, self.buffers, room)
        await self._time("stats", here.stats)
        job = await self._time("job", here.job, "calls")
        refs = await self._put("put", job)
        await self._read(refs)
        await self._time("refs", reader.refs, job)
        await self._time("free", here.free, refs)
        homes = random.choices([store.node for store in self._stores[1:]], k=len(refs))
        refs = await self._time("scatter", here.scatter, self.buffers, homes, job=job)
        await self._get("get, scattered", here, refs)
        await self._time("adopt one", here.adopt, refs[0], job=job)
        await self._time("create one", _create, here, self.buffers[0], job)
        value = await self._time("put_value", here.put_value, list(map(bytes, room)), job=job)
        self._check(await self._time("get_value", here.get_value, value))
        await self._put("put with keys", job, "key/")
        await self._time("lookup one", reader.lookup, job, "key/0")
        await self._time("keys", reader.keys, job)
        await self._time("end_job", here.end_job, job)

    async def _read(self, refs: list[plasmid.Ref]) -> None:
        here = self._stores[0]
        holders = await self._time("locations", here.locations_many, refs)
        by_copies = sorted(self._stores[1:], key=lambda s: sum(s.node in of for of in holders))
        reader, streamer, pushed_to = by_copies[:3]
        part = slice(refs[0].size // 3, refs[0].size // 3 + refs[0].size // 10)
        ranges = [(ref, part.start, part.stop - part.start) for ref in refs]
        await self._get("get, local", here, refs)
        self._check(await self._time("a tenth, local", here.get_ranges, ranges), part)
        self._check(await self._time("a tenth, remote", reader.get_ranges, ranges), part)
        await self._get("get, remote", reader, refs)
        await self._time("contains one", reader.contains, refs[0])
        for name in ("stream, remote", "stream, local"):
            streamed = await self._time(name, _stream, streamer, refs)
            self._check([streamed[ref] for ref in refs])
        await self._time("push", _push, here, refs, pushed_to.node)

    async def run_commands(self, cluster: Cluster) -> None:
        def command(node: int, *words: object) -> str:
            program = Path(sys.executable).with_name("plasmid")
            environment = os.environ | {"PLASMID_SOCKET": str(cluster.nodes[node].socket)}
            return subprocess.run(
                [program, *map(str, words)], env=environment, capture_output=True, check=True
            ).stdout.decode()

        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            source, copy = Path(directory, "source"), Path(directory, "copy")
            source.mkdir()
            for number, buffer in enumerate(self.buffers):
                (source / str(number)).write_bytes(buffer)
            name = (await self._time("put", command, 0, "put", source)).strip()
            await self._time("get", command, 1, "get", name, "-o", copy)
            await self._time("run", command, 2, "run", "-s", f"D={name}", "--", "true")
            self._check([(copy / str(n)).read_bytes() for n in range(len(self.buffers))])
        for words in (["ls"], ["jobs"], ["status"], ["free", name]):
            await self._time(words[0], command, 0, *words)


def _copy(buffers: list[memoryview], room: list[bytearray]) -> None:
    for buffer, place in zip(buffers, room, strict=True):
        memoryview(place)[:] = buffer


async def _stream(store: Any, refs: list[plasmid.Ref]) -> dict[plasmid.Ref, memoryview]:
    stream = store.stream(refs)
    return dict(stream if isinstance(store, plasmid.Store) else [each async for each in stream])


async def _push(store: Any, refs: list[plasmid.Ref], node: str) -> None:
    await _result_of((await _result_of(store.push(refs, node))).wait())


async def _create(store: Any, buffer: memoryview, job: plasmid.Job) -> None:
    async with contextlib.AsyncExitStack() as stack:
        is_blocking = isinstance(store, plasmid.Store)
        enter = stack.enter_context if is_blocking else stack.enter_async_context
        draft = await _result_of(enter(store.create(len(buffer), job=job)))
        draft.buffer[:] = buffer
