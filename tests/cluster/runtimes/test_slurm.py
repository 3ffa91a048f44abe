"""`plasmid slurm`, by the text of its recipe in docs/operations.md, on a real Slurm."""

import os
import re
import shutil
import subprocess
import textwrap
import time
from pathlib import Path

import pytest

import plasmid
from slurm import start_slurm
from support import MIB, PROGRAM, ROOT, run, wait_until
from watching import running

# Each task saves an object, and reads those of all the others.
TASK = """
import os, time, plasmid
from pathlib import Path

def meet(stage, word=""):
    here = Path(os.environ["SLURM_JOB_ID"], stage)
    here.mkdir(parents=True, exist_ok=True)
    (here / os.environ["SLURM_PROCID"]).symlink_to(word or stage)
    while len(os.listdir(here)) < int(os.environ["SLURM_NTASKS"]):
        time.sleep(0.02)
    return [os.readlink(each) for each in here.iterdir()]

store = plasmid.connect()
refs = meet("saved", str(store.put(os.environ["SLURM_PROCID"].encode())))
while Path("hold").exists():
    time.sleep(0.02)
ranks = sorted(int(view) for view in store.get_many([plasmid.Ref.parse(each) for each in refs]))
print(f"read {ranks} on {store.node} of {len(store.nodes())}")
meet("read")
"""

# It reads and saves its result after Slurm's signal, once the test says so.
WARNED = """
import signal, time, plasmid
from pathlib import Path

signal.pthread_sigmask(signal.SIG_BLOCK, warnings := [signal.SIGTERM, signal.SIGINT])
store = plasmid.connect()
result = store.put(b"GATTACA", job=(job := store.job("results")))
Path("working").touch()
signal.sigwait(warnings)
Path("warned").touch()
while not Path("save").exists():
    time.sleep(0.02)
store.put(b"ACGT", job=job, key="last")
store.save(job, "backup")
Path("saved").write_text(f"{bytes(store.get(result)).decode()} on {len(store.nodes())}")
"""

# The node, `plasmid slurm` and srun each outweigh any of the processes that fill the memory.
OVERRUN = """
saved=$(srun --ntasks=1 python3 -c 'import plasmid
print(plasmid.connect().put(b"GATTACA", detached=True))')
{launcher} sh -c '(for each in $(seq 120); do
    (dd if=/dev/zero bs=5M count=1 2> /dev/null || touch killed) &
done; wait) | until ls killed 2> /dev/null; do sleep 0.1; done'
python3 -c "import plasmid; print(bytes(plasmid.connect().get(plasmid.Ref.parse('$saved'))))"
"""

# Slurm shields slurmstepd, a task's parent, from the kernel's killer. Without CAP_SYS_RESOURCE it
# cannot, and a step whose slurmstepd is killed never ends. This starts a task that outranks it.
ABOVE_SLURMSTEPD = """
until [ $(cat /proc/$$/oom_score_adj) -gt $(cat /proc/$PPID/oom_score_adj) ]; do sleep 0.02; done
exec "$@"
"""
FIRST_SCORE = Path("/proc/self/oom_score_adj").read_text()


@pytest.fixture
def home(scratch):
    if os.geteuid() != 0 or run("unshare", "--net", "--uts", "true").returncode != 0:
        pytest.skip("keeping Slurm's daemons off the network takes a namespace, which needs root")
    shutil.copy(PROGRAM, scratch)
    shutil.copytree(Path(plasmid.__file__).parent, scratch / "package/plasmid")
    (scratch / "python").symlink_to("/usr/bin/python3")
    (scratch / "task.py").write_text(TASK)
    return scratch


def recipe(**changes: str) -> str:
    """At a size that a test can afford."""
    [block] = re.findall(
        r"^    #!/bin/bash\n(?:    .*\n)+", (ROOT / "docs/operations.md").read_text(), re.M
    )
    script = textwrap.dedent(block)
    sizes = {"--nodes=4": "--nodes=2", "--ntasks=64": "--ntasks=5", "--mem=200G": "--mem=600M"}
    for old, new in (sizes | {"64GiB": "256MiB"} | changes).items():
        assert old in script
        script = script.replace(old, new)
    return script


def submit(as_user: list[str], home: Path, script: str) -> Path:
    """Gives the job's output file."""
    environment = ["env", f"PYTHONPATH={home}/package"]
    job = run(*as_user, *environment, "sbatch", "--parsable", input=script, check=True)
    return home / f"slurm-{job.stdout.strip()}.out"


def finish(as_user: list[str], output: Path) -> tuple[int, str]:
    def ending() -> re.Match | None:
        job = run(*as_user, "scontrol", "show", "job", output.stem.partition("-")[2]).stdout
        return re.search(r"JobState=(?:COMPLETED|FAILED|OUT_OF).*ExitCode=(\d+)", job, re.S)

    return int(wait_until(ending, "the job has ended")[1]), output.read_text()


def test_two_jobs_with_many_tasks_share_two_machines_and_leave_nothing(home):
    (home / "hold").touch()
    with start_slurm(home, machines=2) as as_user:
        outputs = [submit(as_user, home, recipe()) for _ in range(2)]
        wait_until(lambda: len(list(home.glob("*/saved/*"))) == 10, "both jobs run at once")
        (home / "hold").unlink()
        nodes = set()
        for output in outputs:
            status, said = finish(as_user, output)
            readers = re.findall(r"^read \[0, 1, 2, 3, 4\] on (10\.0\.0\.\d:\d+) of 2$", said, re.M)
            assert status == 0 and len(readers) == 5 and len(said.splitlines()) == 6, said
            nodes |= set(readers)
        assert len(nodes) == 4
        assert "plasmid-1-" not in run(*as_user, "srun", "--nodes=2", "ls", "/tmp").stdout


@pytest.mark.parametrize("memory", ["--mem=600M", "--mem-per-cpu=600M"])
@pytest.mark.parametrize(
    "launcher", ["srun sh above", ""], ids=["in a step", "in the batch script"]
)
def test_tasks_that_overrun_their_memory_are_killed_and_the_node_is_not(
    home,
    cgroup,
    launcher,
    memory,
):
    if not (cgroup / "memory.limit_in_bytes").exists():
        pytest.skip("Slurm needs systemd to enforce limits with cgroups of version 2")
    (cgroup / "memory.limit_in_bytes").write_text("-1")
    # Another test's node may have raised this score, and slurmstepd would inherit it.
    Path("/proc/self/oom_score_adj").write_text(FIRST_SCORE)
    (home / "above").write_text(ABOVE_SLURMSTEPD)
    (home / "overrun").write_text(OVERRUN.format(launcher=launcher))
    changes = {"--nodes=4": "--nodes=1", "--ntasks=64": "--ntasks=1", "--mem=200G": memory}
    with start_slurm(home, cgroup=cgroup) as as_user:
        script = recipe(**changes, **{"srun python task.py": "sh overrun"})
        _, said = finish(as_user, submit(as_user, home, script))
    assert "oom-kill" in said and "GATTACA" in said, said


@pytest.mark.parametrize(
    "options, status, complaint",
    [
        ("--store 590MiB -- touch ran", 1, "ask Slurm for more"),
        ("--mem 400 -- touch ran", 1, "give a unit"),
        ("--interface net1 -- touch ran", 1, "on m2: --interface net1: No such device"),
        ("--timeout soon -- touch ran", 1, "plasmid node: --timeout"),
        ("-- sh -c 'exit 7'", 7, "2 of 2 nodes are ready"),
        ("-- no-such-program", 127, "cannot run no-such-program"),
    ],
)
def test_a_failure_ends_the_job_with_its_reason(home, options, status, complaint):
    with start_slurm(home, machines=2) as as_user:
        script = recipe(**{"--store 256MiB -- srun python task.py": options})
        ended, said = finish(as_user, submit(as_user, home, script))
    assert ended == status and complaint in said and not (home / "ran").exists(), said


@pytest.mark.parametrize("how", [[], ["--signal=TERM"], ["--signal=INT"]], ids=str)
def test_nodes_outlast_slurms_signal_until_the_command_has_ended(home, how):
    (home / "task.py").write_text(WARNED)
    with start_slurm(home, machines=2) as as_user:
        submit(as_user, home, recipe(**{"srun python": "srun --nodes=1 --ntasks=1 python"}))
        wait_until((home / "working").exists, "the task has a result")
        run(*as_user, "scancel", *how, "1", check=True)
        wait_until((home / "warned").exists, "the task is warned")
        time.sleep(1)  # Nothing shows that a signal was ignored.
        (home / "save").touch()
        wait_until(lambda: not run(*as_user, "squeue", "-h").stdout, "the job has ended")
        assert (home / "saved").read_text() == "GATTACA on 2"
        assert (home / "backup/plasmid.manifest").exists()
        # A node that Slurm had to kill would have left its socket.
        assert "plasmid-1-" not in run(*as_user, "srun", "--nodes=2", "ls", "/tmp").stdout


@pytest.mark.parametrize("machine, host", [("m1", "127.0.0.1"), ("m2", "10.0.0.2")])
def test_a_job_of_one_machine_reaches_the_catalog_beside_salloc(home, machine, host):
    (home / "task.py").write_text(
        "import plasmid; store = plasmid.connect()\n"
        "store.put(b'ACGT', job=store.job('results'), key='k'); print(store.node)"
    )
    with start_slurm(home, machines=2) as as_user:
        salloc = ["env", f"PYTHONPATH={home}/package", "salloc", f"-w{machine}", "--mem=600M"]
        done = run(*as_user, *salloc, "plasmid", "slurm", "--", "srun", "python", "task.py")
    assert done.returncode == 0 and done.stdout.startswith(f"{host}:"), done.stderr


def test_a_node_of_a_job_still_drains_on_a_sigterm_that_is_not_slurms(scratch):
    options = ["--listen=127.0.0.1:0", f"--socket={scratch}/node.sock", "--store=8MiB"]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with running(PROGRAM, "node", "--slurm-task", *options, **pipes) as node:
        assert any("event=ready" in line for line in node.stderr)
        run("sh", "-c", f"kill {node.pid}", check=True)
        assert any("event=draining" in line for line in node.stderr)


@pytest.mark.parametrize(
    "line, complaint",
    [
        ('secret-file = "no-such-secret"', "no-such-secret"),
        ('secret_file = "no-such-secret"', "no-such-secret"),
        ('join = "10.0.0.1:7000"', "sets --join itself"),
    ],
)
def test_the_secret_and_the_seeds_of_a_config_file_are_not_passed_over(home, line, complaint):
    (home / "node.toml").write_text(line)
    with start_slurm(home, machines=2) as as_user:
        script = recipe(**{"-- srun python task.py": "--config node.toml -- touch ran"})
        ended, said = finish(as_user, submit(as_user, home, script))
    assert ended == 1 and complaint in said and not (home / "ran").exists(), said


def test_a_nodes_limit_alone_sets_its_store_where_slurm_enforces_nothing(home):
    show = "python3 -c \"import plasmid; print(plasmid.connect().stats()['store_capacity_bytes'])\""
    with start_slurm(home, machines=2) as as_user:
        script = recipe(**{"--store 256MiB -- srun python task.py": f"--mem 200MiB -- {show}"})
        _, said = finish(as_user, submit(as_user, home, script))
    assert 50 * MIB < int(said.split()[-1]) < 100 * MIB


@pytest.mark.parametrize(
    "job, advice",
    [({}, "sbatch"), ({"SLURM_JOB_ID": "1", "SLURM_STEP_NUM_TASKS": "64"}, "srun after the --")],
)
def test_outside_a_job_or_in_each_of_its_tasks_it_says_where_it_belongs(job, advice):
    environment = {name: value for name, value in os.environ.items() if "SLURM" not in name}
    refused = run(PROGRAM, "slurm", "--", "true", env=environment | job)
    assert refused.returncode == 1 and advice in refused.stderr
