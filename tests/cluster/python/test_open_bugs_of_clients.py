"""Open bugs of the client. `pytest --runxfail` shows how each fails."""

import contextlib
import functools
import signal
import subprocess
from multiprocessing.pool import ThreadPool

import numpy as np
import pytest

import plasmid
from support import PROGRAM, read_dataset, run, write_tree

WRONG = (AssertionError, plasmid.Error)


@pytest.mark.xfail(reason="journal/bugs/client-stray-write-can-crash.md", raises=AssertionError)
def test_a_library_may_ignore_the_read_only_flag_under_a_limit_on_memory(
    cluster, here, start_worker
):
    script = """
        import ctypes, resource
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_AS, (1 << 62, -1))
        array = plasmid.connect(sys.argv[1]).get_value(plasmid.Ref.parse(sys.argv[2]))
        ctypes.memset(array.ctypes.data, 1, 1)
    """
    assert start_worker(script, cluster.nodes[0].socket, here.put_value(np.arange(9))).wait() == 0


@pytest.mark.xfail(
    reason="journal/bugs/commands-harmless-signal-discards-outputs.md", raises=AssertionError
)
def test_a_signal_that_only_asks_for_progress_costs_no_output(cluster, scratch):
    script = "trap 'echo busy' USR1; echo; until test -e go; do sleep 0.1; done; echo GATTACA >out"
    options = ["--socket", cluster.nodes[0].socket, "--output", "OUT=out"]
    command = [PROGRAM, "run", *options, "sh", "-c", script]
    with subprocess.Popen(command, cwd=scratch, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGUSR1)
        process.stdout.readline()
        (scratch / "go").touch()
    assert process.returncode == 0


@pytest.mark.xfail(
    reason="journal/bugs/commands-run-saves-an-unfinished-directory.md", raises=WRONG
)
def test_an_output_that_a_later_stage_names_is_refused_or_whole(cluster, here, scratch):
    write_tree(scratch, {"results/sorted": b"yesterday\n"})
    tool = "sh -c 'echo done >$OUT/log; seq 3; sleep 0.3'"
    sorter = """sh -c 'all=$(sort); sleep 5; echo "$all" >$0/sorted' results"""
    options = f"--socket {cluster.nodes[0].socket} -o OUT=results --names names"
    line = f"{PROGRAM} run {options} -- {tool} | {sorter}"
    if run("bash", "-o", "pipefail", "-c", line, cwd=scratch).returncode != 125:
        name = (scratch / "names").read_text().strip().removeprefix("OUT=")
        assert read_dataset(here, name) == {"log": b"done\n", "sorted": b"1\n2\n3\n"}


@pytest.mark.xfail(
    reason="journal/bugs/covers-swapped-master-goes-unseen.md", raises=(*WRONG, BrokenPipeError)
)
def test_a_run_that_read_a_replaced_master_fails(cluster, scratch):
    write_tree(scratch, {"ref": b"hg38\n", "other": b"hg19\n"})
    script = "cat ref >out; echo; read _; cat ref >>out; echo; cat"
    command = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", "ref", "-o", "OUT=out"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([*command, "--", "sh", "-c", script], cwd=scratch, **pipes) as runner:
        runner.stdout.readline()
        (scratch / "ref").rename(scratch / "aside")
        (scratch / "other").rename(scratch / "ref")
        runner.stdin.write(b"\n")
        runner.stdout.readline()
        (scratch / "aside").rename(scratch / "ref")
        runner.communicate()
    assert runner.returncode == 125 or (scratch / "out").read_text() == "hg38\nhg38\n"


@pytest.mark.xfail(reason="journal/bugs/client-refs-from-imap-pass-for-values.md", raises=WRONG)
def test_a_ref_from_imap_is_read_or_refused(cluster, here, monkeypatch):
    monkeypatch.setenv("PLASMID_SOCKET", str(cluster.nodes[0].socket))
    with here.job("qc") as job, ThreadPool(1) as pool:
        passes = functools.partial(plasmid.task(lambda depth: depth > 30), job=job)
        select = plasmid.task(lambda verdicts: [sample for sample, ok in verdicts if ok])
        verdicts = enumerate(pool.imap(passes, [12, 45, 7]))
        with contextlib.suppress(TypeError):
            assert here.get_value(select(verdicts, job=job)) == [1]
