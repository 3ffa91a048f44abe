"""The main job: broadcast an index while small arguments are scattered and gathered."""

import contextlib
import dataclasses
import itertools
import math
from argparse import Namespace
from collections.abc import Callable, Iterator
from functools import partial

from plasmid_bench import cluster, machine, meeting, racks
from plasmid_bench import options as parse
from plasmid_bench.etcd import SITES
from plasmid_bench.hosts import Hosts, add_host_options, read_hosts
from plasmid_bench.job import across_hosts, on_mpi, on_ray, on_tcp, one_run
from plasmid_bench.job.workload import FEWEST_NODES, PROFILES, Profile, Workload
from plasmid_bench.report import (
    BenchError,
    describe_rate,
    describe_size,
    print_table,
    progress,
    summarize,
)

_LARGEST_BATCH = 4000
_CORES_FOR_FULL_PROFILES = 32
_COLUMNS = {
    "seconds": "seconds",
    "wire limit": "wire_limit_seconds",
    "over limit": "over_wire_limit",
    "CPU s/GB": "cpu_seconds_per_gb",
    "p50 wait": "wait_p50_seconds",
    "p99 wait": "wait_p99_seconds",
    "peak GB": "peak_memory_gb",
    "moved %": "moved_percent",
}
_UPLINK_COLUMNS = {"busiest uplink MB": "busiest_uplink_mb", "uplinks %": "uplinks_percent"}
_COPY_COLUMNS = {"producers' copies": "producers_copies_over_even"}
_PLASMID = {"plasmid": "Plasmid"}

# Takes the run's number, whether it is warm, and the variant.
_Measure = Callable[[int, bool, str], one_run.Figures]


def add_options(add: Callable[..., object]) -> None:
    """Declares the scenario's options."""
    add("--profile", choices=PROFILES, default="demo", help="default: demo")
    add("--mode", choices=["cold", "warm", "both"], default="both", help="default: both")
    add("--runs", type=parse.at_least(1), default=3, help="of each mode; default: 3")
    add("--seed", type=parse.at_least(0), default=0, help="fixes sizes and places, not the bytes")
    add("--scale", type=parse.factor, default=1.0, help="multiplies index and arguments a task")
    add("--arguments", type=parse.at_least(0), help="a task, instead of the profile's")
    add("--nodes", type=parse.at_least(FEWEST_NODES), help="instead of the profile's")
    add("--rate", type=parse.rate, help="25Gbit, 100Mbit, none; with --hosts, what the links have")
    add("--connection-rate", type=parse.rate, help="the cap on each TCP connection, or none")
    add("--workers", type=parse.at_least(1), help="on each node, instead of the profile's")
    add("--jobs", type=parse.at_least(1), default=1, help="split the load into jobs run at once")
    add(
        "--in-job",
        type=parse.at_least(1),
        default=2,
        metavar="COPIES",
        help="put all objects into a job with so many copies; default: 2",
    )
    add(
        "--no-job",
        dest="in_job",
        action="store_const",
        const=None,
        help="each object has one copy, and its worker owns it",
    )
    add("--slow-links", type=parse.fraction, default=0, help="share of tasks at a quarter rate")
    # A harder workload, with no gain of its own: readers join a broadcast that is under way. Off
    # because the main job starts its tasks together. Turn it on after a change to the swarm. See
    # journal/rings.md.
    add("--stagger", action="store_true", help="tasks start at random over two wire limits")
    add("--batch", type=parse.at_least(1), default=_LARGEST_BATCH, help="arguments a scatter")
    add(
        "--gather",
        choices=["eager", "once"],
        default="eager",
        help="gather the refs that have come so far (default), or wait and gather all at once",
    )
    add("--timeline", action="store_true", help="print where the time goes, on links and cores")
    racks.add_options(add)
    _add_variants(add)
    add_host_options(add)


def _add_variants(add: Callable[..., object]) -> None:
    add(
        "--shuffle",
        nargs="?",
        const="too",
        choices=["too", "only"],
        help="follow each run with its arguments as a shuffle, or run only that",
    )
    add(
        "--fault",
        choices=["freeze-relay", "cut-relay", "cut-rack"],
        help="follow each run with one in which this strikes, a third of the way into the index",
    )
    add(
        "--against",
        choices=["ray", "mpi", "tcp"],
        help="follow each run with the same on Ray, on Open MPI (both then move only the index),"
        " or over bare TCP",
    )
    add(
        "--mpi-algorithms",
        choices=on_mpi.ALGORITHMS,
        nargs="+",
        default=["default", "pipeline"],
        help="default: default pipeline",
    )
    add("--mpi-segment", type=parse.size, default=1 << 18, help="when tuned; default: 256KiB")


def run(options: Namespace) -> dict[str, object]:
    """Runs the job, prints its tables and returns its figures."""
    hosts = _read_hosts(options)
    profile = _choose_profile(options, hosts)
    modes, names = _choose_modes(profile, options), _choose_variants(profile, options, hosts)
    runs: dict[str, dict[str, list]] = {variant: {mode: [] for mode in modes} for variant in names}
    place = _across(hosts, profile, options) if hosts else _on_this_machine(profile, options)
    with place as measure:
        for number, mode, variant in itertools.product(range(options.runs), modes, names):
            progress(f"{mode} run {number + 1} of {options.runs}, {names[variant]}")
            figures = measure(number, mode == "warm", variant)
            if variant == profile.fault:
                figures["later_seconds"] = figures["seconds"] - runs["plasmid"][mode][-1]["seconds"]
            runs[variant][mode].append(figures)
    results = {name: {mode: summarize(runs[name][mode]) for mode in modes} for name in names}
    if not options.rank:
        labelled = {
            f"{names[variant]}, {mode}" if names != _PLASMID else mode: results[variant][mode]
            for mode, variant in itertools.product(modes, names)
        }
        title = f"{_describe(options.profile, profile, hosts)}\n{_describe_settings(options)}"
        _print(title, profile, labelled)
    return {"profile": dataclasses.asdict(profile), **results.pop("plasmid", {}), **results}


def _choose_modes(profile: Profile, options: Namespace) -> list[str]:
    if profile.fault or not profile.arguments_per_task:
        if options.mode == "warm":
            raise BenchError("--fault, --against mpi and --arguments 0 are for cold runs")
        return ["cold"]
    modes = ["cold", "warm"] if options.mode == "both" else [options.mode]
    return modes if profile.index_bytes else modes[:1]  # Without an index they are the same.


def _choose_variants(profile: Profile, options: Namespace, hosts: Hosts | None) -> dict[str, str]:
    """What takes turns at each workload: its key in the JSON, and its name in the tables."""
    if options.shuffle:
        if hosts or options.against or profile.fault or not profile.job_copies:
            raise BenchError("--shuffle takes none of --hosts, --against, --fault and --no-job")
        job = {"plasmid": "the job"} if options.shuffle == "too" else {}
        return job | {"shuffle": "a shuffle"}
    if not options.against:
        return {"plasmid": "clean", profile.fault: profile.fault} if profile.fault else _PLASMID
    if hosts and options.against != "tcp":
        raise BenchError("--hosts can be --against tcp alone")
    if not hosts and not profile.rate:
        raise BenchError("--against needs capped links: give --rate")
    if profile.fault:
        raise BenchError("give either --against or --fault")
    if options.against == "ray":
        return _PLASMID | {"ray": f"Ray {on_ray.version()}"}
    if profile.stagger or profile.jobs > 1:
        raise BenchError(f"--against {options.against} takes neither --stagger nor --jobs")
    if options.against == "tcp":
        return _PLASMID | {"tcp": "bare TCP"}
    mpi = f"Open MPI {on_mpi.version()}"
    return _PLASMID | {f"mpi-{name}": f"{mpi} {name}" for name in options.mpi_algorithms}


@contextlib.contextmanager
def _on_this_machine(profile: Profile, options: Namespace) -> Iterator[_Measure]:
    _check_machine(profile, options)
    head = [0] if options.against == "ray" else []  # It has a host of its own, and no cap.
    with cluster.build_network(
        profile.link_rates + head, profile.racks, profile.connection_rate
    ) as network:

        def measure(number: int, warm: bool, variant: str) -> one_run.Figures:
            is_peer = variant not in ("plasmid", "shuffle", profile.fault)  # A peer keeps one copy.
            own = dataclasses.replace(profile, job_copies=None) if is_peer else profile
            workload = Workload(own, options.seed, number, warm=warm)
            if variant == "tcp":
                return on_tcp.measure(network, workload)
            if variant.startswith("mpi-"):
                algorithm = variant.removeprefix("mpi-")
                return on_mpi.measure(network, workload, algorithm, options.mpi_segment)
            return one_run.measure(network, workload, options, variant)

        yield measure


@contextlib.contextmanager
def _across(hosts: Hosts, profile: Profile, options: Namespace) -> Iterator[_Measure]:
    with contextlib.closing(meeting.join(hosts, options.patience)) as joined:
        yield partial(across_hosts.measure, joined, profile, options)


def _read_hosts(options: Namespace) -> Hosts | None:
    if not (hosts := read_hosts(options, FEWEST_NODES)):
        return None
    if options.nodes or options.slow_links or options.jobs > 1 or options.racks:
        raise BenchError(
            "--nodes, --slow-links, --jobs and --racks are for one machine, not for --hosts"
        )
    return hosts


def _choose_profile(options: Namespace, hosts: Hosts | None) -> Profile:
    named = PROFILES[options.profile]
    if hosts:  # Real machines are as many, and their links as fast, as they are.
        named = dataclasses.replace(named, nodes=len(hosts.names) - SITES * options.etcd, rate=0)
    nodes = options.nodes or named.nodes
    rate = named.rate if options.rate is None else options.rate
    connection = (
        named.connection_rate if options.connection_rate is None else options.connection_rate
    )
    arguments = 0 if options.against == "mpi" else options.arguments
    profile = dataclasses.replace(
        named,
        nodes=nodes,
        rate=rate,
        index_bytes=round(named.index_bytes * options.scale),
        arguments_per_task=named.arguments_per_task * options.scale
        if arguments is None
        else arguments,
        workers=options.workers or named.workers,
        connection_rate=connection if rate else 0,
        jobs=options.jobs,
        job_copies=options.in_job,
        slow_links=options.slow_links,
        stagger=options.stagger,
        racks=racks.from_options(options, nodes, rate),
        fault=options.fault,
    )
    if hosts and (profile.workers > 1 or options.connection_rate):
        raise BenchError("--hosts runs one worker a host, and caps nothing: give --workers 1")
    if (options.in_job or 1) > nodes:
        raise BenchError(f"{nodes} nodes cannot hold {options.in_job} copies: lower --in-job")
    if options.connection_rate and not profile.rate:
        raise BenchError("--connection-rate needs capped links: add --rate")
    if (profile.slow_links or profile.stagger) and not profile.rate:
        raise BenchError("--slow-links and --stagger need capped links: add --rate")
    if profile.fault and not (profile.rate and profile.index_bytes):
        raise BenchError("--fault needs an index, and a --rate by which to time the strike")
    if profile.fault == "cut-rack" and not profile.racks:
        raise BenchError("--fault cut-rack needs --racks")
    if not profile.healthy_tasks:
        raise BenchError("--slow-links leaves no healthy task to measure")
    if arguments == 0 and not profile.index_bytes:
        raise BenchError("without an index and without arguments, there is nothing to move")
    if 0 < profile.arguments_per_task < profile.jobs:
        raise BenchError("that leaves less than one argument a task: raise --scale")
    if options.batch > _LARGEST_BATCH:
        raise BenchError(f"the job scatters at most {_LARGEST_BATCH} arguments a call")
    return profile


def _check_machine(profile: Profile, options: Namespace) -> None:
    workload = Workload(profile, options.seed, 0, warm=False)
    stores = one_run.store_sizes(workload, options.batch)
    workers = profile.nodes * profile.jobs * profile.workers
    needed = cluster.memory_needed(stores, workers)
    needed += int(workload.produced_bytes().sum())
    fixed = cluster.memory_needed([cluster.store_for(0)] * profile.nodes, workers)
    room = cluster.memory_room()
    if needed > room:
        # Give up nodes only if they would leave less than half of the room for data.
        node_share = min(1, room / 2 / fixed)
        scale = options.scale * min(1, 0.9 * (room / node_share - fixed) / (needed - fixed))
        nodes = int(profile.nodes * node_share)
        offer = f". Try --scale {math.floor(scale * 1000) / 1000:g}"
        if node_share < 1:
            offer = f"{offer} --nodes {nodes}" if nodes >= FEWEST_NODES else ""
        raise BenchError(
            f"this machine is too small: {options.profile} needs {describe_size(needed)} of memory"
            f" and there is room for {cluster.describe_room(room)}{offer}"
        )
    if profile.rate and machine.cores() < _CORES_FOR_FULL_PROFILES:
        progress(
            f"capped profiles are sized for {_CORES_FOR_FULL_PROFILES} cores, and there are"
            f" {machine.cores()}: unless you lower --rate or --nodes, they may be the limit"
        )


def _describe(name: str, profile: Profile, hosts: Hosts | None) -> str:
    parts = [
        f"{name}: {profile.nodes:,} {'hosts' if hosts else 'nodes'}",
        "links of unknown rate" if hosts and not profile.rate else describe_rate(profile.rate),
        f"{describe_size(profile.index_bytes)} index" if profile.index_bytes else "no index",
        f"{profile.arguments_per_task:,.0f} arguments a task",
    ]
    if profile.workers > 1:
        parts[0] += f" of {profile.workers} workers"
    if profile.connection_rate:
        parts[1] += f" ({describe_rate(profile.connection_rate)} for one connection)"
    if profile.racks:
        parts.append(profile.racks.describe())
    if profile.fault:
        parts.append(f"{len(profile.victims)} nodes only relay, and their waits are left out")
    if profile.jobs > 1:
        parts.append(f"split into {profile.jobs} jobs")
    if profile.slow_links:
        parts.append(f"{len(profile.slow_tasks)} slow tasks, whose waits are left out")
    if profile.stagger:
        parts.append("staggered (over limit is the p99 of each task's wait over its own bytes)")
    return ", ".join(parts)


def _describe_settings(options: Namespace) -> str:
    is_clear = {"--no-encrypt", "--encrypt=false"} & {*options.node_options}
    copies = f"{options.in_job} copies" if (options.in_job or 1) > 1 else "one copy"
    ours = f"{'In clear text' if is_clear else 'Encrypted'}, {'in a job ' * bool(options.in_job)}"
    peer = ". The peer sends clear text, and keeps one copy" if options.against else ""
    return f"{ours}with {copies}{peer}"


def _print(title: str, profile: Profile, results: dict[str, dict]) -> None:
    columns = _COLUMNS | (_UPLINK_COLUMNS if profile.racks else {})
    if (profile.job_copies or 1) > 1:
        columns |= _COPY_COLUMNS
    if profile.fault:
        columns = {"later by": "later_seconds"} | columns
    rows = [
        {"": f"{mode} {kind}"} | {name: result[kind].get(key) for name, key in columns.items()}
        for mode, result in results.items()
        for kind in ("median", "worst")
    ]
    print_table(title, rows)
    rows = [
        {"": f"{mode}, {worker} worker"}
        | {p.replace("_", " "): result["median"][f"{p}_{worker}_seconds"] for p in one_run.PHASES}
        for mode, result in results.items()
        for worker in ("median", "last")
        if "checked_bytes" in result["median"]
    ]
    print_table("When each phase ended, in seconds (median of the runs)", rows)
    print("\nEvery byte that a task was given was checked.")
