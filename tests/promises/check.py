"""Runs real nodes under load and faults, and checks the record against promises.md."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import profiles
import selftest
from history import History
from rules import PROMISES, judge

# When the driver ends, however it ends, the kernel removes every process, link and file in
# /dev/shm.
SANDBOX = "setpriv --pdeathsig KILL unshare --pid --fork --kill-child --mount --mount-proc --net"


def record_run(profile, seconds, seed, changes) -> Path:
    # The record has the master copy, and nodes make no copy of one in tmpfs.
    kind = subprocess.check_output(["stat", "-fc%T", tempfile.gettempdir()])
    disk = "/var/tmp" if kind == b"tmpfs\n" else None
    record = Path(tempfile.mkdtemp(prefix=f"promise-check-{profile}-{seed}-", dir=disk)).resolve()
    settings = {**profiles.settings(profile, seconds, seed), **changes}
    if record.is_relative_to("/dev/shm") or record.is_relative_to("/run"):
        raise RuntimeError("The sandbox hides /dev/shm and /run, so $TMPDIR must be elsewhere.")
    (record / "run.json").write_text(json.dumps(settings))
    command = [
        *SANDBOX.split(),
        sys.executable,
        str(Path(__file__).resolve().with_name("driver.py")),
        str(record),
    ]
    patience = 2 * seconds + 60 * settings["timeout"] + 120
    try:
        subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1"},
            timeout=patience,
            check=False,
        )
    except subprocess.TimeoutExpired:
        print(f"{record}: the driver did not finish", flush=True)
    return record


def report(record: Path, shown: int):
    history = History.load(record)
    verdict = judge(history)
    lines = [f"== {record}"]
    for title, findings in [
        ("VIOLATION", verdict.violations),
        ("NOISY", verdict.noisy),
        ("note", verdict.notes),
    ]:
        seen = Counter()
        for finding in findings:
            seen[finding.title] += 1
            if seen[finding.title] <= (shown if title != "note" else shown > 2):
                lines += [
                    f"{title} {finding.title} ({PROMISES[finding.rule]}): {finding.text}",
                    *history.context(finding.call),
                ]
        lines += [f"{title} total: {count} x {name}" for name, count in sorted(seen.items())]
    lines.append(
        "at stake: "
        + ", ".join(f"{rule} {count}" for rule, count in sorted(verdict.at_stake.items()))
    )
    totals = Counter(
        runs=1,
        faults=len(history.events["fault"]),
        flips=len(history.events["flip"]),
        calls=len(history.calls),
        noisy=len(verdict.noisy),
    )
    totals.update(violations=len(verdict.violations), unfinished=not history.finished)
    run = history.settings
    lines.append(
        f"{run['profile']} seed {run['seed']}: {summary(totals)}; hosts stalled "
        f"{history.stalled_share():.1%} of the time"
    )
    print("\n".join(lines), flush=True)
    return totals, verdict


def summary(totals) -> str:
    text = (
        f"{totals['faults']} faults, {totals['flips']} flipped bits, {totals['calls']} calls, "
        f"{totals['violations']} violations"
    )
    text += f", {totals['noisy']} more that stalls of the machine may explain" * bool(
        totals["noisy"]
    )
    return text + f", {totals['unfinished']} runs that did not finish" * bool(totals["unfinished"])


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--profile", default="all", help=f"`all`, or some of {','.join(profiles.PROFILES)}"
    )
    parser.add_argument("--seconds", type=float, default=70, help="of traffic in each run")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--rounds", type=int, default=1, help="runs of each profile, with consecutive seeds"
    )
    parser.add_argument(
        "--parallel",
        type=int,
        default=max(1, len(os.sched_getaffinity(0)) // 2),
        help="runs at once",
    )
    parser.add_argument(
        "--set",
        default="{}",
        type=json.loads,
        metavar="JSON",
        help="overrides the profile's settings",
    )
    parser.add_argument(
        "--keep", action="store_true", help="keep the records of runs that pass, too"
    )
    parser.add_argument("--show", type=int, default=2, help="findings to print for each rule")
    parser.add_argument(
        "--judge", nargs="+", type=Path, metavar="RECORD", help="judge kept records again"
    )
    parser.add_argument(
        "--self-test", action="store_true", help="show that each rule catches a doctored record"
    )
    return parser.parse_args()


def main() -> int:
    args = arguments()
    if args.self_test:
        return selftest.main()
    if not args.judge and (
        os.geteuid() != 0 or not all(map(shutil.which, ["nft", "tc", "ss", "setpriv", "unshare"]))
    ):
        print("This needs root, and the Debian packages nftables, iproute2 and util-linux.")
        return 2

    def one(job):
        record = job if args.judge else record_run(job[0], args.seconds, job[1], args.set)
        totals, verdict = report(record, args.show)
        if not (
            args.judge
            or args.keep
            or totals["violations"]
            or totals["noisy"]
            or totals["unfinished"]
        ):
            shutil.rmtree(record)
        return totals, Counter(finding.title for finding in verdict.violations), verdict.at_stake

    names = list(profiles.PROFILES) if args.profile == "all" else args.profile.split(",")
    jobs = args.judge or [
        (name, args.seed + round) for round in range(args.rounds) for name in names
    ]
    with ThreadPoolExecutor(args.parallel) as pool:
        totals, broken, at_stake = (
            sum(column, Counter()) for column in zip(*pool.map(one, jobs), strict=False)
        )
    if len(jobs) > 1:
        print(
            "== all runs\nat stake: "
            + ", ".join(f"{rule} {count}" for rule, count in sorted(at_stake.items()))
        )
    status = (
        1 if totals["violations"] else 2 if totals["unfinished"] else 3 if totals["noisy"] else 0
    )
    rules = "".join(f"; {name} {count}" for name, count in sorted(broken.items()))
    print(
        f"{['PASS', 'FAIL', 'INCOMPLETE', 'NOISY'][status]}: {totals['runs']} runs, "
        f"{summary(totals)}{rules}"
    )
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
