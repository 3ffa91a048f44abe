"""Clients that keep the catalog busy, and check every answer against all that was confirmed."""

import contextlib
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import plasmid
from support import wait_until


@dataclass
class Record:
    """Of one job. A call that raised may take effect at any later time."""

    job: plasmid.Job
    saved: dict = field(default_factory=dict)
    perhaps_freed: set = field(default_factory=set)


class Client:
    """Makes one call at a time, each through any node, so all its calls have one right order."""

    def __init__(self, name: int, sockets: list[str]):
        self.name, self.random, self.numbers = name, random.Random(name), itertools.count()
        self.stores = [plasmid.connect(socket) for socket in sockets]
        self.living, self.ended, self.errors, self.answers = [], set(), [], 0

    def step(self):
        store = self.random.choice(self.stores)
        calls = [self.put, self.put, self.free, self.list_refs, self.list_jobs, self.end]
        try:
            self.make(store) if len(self.living) < 3 else self.random.choice(calls)(store)
        except plasmid.NodeUnreachable as error:
            self.errors.append(str(error))
        else:
            self.answers += 1

    def make(self, store):
        self.living.append(Record(store.job(f"{self.name}.{next(self.numbers)}", detached=True)))

    def put(self, store):
        record, data = self.random.choice(self.living), self.random.randbytes(100)
        record.saved[store.put(data, job=record.job)] = data

    def free(self, store):
        record = self.random.choice(self.living)
        if record.saved:
            ref, _ = record.saved.popitem()
            record.perhaps_freed.add(ref)
            store.free([ref])
            record.perhaps_freed.remove(ref)

    def end(self, store):
        job = self.living.pop(0).job
        store.end_job(job)
        self.ended.add(job.label)

    def list_refs(self, store, record=None):
        record = record or self.random.choice(self.living)
        assert set(store.refs(record.job)) - record.perhaps_freed == set(record.saved)

    def list_jobs(self, store):
        labels = {job.label for job in store.jobs()}
        assert not labels & self.ended
        assert labels >= {record.job.label for record in self.living}

    def check_all(self):
        for store in self.stores:
            self.list_jobs(store)
            for record in self.living:
                self.list_refs(store, record)
                assert all(store.get(ref) == data for ref, data in record.saved.items())


class Load:
    def __init__(self, nodes: list, cleanup: contextlib.ExitStack, count: int = 4):
        self.clients = [Client(name, [node.socket for node in nodes]) for name in range(count)]
        self.stopping = threading.Event()
        pool = ThreadPoolExecutor(count)
        cleanup.callback(pool.shutdown, wait=False)
        cleanup.callback(self.stopping.set)
        self.runs = [pool.submit(self._run, client) for client in self.clients]

    def _run(self, client: Client):
        while not self.stopping.is_set():
            client.step()

    @property
    def errors(self) -> list[str]:
        return [error for client in self.clients for error in client.errors]

    def _wait_until(self, condition, what: str):
        def is_met() -> bool:
            for run in self.runs:
                if run.done():
                    run.result()
            return condition()

        wait_until(is_met, what)

    def wait_for_answers(self, more: int = 20):
        goals = [(client, client.answers + more) for client in self.clients]
        self._wait_until(lambda: all(each.answers >= goal for each, goal in goals), "calls succeed")

    def wait_for_errors(self):
        goals = [(client, len(client.errors)) for client in self.clients]
        self._wait_until(lambda: all(len(each.errors) > had for each, had in goals), "calls fail")

    def finish(self):
        self.wait_for_answers()
        self.stopping.set()
        for run, client in zip(self.runs, self.clients, strict=True):
            run.result()
            client.check_all()
