"""The file through which workers tell each other of their objects."""

import json
import pickle
import threading
from collections import defaultdict

import plasmid
from calls import Lines


class Board:
    """What all workers have announced, by kind, the oldest first."""

    def __init__(self, path):
        self.out, self.file = Lines(path), open(path, "rb")  # noqa: SIM115
        self.kinds, self.rest, self.lock = defaultdict(list), b"", threading.Lock()

    def announce(self, kind, items):
        if items:
            self.out.write(kind=kind, items=[[uid, str(ref)] for uid, ref in items])

    def announce_job(self, kind, label, job):
        self.announce(kind, [(label, pickle.dumps(job).hex())])

    def all(self, kind) -> list:
        with self.lock:
            *lines, self.rest = (self.rest + self.file.read()).split(b"\n")
            for entry in map(json.loads, lines):
                self.kinds[entry["kind"]].append(entry["items"])
            return self.kinds[kind]

    def pick(self, kind, rng, reach) -> list:
        """Zipf's law, by age: the chance of the nth newest of `reach` entries is about 1/n."""
        entries = self.all(kind)
        return entries[-int(min(len(entries), reach) ** rng.random())] if entries else []


def unpickled(entry) -> list:
    return [(label, pickle.loads(bytes.fromhex(text))) for label, text in entry]


def parsed(entry) -> list:
    return [(uid, plasmid.Ref.parse(text)) for uid, text in entry]
