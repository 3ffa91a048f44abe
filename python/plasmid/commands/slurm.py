"""`plasmid slurm`: a node on each machine of a Slurm job, for as long as one command runs.

The nodes are one job step, whose tasks run this module. Each task picks a free port and prints its
name, reads the secret and the catalog's address from srun's standard input, and becomes the node.
An empty line there stops the nodes, since `scancel` cannot signal a job that is being cancelled.
The catalog runs beside the command, since the job ends with that machine anyway.
src/node/memory/oom_guard.cc knows this module's name, and spares its processes.
"""

import argparse
import collections
import contextlib
import fcntl
import ipaddress
import json
import os
import queue
import re
import secrets
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterable, Iterator
from typing import IO

from plasmid import launch, machine
from plasmid._native import format_size, parse_size
from plasmid.errors import ClusterError, Error
from plasmid.machine import MIB
from plasmid.processes import STOP_SECONDS

_NAMED = re.compile(r"plasmid-slurm name=(\S+)")
_READY = re.compile(r"level=info event=ready ")
_JOINED = re.compile(r"level=info event=joined ")
_JOIN_SECONDS = 30  # A node that finds no catalog becomes ready all the same.
_FAILED = re.compile(r"srun: error: .*: tasks? [-,\d]+: ")
_ROUTINE = re.compile(r"srun: cluster configuration lacks support for cpu binding")
_SIOCGIFADDR = 0x8915
_FOR_PROCESS = 96 * MIB  # With the Python that starts it, and slurmstepd.
_LEAST_LIMIT = 128 * MIB
# `sbatch --signal` warns every step. The node itself passes over Slurm's SIGTERM and SIGINT.
_WARNINGS = (signal.SIGUSR1, signal.SIGUSR2, signal.SIGQUIT, signal.SIGALRM, signal.SIGXCPU)


def slurm(argv: list[str]) -> int:
    split = argv.index("--") if "--" in argv else len(argv)
    parser = _parser()
    args, options = parser.parse_known_args(argv[:split])
    if not (command := argv[split + 1 :]):
        parser.error("give the command after --, as in `plasmid slurm -- srun python task.py`")
    if "SLURM_JOB_ID" not in os.environ:
        raise ClusterError("this is no Slurm job: run it in a script for sbatch, or under salloc")
    if int(os.environ.get("SLURM_STEP_NUM_TASKS", 1)) > 1:
        raise ClusterError("each task would start a cluster: put srun after the --, not before")
    launch.refuse_reserved(option for option in options if not option.startswith("--secret-file"))
    configured = {key.replace("_", "-"): at for key, at in launch.read_config(args.config).items()}
    launch.refuse_reserved(f"--{name}" for name in ("join", "advertise") if configured.get(name))
    if (secret := configured.get("secret-file")) and not _has_secret(options):
        options += [f"--secret-file={secret}"]

    path = f"/tmp/plasmid-{os.environ['SLURM_JOB_ID']}-{secrets.token_hex(4)}.sock"
    options += [f"--config={args.config}"] if args.config else []
    sizes, limit = _share_memory(args, configured)
    options += [f"--socket={path}", *(f"--{name}={size}" for name, size in sizes.items())]
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with _nodes(options, args.interface, limit):
        return _run(command, {**os.environ, "PLASMID_SOCKET": path, **_memory_left_by(limit)})


def _has_secret(options: list[str]) -> bool:
    return any(option.startswith("--secret-file") for option in options)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "plasmid slurm",
        usage="%(prog)s [--store SIZE] [options of `plasmid node`] -- COMMAND...",
        description="In a Slurm job, starts a node on each machine, waits until all are ready, "
        "runs COMMAND with PLASMID_SOCKET set, and stops the nodes. Exits with COMMAND's status.",
        epilog="Other options go to every node: see `plasmid node --help`.",
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("--store", metavar="SIZE", help="default: a quarter of the job's memory on a machine")
    add("--inflight", metavar="SIZE", help="default: 64MiB, or less with a small store")
    add("--mem", metavar="SIZE", help="each node's limit; default: its store and about an eighth")
    add("--interface", default="", metavar="NAME", help="the network between nodes, such as ib0")
    add("--config", metavar="FILE", help="options for every node, in TOML")
    return parser


# Memory


def _cpus_of_the_smallest_machine() -> int:
    counts = os.environ.get("SLURM_JOB_CPUS_PER_NODE", "1")  # Such as 16(x3),8
    return min(int(count.partition("(")[0]) for count in counts.split(","))


def _job_memory() -> int:
    """What the job may use on its smallest machine, or 0 if Slurm does not say."""
    if per_cpu := int(os.environ.get("SLURM_MEM_PER_CPU", 0)):
        return per_cpu * _cpus_of_the_smallest_machine() * MIB
    return int(os.environ.get("SLURM_MEM_PER_NODE", 0)) * MIB


def _share_memory(
    args: argparse.Namespace, configured: dict[str, object]
) -> tuple[dict[str, int], int]:
    """Each node's sizes, and its limit. Without either, a node goes by what it finds."""
    given = {name: vars(args)[name] or configured.get(name) for name in ("store", "inflight")}
    sizes = {name: parse_size(str(size)) for name, size in given.items() if size is not None}
    limit, job = 0, _job_memory()
    if args.mem:
        if (limit := parse_size(args.mem)) < _LEAST_LIMIT:
            raise ClusterError(
                f"--mem is {format_size(limit)}, and a node needs {format_size(_LEAST_LIMIT)}: "
                "give a unit, as in --mem 40GiB"
            )
        inflight = sizes.setdefault("inflight", min(machine.DEFAULT_INFLIGHT_BYTES, limit // 8))
        store = sizes.setdefault("store", max(MIB, (limit - inflight - _FOR_PROCESS) // 9 * 8))
        if store + inflight >= limit:
            raise ClusterError(f"--store and --inflight do not fit in --mem {args.mem}")
    elif job:
        store = sizes.setdefault("store", job // 4 // MIB * MIB)
        inflight = sizes.setdefault("inflight", min(machine.DEFAULT_INFLIGHT_BYTES, store // 4))
        limit = store + inflight + store // 8 + _FOR_PROCESS
    limit = -(-limit // MIB) * MIB
    if job and limit >= job:
        raise ClusterError(
            f"a node would take {format_size(limit)}, and the job has {format_size(job)} on a "
            "machine: choose a smaller --store, or ask Slurm for more with its --mem"
        )
    return sizes, limit


def _memory_left_by(limit: int) -> dict[str, str]:
    """The default of later steps, so that a task which overruns meets its own step's limit."""
    if not _job_memory():
        return {}
    left = (_job_memory() - limit) // MIB
    if int(os.environ.get("SLURM_MEM_PER_CPU", 0)):
        return {"SLURM_MEM_PER_CPU": str(max(1, left // _cpus_of_the_smallest_machine()))}
    return {"SLURM_MEM_PER_NODE": str(left)}


# The step


@contextlib.contextmanager
def _nodes(options: list[str], interface: str, limit: int) -> Iterator[None]:
    count = int(os.environ["SLURM_JOB_NUM_NODES"])
    # The job's own options reach srun as variables, and are meant for the job's tasks.
    kept = re.compile(r"(?!SLURM_|SRUN_)|SLURM_(CONF|JOB_ID$|JOBID$|CLUSTER_NAME|JWT)")
    environment = {name: value for name, value in os.environ.items() if kept.match(name)}
    step = [f"--nodes={count}", f"--ntasks={count}", "--ntasks-per-node=1", "--job-name=plasmid"]
    step += ["--overlap", "--whole", "--cpu-bind=none", "--mpi=none", "--gres=none"]
    step += ["--kill-on-bad-exit=0", "--no-kill", "--wait=0"]  # One node's end is not the others'.
    step += [f"--mem={limit // MIB}M"] if limit else []
    srun = subprocess.Popen(
        ["srun", *step, sys.executable, "-P", "-m", __name__, interface, *options],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=environment,
        errors="replace",
        process_group=0,  # Ctrl-C is for the command.
    )
    assert srun.stdin and srun.stdout
    os.set_inheritable(srun.stdin.fileno(), True)  # The command may outlive this process.
    log = _Log(srun.stdout)
    cleanup = contextlib.ExitStack()
    try:
        names = sorted(found[1] for found in log.wait_for(_NAMED, count))
        secret = secrets.token_hex(32)
        catalog = cleanup.enter_context(_catalog(options, names, secret))
        cluster = {"secret": secret, "catalog": catalog}
        print(json.dumps(cluster), file=srun.stdin, flush=True)
        log.wait_for(_READY, count)
        log.wait_for(_JOINED, count, _JOIN_SECONDS, f"reached the catalog at {catalog}")
        print(f"plasmid slurm: {count} of {count} nodes are ready", file=sys.stderr, flush=True)
        yield
    finally:
        log.is_stopping = True
        with cleanup:
            _stop(srun, srun.stdin)
            log.join()


@contextlib.contextmanager
def _catalog(options: list[str], nodes: list[str], secret: str) -> Iterator[str]:
    """Gives its address, which is on the way from here to the nodes."""
    hosts = (node.rpartition(":")[0] for node in nodes)
    with launch.scratch_directory() as directory:
        if not _has_secret(options):
            (directory / "secret").touch(mode=0o600)
            (directory / "secret").write_text(secret)
            options = [*options, f"--secret-file={directory / 'secret'}"]
        catalog = launch.Catalog(directory, f"{_address_towards(hosts) or machine.HOST}:0", options)
        catalog.command.append("--slurm-task")
        catalog.init()
        with _ignoring_warnings():
            catalog.start(stdin=subprocess.PIPE)
        assert catalog.process and catalog.process.stdin
        os.set_inheritable(catalog.process.stdin.fileno(), True)
        with catalog.process:
            try:
                catalog.wait_until_ready()
                yield catalog.address
            finally:
                catalog.kill()


@contextlib.contextmanager
def _ignoring_warnings() -> Iterator[None]:
    """A program that starts meanwhile goes on ignoring them."""
    numbers = (*_WARNINGS, *range(signal.SIGRTMIN, signal.SIGRTMAX + 1))
    before = {number: signal.signal(number, signal.SIG_IGN) for number in numbers}
    try:
        yield
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)


class _Log(threading.Thread):
    """Reads the step's output, and passes on all but the news that everything is well."""

    def __init__(self, output: IO[str]):
        super().__init__(daemon=True)
        self.is_stopping = False  # The nodes then miss each other.
        self._output = output
        self._events: queue.SimpleQueue[re.Match[str] | None] = queue.SimpleQueue()
        self._seen: dict[re.Pattern[str], list[re.Match[str]]] = collections.defaultdict(list)
        self.start()

    def run(self) -> None:
        for line in self._output:
            if found := _NAMED.search(line) or _READY.search(line) or _JOINED.search(line):
                self._events.put(found)
            elif not (_ROUTINE.search(line) or (self.is_stopping and line.startswith("time="))):
                with contextlib.suppress(OSError):
                    print(line, end="", file=sys.stderr, flush=True)
                if _FAILED.search(line):
                    self._events.put(None)
        self._events.put(None)

    def wait_for(
        self,
        event: re.Pattern[str],
        count: int,
        seconds: float = launch.START_SECONDS,
        what: str = "started",
    ) -> list[re.Match[str]]:
        seen = self._seen[event]
        with contextlib.suppress(queue.Empty):
            while len(seen) < count and (found := self._events.get(timeout=seconds)):
                self._seen[found.re].append(found)
        if len(seen) < count:
            raise ClusterError(f"not every node {what}, so the command was not run")
        return seen


def _stop(srun: subprocess.Popen[str], to_nodes: IO[str]) -> None:
    """A signal to srun itself would kill the nodes untidily."""
    with contextlib.suppress(BrokenPipeError), to_nodes:
        print(file=to_nodes)
    with contextlib.suppress(subprocess.TimeoutExpired):
        srun.wait(STOP_SECONDS)
    srun.terminate()
    srun.wait()


def _run(command: list[str], environment: dict[str, str]) -> int:
    try:
        child = subprocess.Popen(command, env=environment, close_fds=False)
    except OSError as error:
        print(f"plasmid slurm: cannot run {command[0]}: {error.strerror}", file=sys.stderr)
        return 127 if isinstance(error, FileNotFoundError) else 126
    for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, lambda number, _: child.send_signal(number))
    for number in (signal.SIGINT, signal.SIGQUIT):  # A terminal sends these to the command too.
        signal.signal(number, signal.SIG_IGN)
    status = child.wait()
    return status if status >= 0 else 128 - status


# On each machine


def _own_address(interface: str) -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        if interface:
            request = struct.pack("40s", os.fsencode(interface))
            try:
                return socket.inet_ntoa(fcntl.ioctl(probe, _SIOCGIFADDR, request)[20:24])
            except OSError as error:
                raise ClusterError(f"--interface {interface}: {error.strerror}") from None
        launcher = os.environ["SLURM_LAUNCH_NODE_IPADDR"]  # Under salloc, a login node.
        is_beside_catalog = _address_towards([launcher]) in (None, launcher)
        if os.environ["SLURM_STEP_NUM_NODES"] == "1" and is_beside_catalog:
            return machine.HOST
        # Debian resolves a machine's own name to loopback, so ask for the route to another.
        hosts = subprocess.check_output(["scontrol", "show", "hostnames"], text=True).split()
        if address := _address_towards([launcher, *hosts]):
            return address
    raise ClusterError("cannot tell which address the job's other machines reach: give --interface")


def _address_towards(hosts: Iterable[str]) -> str | None:
    for host in hosts:
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as route:
            route.connect((host, 1))  # This sends nothing.
            if not ipaddress.ip_address(address := route.getsockname()[0]).is_loopback:
                return str(address)
    return None


def _as_file(text: str) -> str:
    """A file without a name, which the node inherits."""
    with tempfile.TemporaryFile("w", dir="/dev/shm") as file:
        file.write(text)
        os.set_inheritable(descriptor := os.dup(file.fileno()), True)
    return f"/dev/fd/{descriptor}"


def _become_node(interface: str, options: list[str]) -> None:
    host, claims = _own_address(interface), contextlib.ExitStack()
    [port] = machine.claim_ports(1, claims, host, inheritable=True)
    print(f"plasmid-slurm name={host}:{port}", flush=True)
    if not (line := sys.stdin.readline().strip()):
        return
    cluster = json.loads(line)
    options = launch.options_for_nodes([*options, f"--listen={host}:{port}"], cluster["catalog"])
    if not _has_secret(options):
        options += ["--secret-file", _as_file(cluster["secret"])]
    with _ignoring_warnings():
        os.execv(
            machine.native_binary(), ["plasmid", "node", "--last-life", "--slurm-task", *options]
        )


if __name__ == "__main__":
    try:
        _become_node(sys.argv[1], sys.argv[2:])
    except (Error, OSError) as error:
        sys.exit(f"plasmid slurm: on {socket.gethostname()}: {error}")
    except KeyboardInterrupt:
        pass
