"""Kill, freeze, cut off and restart nodes under load, and check the record against each promise."""

import argparse
import contextlib
import socket
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from plasmid_bench import options as parse
from plasmid_bench.faults import checker, record
from plasmid_bench.faults.host import run_host, running_catalog
from plasmid_bench.faults.plan import Plan
from plasmid_bench.faults.rounds import run_rounds
from plasmid_bench.faults.verdict import Promise, Verdict
from plasmid_bench.network import can_make_namespaces
from plasmid_bench.report import BenchError, print_table, progress

_SHOWN_PER_PROMISE = 8
_BUSY = 0.2  # Of the hosts' time.


def add_options(add: Callable[..., object]) -> None:
    add("--nodes", type=parse.at_least(2), default=8, help="in a cluster (default: 8)")
    add("--seconds", type=parse.seconds, default=60, help="of faults in a round (default: 60)")
    add("--rounds", type=parse.at_least(1), default=1, help="each with the next seed (default: 1)")
    add("--parallel", type=parse.at_least(1), default=1, help="rounds at once (default: 1)")
    add("--seed", type=parse.at_least(0), default=1, help="of the schedule of faults (default: 1)")
    add("--timeout", type=parse.seconds, default=2, help="of the nodes (default: 2s)")
    add("--no-cuts", dest="cuts", action="store_false", help="leave the network alone")
    # These two reach spilling, eviction and damaged copies, which plain rounds do not (their gain
    # was not measured). Off so that a plain round shows faults of nodes and links alone. Turn them
    # on after a change to the store, as `make soak` does. See journal/fault-test.md.
    add("--scarce", action="store_true", help="full stores, spilling, quotas, drains, flipped bits")
    add("--bad-disks", action="store_true", help="as --scarce, and spill files are wiped")
    add("--records", metavar="DIR", help="keep every record here, not only those that fail")
    add("--check", metavar="DIR", help="run nothing, and check the record of one round")
    add("--hosts", metavar="A,B,...", help="be one of these machines; see docs/fault-test.md")
    add("--rank", type=parse.at_least(0), help="with --hosts: which of them, from 0")
    add("--start", type=float, metavar="UNIX_TIME", help="with --hosts: when all begin")
    add("--port", type=parse.at_least(1), default=7400, help="with --hosts (default: 7400)")
    add("--clock-error", type=parse.seconds, default=0.05, help="with --hosts (default: 50ms)")


def run(options: argparse.Namespace) -> dict[str, object]:
    if options.check:
        return _report(checker.check(record.read(Path(options.check))), options.check)
    options.scarce |= options.bad_disks
    if options.cuts and not can_make_namespaces():
        progress("cuts need root: nodes and workers will only be killed, frozen and restarted")
        options.cuts = False
    if options.hosts:
        _be_one_host(options)
        return {}
    records = Path(options.records or tempfile.mkdtemp(prefix="plasmid-faults-"))
    progress(f"{options.rounds} rounds on {options.nodes} nodes, recorded in {records}")
    total = run_rounds(options, records)
    with contextlib.suppress(OSError):
        records.rmdir()  # If it is empty.
    return _report(total, records)


def _be_one_host(options: argparse.Namespace) -> None:
    addresses = [socket.gethostbyname(host) for host in options.hosts.split(",")]
    if None in (options.rank, options.start, options.records) or options.rank >= len(addresses):
        raise BenchError("--hosts needs --start, --records, and the --rank of one of them")
    shared = ("port", "seed", "start", "seconds", "timeout", "cuts", "clock_error", "scarce")
    given = {name: getattr(options, name) for name in (*shared, "bad_disks")}
    plan = Plan(addresses, catalog=f"{addresses[0]}:{options.port + 1}", **given)
    Path(options.records).mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as cleanup:
        if options.rank == 0:
            cleanup.enter_context(
                running_catalog(plan, Path(options.records), options.node_options)
            )
        run_host(plan, options.rank, Path(options.records), options.node_options)
    progress("done: copy every host's records under one directory, and run --check on it")


def _report(verdict: Verdict, records: Path | str) -> dict[str, object]:
    broken = Counter(promise for promise, _ in verdict.violations)
    counts = {"Faults": verdict.faults, "Totals": verdict.totals}
    for title, counter in counts.items():
        if counter:
            print_table(title, [{"of": name, "count": counter[name]} for name in sorted(counter)])
    promises = [
        {
            "promise": promise.value,
            "exercised": verdict.exercised[promise],
            "longest wait, s": verdict.longest_waits.get(promise),
            "violations": broken[promise],
        }
        for promise in Promise
    ]
    print_table("Promises", promises)
    if verdict.totals["host seconds stalled"] > _BUSY * verdict.totals["host seconds"]:
        print("\nThis machine was so busy that its stalls may have excused late errors.")
    for promise in broken:
        print(f"\nViolated: {promise}")
        texts = [text for which, text in verdict.violations if which == promise]
        print(*texts[:: -(-len(texts) // _SHOWN_PER_PROMISE)], sep="\n")
    if broken:
        raise BenchError(f"{broken.total():,} violations; the evidence is in {records}")
    return {"faults": verdict.faults, "totals": verdict.totals, "promises": promises}
