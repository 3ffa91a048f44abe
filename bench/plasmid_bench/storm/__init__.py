"""Run the main job while nodes are killed, paused, cut off and restarted, and check each answer."""

import argparse
import dataclasses
import shutil
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from plasmid_bench import options as parse
from plasmid_bench.cluster import build_network
from plasmid_bench.faults import record
from plasmid_bench.job.workload import FEWEST_NODES, PROFILES, Workload
from plasmid_bench.report import BenchError, print_table, progress
from plasmid_bench.storm.judge import Judge
from plasmid_bench.storm.one_round import Round
from plasmid_bench.storm.plan import ROUNDS

_WIDE = PROFILES["wide"]
_SHOWN_PER_RULE = 5


def add_options(add: Callable[..., object]) -> None:
    add("--nodes", type=parse.at_least(FEWEST_NODES), default=_WIDE.nodes, help="(default: 600)")
    add("--rate", type=parse.rate, default=_WIDE.rate, help="of links, or none (default: 100Mbit)")
    add("--index", type=parse.size, default=_WIDE.index_bytes, help="its size (default: 96MB)")
    add("--arguments", type=parse.at_least(1), default=128, help="for each task (default: 128)")
    add("--timeout", type=parse.seconds, default=10, help="of the nodes (default: 10s)")
    add("--seed", type=parse.at_least(0), default=1, help="of the job and its faults (default: 1)")
    add("--rounds", nargs="+", choices=ROUNDS, default=ROUNDS, help="which to run (default: all)")
    add("--victims", type=parse.fraction, default=0.1, help="their share of nodes (default: 0.1)")
    add("--records", metavar="DIR", help="keep every record here, not only those with findings")
    add("--check", metavar="DIR", help="run nothing, and check the record of one round")


def run(options: argparse.Namespace) -> dict[str, object]:
    if options.check:
        return _conclude({"record": _judge(Path(options.check))}, options.check)
    if not options.rate:
        progress("cuts need capped links: nodes will only be killed, paused and restarted")
    profile = dataclasses.replace(
        _WIDE,
        nodes=options.nodes,
        rate=options.rate,
        index_bytes=options.index,
        arguments_per_task=options.arguments,
    )
    records, judges = Path(options.records or tempfile.mkdtemp(prefix="plasmid-storm-")), {}
    with build_network(profile.link_rates) as network:
        for name in options.rounds:
            progress(f"the {name} round of seed {options.seed}, recorded in {records / name}")
            (records / name).mkdir(parents=True)
            workload = Workload(profile, options.seed, ROUNDS.index(name), warm=False)
            Round(name, network, workload, options, records / name).run()
            judges[name] = _judge(records / name)
    if not options.records and not any(judge.findings for judge in judges.values()):
        shutil.rmtree(records)
    return _conclude(judges, records)


def _judge(directory: Path) -> Judge:
    judge, shown = Judge(record.read(directory)), Counter()
    for finding in judge.findings:
        shown[finding.title] += 1
        if shown[finding.title] <= _SHOWN_PER_RULE:
            print(f"{finding.title}: {finding.text}", flush=True)
    return judge


def _conclude(judges: dict[str, Judge], records: Path | str) -> dict[str, object]:
    counts = {name: judge.counts for name, judge in judges.items()}
    rows = [
        {"count of": key, **{name: counter[key] for name, counter in counts.items()}}
        for key in sorted(set().union(*counts.values()))
    ]
    print_table("Rounds", rows)
    findings = [finding for judge in judges.values() for finding in judge.findings]
    if findings:
        noisy = sum(finding.noisy for finding in findings)
        raise BenchError(
            f"{len(findings) - noisy:,} violations, and {noisy:,} more that stalls of the machine"
            f" may explain; the evidence is in {records}"
        )
    return {"rounds": counts}
