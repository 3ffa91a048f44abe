"""Times saves and loads against SeaweedFS, and then repeats them under faults.

    unshare -n .venv/bin/python tools/real_s3.py --programs DIR    # with weed and rclone

It needs a network namespace of its own, so that nothing reaches another host.
"""

import argparse
import contextlib
import json
import os
import random
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import plasmid

PLASMID = Path(sys.executable).with_name("plasmid")
SERVER, PROXY, NODES = 8333, 8444, 4
KEYS = {"accessKey": "dummy", "secretKey": "dummy-secret"}


class Server:
    def __init__(self, programs: Path, home: Path) -> None:
        self.programs, self.home = programs, home
        user = {"name": "lab", "credentials": [KEYS], "actions": ["Admin", "Read", "Write", "List"]}
        (home / "s3.json").write_text(json.dumps({"identities": [user]}))
        self.start()

    def start(self) -> None:
        command = [f"{self.programs}/weed", "server", "-s3", "-ip=127.0.0.1", f"-dir={self.home}"]
        command += ["-s3.config=s3.json", "-volume.max=99", "-master.volumeSizeLimitMB=2000"]
        self.process = subprocess.Popen(command, cwd=self.home, stderr=subprocess.DEVNULL)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def rclone(self, *words: str) -> float:
        remote = {"TYPE": "s3", "ENV_AUTH": "true", "ENDPOINT": f"http://127.0.0.1:{SERVER}"}
        settings = {f"RCLONE_CONFIG_S_{name}": value for name, value in remote.items()}
        command, began = [f"{self.programs}/rclone", "--config=", "-q", *words], time.monotonic()
        subprocess.run(command, env=os.environ | settings, check=True)
        return time.monotonic() - began


def relay(source: socket.socket, to: socket.socket, chance: float) -> None:
    """Resets the connection at random: within a body, or in place of an answer."""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            if random.random() < (chance if data.startswith(b"HTTP/1.1 2") else len(data) / 2e8):
                break
            to.sendall(data)
    for each in (source, to):
        with contextlib.suppress(OSError), each:
            each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            each.shutdown(socket.SHUT_RD)


def serve_badly() -> None:
    listener = socket.create_server(("127.0.0.1", PROXY))
    while client := listener.accept()[0]:
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", SERVER))
            for ends in ((client, server), (server, client)):
                threading.Thread(target=relay, args=(*ends, 0.1), daemon=True).start()


def fill(store: plasmid.Store, size: int) -> plasmid.Job:
    """With uneven objects: half of them are under 8 KB, and the largest has tens of MB."""
    job, count, nodes = store.job("cohort", detached=True), 0, store.nodes()
    while size > 0:
        some = [os.urandom(min(int(random.lognormvariate(9, 2.2)), 64 << 20)) for _ in range(1000)]
        keys = [f"s{count + number}" for number in range(len(some))]
        store.scatter(some, random.choices(nodes, k=len(some)), job=job, keys=keys)
        size, count = size - sum(map(len, some)), count + len(some)
    return job


def digest(store: plasmid.Store, job: plasmid.Job) -> dict[str, int]:
    keys = {ref: key for key, ref in store.keys(job).items()}
    assert len(store.refs(job)) == len(keys)
    return {keys[ref]: hash(bytes(view)) for ref, view in store.stream(keys)}


def in_parts(cluster: plasmid.LocalCluster, count: int, *words: str, kills: bool = False) -> float:
    """As a launcher does, which runs a failed part again."""

    def start(part: int) -> subprocess.Popen:
        options = "--socket", cluster.nodes[part].socket, "--part", f"{part}/{count}"
        pipe = subprocess.PIPE
        return subprocess.Popen([PLASMID, *words, *options], stdout=pipe, stderr=pipe, text=True)

    began, parts = time.monotonic(), [start(part) for part in range(count)]
    if kills:
        time.sleep(random.uniform(0.3, 3))
        random.choice(parts).kill()
    for part, process in enumerate(parts):
        while (said := process.communicate()[1]) is not None and process.returncode != 0:
            print(f"  {words[0]} {part}: {process.returncode}", *said.splitlines()[-1:], flush=True)
            if time.monotonic() > began + 300:
                sys.exit("it keeps failing")
            process = start(part)
    return time.monotonic() - began


@contextlib.contextmanager
def start_server(programs: Path) -> Iterator[Server]:
    if socket.if_nameindex() != [(1, "lo")]:
        sys.exit("run this under `unshare -n`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as home:
        os.environ.update(HOME=home, AWS_ENDPOINT_URL=f"http://127.0.0.1:{SERVER}")
        os.environ.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy-secret")
        os.environ.pop("AWS_CA_BUNDLE", None)
        server = Server(programs, Path(home))
        try:
            server.rclone("mkdir", "s:lab", "--retries=60", "--retries-sleep=1s")
            yield server
        finally:
            server.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--programs", type=Path, required=True)
    parser.add_argument("--mib", type=int, default=1024)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--faulty-runs", type=int, default=6)
    args = parser.parse_args()
    with (
        start_server(args.programs) as server,
        plasmid.LocalCluster(NODES, store=f"{args.mib}MiB", encrypt=True) as cluster,
    ):
        store, url = cluster.connect(0), "s3://lab/night"
        job = fill(store, args.mib << 20)
        expected = digest(store, job)
        print(len(expected), "objects")
        for run in range(args.runs + args.faulty_runs):
            if run == args.runs:
                threading.Thread(target=serve_badly, daemon=True).start()
                os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{PROXY}"
            for count in (1, NODES):
                kills = run >= args.runs
                saved = in_parts(cluster, count, "save", job.id, url, kills=kills and run % 2 == 0)
                store.end_job(job)
                if kills and run % 3 == 0:
                    server.kill()
                    server.start()
                loaded = in_parts(cluster, count, "load", url, kills=kills and run % 2 == 0)
                job, *others = store.jobs()
                assert job.label == "cohort" and digest(store, job) == expected
                print(
                    f"{count} parts: save {saved:.2f} s, load {loaded:.2f} s", *others, flush=True
                )
                list(map(store.end_job, others))
            if run < args.runs:
                with tempfile.TemporaryDirectory(dir="/dev/shm") as copy:
                    down = server.rclone("copy", "s:lab/night", copy)
                    up = server.rclone("copy", copy, "s:lab/copy")
                server.rclone("purge", "s:lab/copy")
                print(f"rclone: up {up:.2f} s, down {down:.2f} s", flush=True)


if __name__ == "__main__":
    main()
