"""Programs that a cover leaves outside, since its mounts would change their results."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

import plasmid
from plasmid.scripts import why_not_to_mount
from sites import needs_mounts
from support import PATIENCE_SECONDS, PROGRAM, write_tree


@pytest.mark.parametrize(
    "command",
    ["timeout 60 make", "nice -n 5 make", "LC_ALL=C make", "sh -ec make", "make; ls", "(make)"],
)
def test_an_engine_is_known_behind_other_words(command):
    assert "make" in why_not_to_mount([command])


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_program_that_was_left_outside_is_ended_at_a_change(here, scratch):
    (ref := scratch / "flock.fa").write_text("GATTACA")
    with (
        plasmid.datasets.cover(here, [ref]) as cover,
        cover.popen(["tail", "-f", ref], stdout=subprocess.DEVNULL) as process,
    ):
        try:
            ref.write_text("changed!")
            assert process.wait(PATIENCE_SECONDS) < 0
        finally:
            process.kill()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("start", ["", "trap '' TERM;"], ids=["plain", "deaf to SIGTERM"])
def test_run_ends_a_program_that_was_left_outside_at_a_change(here, scratch, start):
    (ref := scratch / "flock.fa").write_text("GATTACA")
    command = ["sh", "-c", f'{start} echo changed >"$0"; exec sleep 600', ref]
    with plasmid.datasets.cover(here, [ref]) as cover:
        with pytest.raises(plasmid.InvalidArgument, match="changed") as raised:
            cover.run(command, timeout=2 * PATIENCE_SECONDS)
        assert not isinstance(raised.value.__context__, subprocess.TimeoutExpired)


@pytest.mark.parametrize("step", ["[ ref -nt made ] && cp ref made", "cp -u ref made"])
def test_a_script_that_compares_times_keeps_no_result_of_an_old_input(cluster, scratch, step):
    write_tree(scratch, {"made": b"", "ref": b"old"})
    os.utime(scratch / "made", (0, 0))
    runner = [PROGRAM, "run", "--socket", cluster.nodes[0].socket, "-i", "ref", "sh", "-c"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([*runner, f"echo; read _; {step}"], cwd=scratch, **pipes) as job:
        job.stdout.readline()
        (scratch / "ref").write_text("new")
        job.communicate(b"\n")
    assert (job.returncode, (scratch / "made").read_text()) == (0, "new")


@pytest.mark.parametrize(
    "command",
    ["test -e x && iqtree -s x -nt 8 -v", "[ -e x ] && gatk -nt 8 y", "cp a b; sort -u b"],
)
def test_options_that_only_look_like_those_cost_no_cover(command):
    assert why_not_to_mount([command]) is None


@needs_mounts
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    "deed", ["sed -i s/G/C/ $0/a", "rm $0/a", "cp -p $0/a $1; echo C >$0/a; touch -r $1 $0/a"]
)
def test_a_change_to_the_put_of_a_program_that_was_left_outside_is_noticed(here, scratch, deed):
    name = plasmid.datasets.put(here, write_tree(scratch / "in", {"a": b"G\n"}), copies=1)
    with plasmid.datasets.cover(here, name) as cover:
        words = [cover.paths[0], scratch / "times"]
        cover.run(["sh", "-c", ": flock; grep -q G $0/a", *words], check=True)
        with pytest.raises(plasmid.SystemFailure, match="changed in/a"):
            cover.run(["sh", "-c", f": flock; chmod -R u+w $0; {deed}", *words])


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_threads_share_one_copy_of_a_put(here, scratch):
    ref = write_tree(scratch, {"ref": b"GATTACA\n" * 2**20}) / "ref"
    name = plasmid.datasets.put(here, ref, copies=1)
    for _ in range(20):  # Whether they overlap is chance.
        with plasmid.datasets.cover(here, name) as cover, ThreadPoolExecutor(8) as pool:
            command = ["sh", "-c", ": flock; grep -q GATT $0", *cover.paths]
            for each in [pool.submit(cover.run, command, check=True) for _ in range(8)]:
                each.result()
