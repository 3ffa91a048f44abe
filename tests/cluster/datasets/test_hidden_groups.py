"""In a user namespace, a tool's results are open to no more users than without one."""

import os

import pytest

from sites import KINDS, LAB, USER, site_of
from support import acts_as_others, is_running, run, wait_until

pytestmark = acts_as_others

USERS, STUDY, FRIEND, STRANGERS = 60100, 60101, 60102, 60103
# None of these files is an input. `in/data` has each of the traits in turn, and so has `in`.
TRAITS = {
    "a study's": f"chgrp -R {STUDY} in; chmod -R o= in",
    "the lab's": f"chgrp -R {LAB} in; chmod -R o= in",
    "for the study to write": f"chgrp -R {STUDY} in; chmod -R g+w in",
    "public": f"chgrp -R {STUDY} in",
    "a strange group's": f"chgrp -R {STRANGERS} in; chmod -R o= in",
    "a colleague's": f"chown -R {FRIEND}:{STUDY} in; chmod -R g+w,o= in",
    "with a list": f"chmod -R go= in; setfacl -Rm u:{FRIEND}:rX in",
    "with a denial": f"setfacl -Rm u:{FRIEND}:- in",
}
TOOLS = [
    "cp -p in/data out",
    "cp in/data out",
    "cp -a in out",
    "cp -a in out/renamed",
    "sed -i s/e/E/ in/data",
    "perl -pi -e s/e/E/ in/data",
    "gzip -k in/data",
    "xz -k in/data",
    "rsync -a in out",
    "rsync -aA in/ out/renamed",
    "tar -c in | tar -xpC out",
    "cat in/data >out/made; chmod 640 out/made",
    "python3 -Sc 'import shutil,sys; shutil.copy2(*sys.argv[1:])' in/data out",
]
# The group of a file matters only if it has other rights than everybody.
WHO = """find in out | sort | xargs getfacl -n | grep -v '# group'
    find in out -printf '%p %G %m\\n' | grep -v '\\(.\\)\\1$' | sort"""


@pytest.fixture
def site(scratch):
    with site_of("ordinary user", scratch) as site:
        site.options["extra_groups"] = [LAB, STUDY]
        site.output("echo GATTACA >ref; mkdir empty")
        yield site


def make_cases(site, trait: str, is_set_gid: bool, tools: list[str]) -> None:
    for number in range(len(tools)):
        site.output(f"mkdir -p {number}/in {number}/out; echo secret >{number}/in/data")
        shared = f"chgrp {LAB} out; chmod g+s out" * is_set_gid
        run("sh", "-ec", f"{trait}\n{shared}", cwd=site.home / str(number), check=True)


def results(
    site, before: str, trait: str, is_set_gid: bool, tools: list[str]
) -> tuple[list[int], set[str]]:
    """The tools' statuses, and what other users may then read or write."""
    make_cases(site, trait, is_set_gid, tools)
    statuses = [
        site.sh(f'cd {n}; {before} sh -ec "$1"', tool).returncode for n, tool in enumerate(tools)
    ]
    look = r"find [0-9]* -type f \( -readable -printf '%p r\n' , -writable -printf '%p w\n' \)"
    rights = set()
    for user, group in (FRIEND, FRIEND), (STRANGERS, LAB), (STRANGERS, STUDY), (STRANGERS, USERS):
        found = run("sh", "-c", look, cwd=site.home, user=user, group=group, extra_groups=[])
        rights |= {f"{group} {line}" for line in found.stdout.splitlines()}
    run("sh", "-c", "rm -r [0-9]*", cwd=site.home, check=True)
    return statuses, rights


@pytest.mark.parametrize("is_set_gid", [False, True], ids=["plain", "set-gid"])
@pytest.mark.parametrize("groups", [[LAB], [LAB, STUDY]], ids=["one group", "two"])
@pytest.mark.parametrize("trait", TRAITS)
def test_tools_open_their_results_to_nobody_else(site, trait, groups, is_set_gid):
    site.options["extra_groups"] = groups
    _, alone = results(site, "", TRAITS[trait], is_set_gid, TOOLS)
    statuses, covered = results(site, "plasmid run -i ../ref --", TRAITS[trait], is_set_gid, TOOLS)
    assert not covered - alone
    assert 125 not in statuses or "setfacl" in TRAITS[trait]
    lost = {TOOLS[int(each.split()[1].partition("/")[0])] for each in alone - covered}
    assert not lost & {"cp -p in/data out", "sed -i s/e/E/ in/data", "gzip -k in/data"}


# Nothing that the run can see leads to the directory `0`.
UNFORESEEN = (
    """cd empty; plasmid run -i ../ref -- sh -c 'cd $(echo Li4vMA== | base64 -d); exec "$@"' sh"""
)


@pytest.mark.parametrize(
    "tool",
    [
        "cp -p",
        "mv",
        "rsync -a",
        pytest.param(
            "../copier -a",
            marks=pytest.mark.xfail(
                reason="journal/bugs/covers-rsync-into-an-unseen-set-gid-directory.md",
                raises=AssertionError,
            ),
        ),
    ],
)
def test_a_set_gid_directory_that_was_not_foreseen_gets_no_groups_file(site, tool):
    make_cases(site, TRAITS["a study's"], True, [""])
    assert not site.sh(f"ln -s $(which rsync) copier; {UNFORESEEN} {tool} in/data out").returncode
    assert (site.home / "0/out/data").stat().st_gid == STUDY


def test_a_file_that_a_tool_merely_has_open_lends_no_group(site):
    make_cases(site, TRAITS["a study's"], False, [""])
    site.output(f"echo >list; chgrp {LAB} list; plasmid run -i ref -- gzip 0/in/data <list 3<list")
    assert (site.home / "0/in/data.gz").stat().st_gid == STUDY


def test_no_signal_fails_a_chmod(site):
    script = """import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 1e-3, 1e-3)
for _ in range(20_000):
    os.chmod("empty", 0o750)
signal.alarm(0)"""
    site.output('plasmid run -i ref -- python3 -c "$1"', script)


UNKNOWN_TOOL = """import contextlib, os, sys
status = os.stat("in/data")
with open("out/copy", "w", opener=lambda *how: os.open(*how, 0o600)) as copy:
    for step in sys.argv[1]:
        with contextlib.suppress(OSError):
            os.chown(copy.name, -1, status.st_gid) if step == "g" else os.chmod(copy.name, 0o640)
    copy.write("secret")
"""


@pytest.mark.parametrize("order", ["gm", "mg"])
def test_a_program_whose_original_cannot_be_told_is_ended(site, order):
    make_cases(site, TRAITS["a study's"], True, [""])
    done = site.sh(f'{UNFORESEEN} python3 -c "$1" {order}', UNKNOWN_TOOL)
    assert done.returncode == 125 and "hides which group" in done.stderr
    assert (site.home / "0/out/copy").read_text() == ""


def wardens() -> set[tuple[int, str]]:
    listed = run("ps", "-u", USER, "-ww", "-o", "pid=,args=").stdout.splitlines()
    return {(int(line.split()[0]), line.split()[1]) for line in listed if line.endswith("--warden")}


def test_the_warden_lasts_as_long_as_what_a_command_leaves_running(site, scratch):
    make_cases(site, TRAITS["a study's"], False, [""])
    script = "exec 3<&0; (read _ <&3; cp -p 0/in/data 0/out; echo $?) &"
    with site.started(f"plasmid run -i ref -- sh -c '{script}'") as job:
        assert job.wait() == 0
        (warden,) = (pid for pid, program in wardens() if program.startswith(str(scratch)))
        assert job.communicate("\n") == ("0\n", "")
    assert (site.home / "0/out/data").stat().st_gid == STUDY
    wait_until(lambda: not is_running(warden), "the warden has ended")


@pytest.mark.parametrize("kind", KINDS[1:])
@pytest.mark.parametrize(("group", "mode"), [(LAB, 0o640), (0, 0o644)])
def test_a_copy_of_a_covered_file_gets_its_masters_group_or_none(scratch, kind, group, mode):
    with site_of(kind, scratch) as site:
        site.options["extra_groups"] = [LAB, STUDY]
        site.output(f"echo GATTACA >ref; chmod {mode:o} ref")
        os.chown(site.home / "ref", USER, group)
        done = site.sh("cp -p ref a; plasmid run -i ref -- cp -p ref b; stat -c%g a b")
        assert done.stdout.split() == [str(group or USER)] * 2


def test_a_run_inside_a_run_has_the_outer_ones_warden(site):
    make_cases(site, TRAITS["a study's"], False, [""])
    script = "cp -p 0/in/data 0/out; stat -fc%T ref other"
    nested = f"echo 1 >other; plasmid run -i ref -- plasmid run -i other -- sh -c '{script}'"
    assert site.sh(nested).stdout.split() == ["tmpfs"] * 2
    assert (site.home / "0/out/data").stat().st_gid == STUDY
