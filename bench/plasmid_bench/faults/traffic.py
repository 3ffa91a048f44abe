"""One worker's load: the main job's kinds of calls, from several threads, without end.

Refs travel between workers in UDP datagrams, which cuts spare. A lost one only means less load.
"""

import contextlib
import itertools
import json
import math
import queue
import random
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence

import plasmid
from plasmid_bench.faults import damage
from plasmid_bench.faults.client import Client, Item
from plasmid_bench.faults.plan import INDEX_BYTES, WORKERS_PER_HOST, Plan, now

NOISE_BYTES = 16 << 20

_ARGUMENT_BYTES = (1_000, 200_000)
_LARGE_BYTES = (300_000, 1_000_000)
_SMALL_BYTES = (100, 64 << 10)
_TINY_BYTES = (500, 4_000)
_BATCH = 16
_RUN = 32
_FAST_RUN = 400  # Enough for the worker and its node to begin spinning.
_WIDE_SCATTER = 800  # Enough to queue many pushes for every destination.
_REST_SECONDS = 0.25  # The mean, between two calls of a thread.
_BURSTS_PER_REST = 0.15
_PATIENCE_SECONDS = 0.2  # About what an index takes to arrive.
_LIFE_TIMEOUTS = (0.5, 4)  # Of an object, before its owner frees it.
_RESULT_LIFE_TIMEOUTS = (4, 10)
_REMEMBERED = 64
_KINDS_OF_MAIL = ("arguments", "index", "push", "later", "results", "at once", "at home")

Batch = list[Item]


class Traffic:
    """Objects are stretches of `noise`."""

    def __init__(
        self, client: Client, plan: Plan, mail: socket.socket, noise: memoryview, worker: str
    ) -> None:
        self._client = client
        self._plan = plan
        self._mail = mail
        self._noise = noise
        # So that detached objects have a death of their node to outlive.
        self._may_detach_until = plan.last_node_kill(client.host)
        self._random = random.Random(f"{plan.seed} {worker}")
        self._inboxes = {kind: queue.SimpleQueue() for kind in _KINDS_OF_MAIL}
        self._read: deque[Batch] = deque(maxlen=_REMEMBERED)
        self._failed: deque[Batch] = deque(maxlen=_REMEMBERED)
        self._lasting: deque[Item] = deque(maxlen=_BATCH)
        self._results: deque[Batch] = deque(maxlen=_BATCH)
        self._at_home: deque[Batch] = deque(maxlen=_BATCH)
        self._watched: list[tuple[float, Item]] = []
        self._owned: list[tuple[float, Batch]] = []
        self._held: deque[dict[Item, memoryview]] = deque()

    def run(self, goes_on: Callable[[], bool]) -> None:
        """Returns when goes_on() is false and every call has returned."""
        threading.Thread(target=self._sort_mail, daemon=True).start()
        steps = [self._produce, self._produce, self._gather, self._gather, self._revisit]
        steps += [
            self._retry,
            self._read_later,
            self._fetch_index,
            self._watch_push,
            self._keep_house,
            self._save_results,
            self._read_results,
            self._watch_copies,
            self._watch_home,
            self._put_run,
            self._read_at_once,
            self._burst,
        ]

        def repeat(step: Callable[[], None]) -> None:
            while goes_on():
                with contextlib.suppress(queue.Empty):
                    step()

        threads = [threading.Thread(target=repeat, args=[step]) for step in steps]
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            self._rest()  # Here, where no call can delay it: others may be waiting for the room.
            self.release_views(keep=0 if self._plan.scarce else 8)

    def free_all(self) -> None:
        self._free_due(math.inf)

    def release_views(self, keep: int = 0) -> None:
        while len(self._held) > keep:
            self._client.read_again(self._held.popleft())

    def _produce(self) -> None:
        self._rest()
        # Every host fetches each index, so a larger cluster makes them more rarely.
        weights = {self._put: 3, self._scatter: 3, self._push: 2, self._scatter_to_last: 2}
        weights[self._broadcast] = 2 / len(self._plan.hosts)
        self._random.choices(list(weights), list(weights.values()))[0]()

    def _put(self) -> None:
        self._offer(self._own(self._client.put(self._arguments())))

    def _scatter(self) -> None:
        hosts = self._random.choices(self._plan.hosts, k=self._random.choice([1, 1, 4]))
        homes = self._random.choices(hosts, k=_BATCH)
        self._offer(self._own(self._client.scatter(self._arguments(), homes)))

    def _scatter_to_last(self) -> None:
        """With two copies, or detached, or both."""
        detached = now() < self._may_detach_until and self._random.random() < 0.5
        copies = self._random.choice([1, 2]) if detached else 2
        buffers = self._arguments()[:4]
        homes = [self._random.choice(self._plan.hosts)] * len(buffers)
        items = self._own(self._client.scatter(buffers, homes, copies=copies, detached=detached))
        for item in items:
            self._client.locate(item)  # Tells the checker where the copies are.
        self._offer(items)
        if items:  # For a reader that comes late, when a holder may have died.
            self._send("later", items, self._random.choice(self._plan.hosts))

    def _push(self) -> None:
        buffers = self._arguments()
        buffers[self._random.randrange(_BATCH)] = self._buffer(_LARGE_BYTES)
        items = self._client.put(buffers)
        if len(items) == _BATCH:
            host = self._random.choice(self._plan.hosts)
            self._send("push", items, host)
            # Nobody else hears of them before they are there: a reader may make one early.
            self._offer(self._client.push(items, host))
        self._own(items)

    def _broadcast(self) -> None:
        buffer = self._buffer(INDEX_BYTES)
        if self._random.random() < 0.5:
            items = self._client.create(buffer)
        else:  # So that the source and the owner can fail apart.
            items = self._client.scatter([buffer], [self._random.choice(self._plan.hosts)])
        if self._own(items):
            for host in self._plan.hosts:
                self._send("index", items, host)

    def _put_run(self) -> None:
        """Small puts in quick succession. Every host reads the last few as soon as they return."""
        for _ in range(len(self._plan.hosts)):
            self._rest()
        puts = (self._client.put_one(self._buffer(_SMALL_BYTES)) for _ in range(_RUN))
        if items := self._own([item for put in itertools.takewhile(bool, puts) for item in put]):
            last = items[-self._random.choice([1, 4]) :]
            for host in self._plan.hosts:
                self._send("at once", last, host)
            self._offer(items)
            self._client.stats()

    def _read_at_once(self) -> None:
        self._get(self._next("at once"))

    def _burst(self) -> None:
        """Hundreds of tiny objects, read back at once. All but a few are then freed."""
        self._rest()
        if self._random.random() < _BURSTS_PER_REST:
            items = self._random.choice([self._run_fast, self._scatter_widely])()
            self._own(items[:-_BATCH], (0, 0))
            self._offer(self._own(items[-_BATCH:]))

    def _run_fast(self) -> Batch:
        if items := self._client.put_each([self._buffer(_TINY_BYTES) for _ in range(_FAST_RUN)]):
            self._client.get_each(items)
        return items

    def _scatter_widely(self) -> Batch:
        buffers = [self._buffer(_TINY_BYTES) for _ in range(_WIDE_SCATTER)]
        homes = self._random.choices(self._plan.hosts, k=len(buffers))
        if items := self._client.scatter(buffers, homes):
            self._client.get(items)
        return items

    def _save_results(self) -> None:
        """Objects that live long enough to be spilled, damaged, drained and repaired."""
        self._rest()
        with self._client.put_in_scope(self._arguments()[:4]) as items:
            self._offer(items)
            self._rest()
        self._own(items[:1])
        sizes = [_ARGUMENT_BYTES] * 3 + [self._random.choice([_ARGUMENT_BYTES, _LARGE_BYTES])]
        buffers = [damage.marked(self._size(between), self._random) for between in sizes]
        homes, copies = [self._random.choice(self._plan.hosts)] * 4, self._random.choice([1, 2])
        items = self._client.scatter(buffers, homes, marked=True, copies=copies)
        if self._own(items, _RESULT_LIFE_TIMEOUTS):
            # One has no readers at times, so that only a repair can give it another copy.
            for host in self._random.choices(self._plan.hosts, k=2):
                self._send("results", items[self._random.randrange(2) :], host)
            self._send("at home", items, homes[0])
            if copies > 1:
                until = now() + max(_RESULT_LIFE_TIMEOUTS) * self._plan.timeout
                self._watched.append((until, items[0]))
        self._rest()

    def _checked(self) -> dict:
        """Every read is checked: some by asking for it, and the rest by default."""
        return {"verify": True} if self._random.random() < 0.5 else {}

    def _read_results(self) -> None:
        self._rest()
        self._results.extend(self._all("results"))
        if any(self._results):
            items = self._random.choice([batch for batch in self._results if batch])
            some = self._random.sample(items, self._random.choice([1, len(items)]))
            self._client.get(some, **self._checked())

    def _watch_copies(self) -> None:
        self._rest()
        for until, item in list(self._watched):
            if not self._client.locate(item) or until < now():
                self._watched.remove((until, item))

    def _watch_home(self) -> None:
        self._rest()
        self._at_home.extend(self._all("at home"))
        if self._at_home:
            items = self._random.choice(self._at_home)
            self._client.look(items)
            if self._random.random() < 0.25:
                self._client.get([self._random.choice(items)], **self._checked())

    def _gather(self) -> None:
        items = self._next("arguments")
        if self._plan.scarce and self._random.random() < 0.01:  # More than the store holds.
            self._client.stream(list(itertools.chain(items, *self._read)), stepwise=True)
        if self._random.random() < 0.3:
            items = items[:1]
        elif self._random.random() < 0.3:
            with contextlib.suppress(queue.Empty):
                for _ in range(8):
                    items = items + self._inboxes["arguments"].get_nowait()
        self._get(items)

    def _fetch_index(self) -> None:
        """Some give up in mid-transfer, and ask again at once."""
        items = self._next("index")
        if self._random.random() < 0.25:
            self._client.get(items, timeout=self._random.uniform(0, _PATIENCE_SECONDS))
        self._get(items)

    def _read_later(self) -> None:
        self._rest()
        with contextlib.suppress(queue.Empty):
            self._lasting.extend(self._inboxes["later"].get_nowait())
        if self._lasting:
            self._get([self._random.choice(self._lasting)], may_retry=False)

    def _revisit(self) -> None:
        """Asks again for what is cached here, and by now may be freed or have no owner."""
        self._rest()
        if self._read:
            item = self._random.choice(self._random.choice(self._read))
            verbs = [self._client.get, self._client.free, lambda _: self._client.locate(item)]
            self._random.choices(verbs, [8, 1, 1])[0]([item])

    def _retry(self) -> None:
        self._rest()
        if self._failed:
            self._get(self._failed.pop(), may_retry=self._random.random() < 0.7)

    def _watch_push(self) -> None:
        items, until = self._next("push"), now() + self._plan.timeout / 4
        while not self._client.look(items) and now() < until:
            time.sleep(0.015)

    def _keep_house(self) -> None:
        self._rest()
        self._client.stats()
        self._free_due(now())

    def _get(self, items: Batch, *, may_retry: bool = True) -> None:
        views = (self._client.stream if self._random.random() < 0.15 else self._client.get)(items)
        if views:
            self._read.append(list(views))
        if views and self._random.random() < 0.03:
            self._offer(self._own(self._client.adopt(*next(iter(views.items())))))
        if views and self._random.random() < 0.2:
            self._held.append(views)
        if may_retry and (failed := [item for item in items if item not in views]):
            self._failed.append(failed)

    def _own(self, items: Batch, timeouts: tuple[float, float] = _LIFE_TIMEOUTS) -> Batch:
        if items:
            life = self._random.uniform(*timeouts) * self._plan.timeout
            self._owned.append((now() + life, items))
        return items

    def _free_due(self, moment: float) -> None:
        for entry in [entry for entry in self._owned if entry[0] <= moment]:
            if not self._client.free(entry[1]):
                return
            self._owned.remove(entry)

    def _arguments(self) -> list[memoryview]:
        return [self._buffer(_ARGUMENT_BYTES) for _ in range(_BATCH)]

    def _buffer(self, sizes: tuple[int, int]) -> memoryview:
        size = self._size(sizes)
        start = self._random.randrange(NOISE_BYTES - size)
        return self._noise[start : start + size]

    def _size(self, between: tuple[int, int]) -> int:
        return int(math.exp(self._random.uniform(*map(math.log, between))))

    def _rest(self) -> None:
        time.sleep(self._random.uniform(0, 2 * _REST_SECONDS))

    def _offer(self, items: Batch) -> None:
        if items:
            for host in self._random.choices(self._plan.hosts, k=self._random.randint(1, 3)):
                self._send("arguments", items, host)

    def _send(self, kind: str, items: Sequence[Item], host: int) -> None:
        letter = json.dumps([kind, [(item.name, str(item.ref)) for item in items]])
        address = self._plan.mail_address(host, self._random.randrange(WORKERS_PER_HOST))
        with contextlib.suppress(OSError):
            self._mail.sendto(letter.encode(), socket.MSG_DONTWAIT, address)

    def _sort_mail(self) -> None:
        while True:
            kind, pairs = json.loads(self._mail.recv(1 << 16))
            self._inboxes[kind].put([Item(name, plasmid.Ref.parse(ref)) for name, ref in pairs])

    def _all(self, kind: str) -> list[Batch]:
        inbox = self._inboxes[kind]
        return [inbox.get_nowait() for _ in range(inbox.qsize())]

    def _next(self, kind: str) -> Batch:
        """Raises queue.Empty before long, so that the thread can see whether to stop."""
        return self._inboxes[kind].get(timeout=_REST_SECONDS)
