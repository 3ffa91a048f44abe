"""`plasmid bench`: measures a real cluster. See docs/benchmarks.md."""

import argparse
import contextlib
import json
import os
import pickle
import platform
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import plasmid
from plasmid_bench import faults, machine, storm
from plasmid_bench.network import NetworkError
from plasmid_bench.report import BenchError
from plasmid_bench.scenarios import (
    broadcast,
    calls,
    catalog,
    congestion,
    datasets,
    every_call,
    gather,
    heirs,
    incast,
    job,
    keys,
    links,
    members,
    memory,
    objects,
    one_node,
    overlap,
    overload,
    producer,
    push_queue,
    ranges,
    records,
    repair,
    restart,
    shuffle,
    spill,
    under_dask,
    waits,
    wave,
)

_STDOUT = Path("-")
_CLEAR_TEXT = "--encrypt=false"  # The older nodes of --build do not know it as --no-encrypt.
_SCENARIOS = {
    "job": job,
    "wave": wave,
    "heirs": heirs,
    "producer": producer,
    "records": records,
    "incast": incast,
    "queue": push_queue,
    "broadcast": broadcast,
    "datasets": datasets,
    "gather": gather,
    "overload": overload,
    "congestion": congestion,
    "members": members,
    "catalog": catalog,
    "keys": keys,
    "repair": repair,
    "restart": restart,
    "objects": objects,
    "ranges": ranges,
    "waits": waits,
    "calls": calls,
    "every-call": every_call,
    "node": one_node,
    "links": links,
    "memory": memory,
    "overlap": overlap,
    "spill": spill,
    "shuffle": shuffle,
    "dask": under_dask,
    "faults": faults,
    "storm": storm,
}


def main(argv: Sequence[str]) -> int:
    """Runs one scenario, and returns the exit status."""
    options, node_options = _parser().parse_known_args(argv)
    if not {"--encrypt", "--no-encrypt"} & {option.partition("=")[0] for option in node_options}:
        # The main job runs as its user must. The other scenarios isolate one cost each.
        with_defaults = ("job", "shuffle", "producer", "every-call", "spill")
        if options.scenario in with_defaults or getattr(options, "writes", False):
            node_options.insert(0, "--encrypt")
        else:
            node_options.insert(0, _CLEAR_TEXT)
            print("The nodes run with --no-encrypt, unless you give --encrypt.", file=sys.stderr)
    options.node_options = node_options
    if options.build:
        return _run_on_other_build(options)
    return run(options)


def run(options: argparse.Namespace) -> int:
    """Like main(), for options that are already parsed."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if options.json and not options.json.parent.is_dir():
            raise BenchError(f"cannot write {options.json}: its directory does not exist")
        with contextlib.redirect_stdout(sys.stderr if options.json == _STDOUT else sys.stdout):
            results = _SCENARIOS[options.scenario].run(options)
        document = json.dumps(_describe_run(options) | results, indent=2, default=str)
        if options.json == _STDOUT:
            print(document)
        elif options.json:
            options.json.write_text(f"{document}\n")
    except (BenchError, NetworkError, plasmid.Error, OSError) as error:
        print(f"plasmid bench: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        print("plasmid bench: interrupted", file=sys.stderr)
        return 128 + signal.SIGINT
    return 0


def _run_on_other_build(options: argparse.Namespace) -> int:
    """Starts again with this harness, but with the package and the node of another checkout.

    The options go along ready parsed, since an older package may not be able to parse them.
    """
    checkout = options.build.resolve()
    package, program = checkout / "python", checkout / ".venv/bin/plasmid"
    if not program.exists() or not (package / "plasmid").is_dir():
        print(f"plasmid bench: {checkout} is not a built checkout: run `make`", file=sys.stderr)
        return 1
    usage = subprocess.run([program, "node", "--help"], capture_output=True, check=False).stdout
    if b"--encrypt" not in usage:
        options.node_options = [each for each in options.node_options if each != _CLEAR_TEXT]
    harness = Path(__file__).resolve().parents[1]
    settings = {"PYTHONPATH": f"{harness}:{package}", "PLASMID_BINARY": str(program)}
    script = (
        f"import pickle, {__name__}; exit({__name__}.run(pickle.loads({pickle.dumps(options)})))"
    )
    os.execve(sys.executable, [sys.executable, "-P", "-c", script], os.environ | settings)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="plasmid bench", description="Measure a real cluster.")
    scenarios = parser.add_subparsers(dest="scenario", required=True)
    for name, module in _SCENARIOS.items():
        scenario = scenarios.add_parser(
            name,
            help=module.__doc__,
            description=module.__doc__,
            epilog="Any other option, such as --timeout 2s, goes to every `plasmid node`.",
            allow_abbrev=False,
        )
        module.add_options(scenario.add_argument)
        scenario.add_argument(
            "--json",
            type=Path,
            nargs="?",
            const=_STDOUT,
            metavar="FILE",
            help="print all figures as JSON, or write them to FILE",
        )
        scenario.add_argument(
            "--build", type=Path, metavar="DIR", help="measure the build in this other checkout"
        )
    return parser


def _describe_run(options: argparse.Namespace) -> dict[str, object]:
    return {
        "scenario": options.scenario,
        "options": {k: v for k, v in vars(options).items() if k not in ("scenario", "json")},
        "machine": {
            "cores": machine.cores(),
            "memory_bytes": machine.total_memory(),
            "kernel": platform.release(),
        },
    }
