"""Rounds on this machine: each is a fresh cluster whose hosts are processes."""

import argparse
import contextlib
import random
import secrets
import shutil
from functools import partial
from multiprocessing import Pipe, connection
from pathlib import Path

from plasmid import launch
from plasmid_bench.faults import checker, record
from plasmid_bench.faults.host import fork, run_host, running_catalog
from plasmid_bench.faults.plan import Plan, now
from plasmid_bench.faults.verdict import Verdict
from plasmid_bench.network import CATALOG, Loopback, Network
from plasmid_bench.report import BenchError, progress

_LINK_RATE = 200e6  # Slow enough that faults often land in the middle of a transfer.
_SECONDS_TO_START = 2


def run_rounds(options: argparse.Namespace, records: Path) -> Verdict:
    """Runs the rounds, some side by side. Only a round that breaks a promise keeps its record."""
    seeds = list(range(options.seed, options.seed + options.rounds))
    running, total = {}, Verdict()
    with contextlib.ExitStack() as cleanup:
        while seeds or running:
            while seeds and len(running) < options.parallel:
                seed, (ours, theirs) = seeds.pop(0), Pipe()
                running[ours] = seed, records / f"seed-{seed}"
                cleanup.callback(fork(partial(_round, options, *running[ours], theirs)).kill)
                theirs.close()
            for ready in connection.wait(running):
                seed, directory = running.pop(ready)
                verdict = _receive(ready, seed, directory)
                if not verdict.violations and not options.records:
                    shutil.rmtree(directory)
                total.add(verdict)
    return total


def _receive(results: connection.Connection, seed: int, directory: Path) -> Verdict:
    try:
        verdict = results.recv()
    except EOFError:
        raise BenchError(f"the round with seed {seed} broke down: see {directory}") from None
    faults, violations = verdict.totals["faults"], len(verdict.violations)
    progress(f"seed {seed}: {faults} faults, {violations} violations")
    verdict.violations = [(which, f"seed {seed}: {text}") for which, text in verdict.violations]
    return verdict


def _round(
    options: argparse.Namespace, seed: int, directory: Path, results: connection.Connection
) -> None:
    directory.mkdir(parents=True)
    network = Network([_LINK_RATE] * options.nodes) if options.cuts else Loopback()
    with network, launch.scratch_directory() as scratch, contextlib.ExitStack() as cleanup:
        secret = scratch / "secret"
        secret.touch(mode=0o600)
        secret.write_text(secrets.token_hex(32))
        node_options = [f"--secret-file={secret}", *options.node_options]
        port = random.SystemRandom().randrange(10_000, 30_000)
        plan = Plan(
            addresses=[network.address(host) for host in range(options.nodes)],
            port=port,
            catalog=f"{network.address(CATALOG)}:{port}",
            seed=seed,
            start=now() + _SECONDS_TO_START,
            seconds=options.seconds,
            timeout=options.timeout,
            cuts=options.cuts,
            clock_error=0,
            scarce=options.scarce,
            bad_disks=options.bad_disks,
        )
        with network.inside(CATALOG):
            cleanup.enter_context(running_catalog(plan, directory, node_options))
        hosts = []
        for rank in plan.hosts:
            with network.inside(rank):
                hosts.append(fork(partial(run_host, plan, rank, directory, node_options)))
        for host in hosts:
            host.join()
    results.send(checker.check(record.read(directory)))
