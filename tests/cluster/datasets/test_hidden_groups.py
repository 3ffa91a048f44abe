"""In a user namespace, a tool's results get the group and the list that they would without one."""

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


@pytest.fixture(params=[USER, USERS], ids=["own group", "shared group"])
def site(request, scratch):
    with site_of("ordinary user", scratch) as site:
        site.options |= {"group": request.param, "extra_groups": [LAB, STUDY]}
        site.output("echo GATTACA >ref")
        yield site


def make_cases(site, trait: str, is_set_gid: bool, tools: list[str]) -> None:
    for number in range(len(tools)):
        site.output(f"mkdir -p {number}/in {number}/out; echo secret >{number}/in/data")
        shared = f"chgrp {LAB} out; chmod g+s out" * is_set_gid
        run("sh", "-ec", f"{trait}\n{shared}", cwd=site.home / str(number), check=True)


def results(site, before: str, trait: str, is_set_gid: bool, tools: list[str]) -> list[str]:
    """For each tool, its status and who may use its files. Each has a cover to itself."""
    make_cases(site, trait, is_set_gid, tools)
    script = f'cd $2; {before} sh -ec "$1" 2>said && echo 0 || echo $?; {WHO}'
    found = [site.output(script, tool, number) for number, tool in enumerate(tools)]
    run("sh", "-c", "rm -r [0-9]*", cwd=site.home, check=True)
    return found


@pytest.mark.parametrize("is_set_gid", [False, True], ids=["plain", "set-gid"])
@pytest.mark.parametrize("trait", TRAITS)
def test_tools_give_their_results_to_the_same_users(site, trait, is_set_gid):
    alone, covered = (
        results(site, before, TRAITS[trait], is_set_gid, TOOLS)
        for before in ("", "plasmid run -i ../ref --")
    )
    assert dict(zip(TOOLS, covered, strict=True)) == dict(zip(TOOLS, alone, strict=True))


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
    done = site.sh(f'cd 0; plasmid run -i ../ref -- python3 -c "$1" {order}', UNKNOWN_TOOL)
    assert done.returncode == 125 and "hides which group" in done.stderr
    assert (site.home / "0/out/copy").read_text() == ""


def wardens() -> set[tuple[int, str]]:
    listed = run("ps", "-u", USER, "-ww", "-o", "pid=,args=").stdout.splitlines()
    return {(int(line.split()[0]), line.split()[1]) for line in listed if line.endswith("--warden")}


def test_the_warden_lasts_as_long_as_what_a_command_leaves_running(site, scratch):
    make_cases(site, TRAITS["a study's"], True, [""])
    script = "exec 3<&0; (read _ <&3; cp -p 0/in/data 0/out; echo $?) &"
    with site.started(f"plasmid run -i ref -- sh -c '{script}'") as job:
        assert job.wait() == 0
        (warden,) = (pid for pid, program in wardens() if program.startswith(str(scratch)))
        assert job.communicate("\n") == ("0\n", "")
    assert (site.home / "0/out/data").stat().st_gid == STUDY
    wait_until(lambda: not is_running(warden), "the warden has ended")


@pytest.mark.parametrize("kind", KINDS[1:])
@pytest.mark.parametrize(("group", "mode"), [(LAB, 0o640), (STUDY, 0o644), (0, 0o644)])
def test_a_copy_of_a_covered_file_gets_its_masters_group_or_none(scratch, kind, group, mode):
    with site_of(kind, scratch) as site:
        site.options |= {"group": USERS, "extra_groups": [LAB, STUDY]}
        site.output(f"echo GATTACA >ref; chmod {mode:o} ref")
        os.chown(site.home / "ref", USER, group)
        done = site.sh("cp -p ref a; plasmid run -i ref -- cp -p ref b; stat -c%g a b")
        assert done.stdout.split() == [str(group or USERS)] * 2


def test_a_run_inside_a_run_has_the_outer_ones_warden(site):
    make_cases(site, TRAITS["a study's"], False, [""])
    script = "cp -p 0/in/data 0/out; stat -fc%T ref other"
    nested = f"echo 1 >other; plasmid run -i ref -- plasmid run -i other -- sh -c '{script}'"
    assert site.sh(nested).stdout.split() == ["tmpfs"] * 2
    assert (site.home / "0/out/data").stat().st_gid == STUDY


def test_a_program_may_set_a_mode_while_it_reads_another_groups_file(site):
    make_cases(site, TRAITS["a study's"], True, [""])
    site.output("cd 0; touch out/log; plasmid run -i ../ref -- chmod 640 out/log <in/data")
    assert (site.home / "0/out/log").stat().st_gid == LAB
