"""In a user namespace, a tool's results are open to no more users than without one."""

import pytest

from sites import LAB, site_of
from support import acts_as_others, run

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


@pytest.fixture
def site(scratch):
    with site_of("member of a service's group", scratch) as site:
        site.output("echo GATTACA >ref")
        yield site


def make_cases(site, trait: str, is_set_gid: bool, tools: list[str]) -> None:
    for number in range(len(tools)):
        site.output(f"mkdir -p {number}/in {number}/out; echo secret >{number}/in/data")
        shared = f"chgrp {LAB} out; chmod g+s out" * is_set_gid
        run("sh", "-ec", f"{trait}\n{shared}", cwd=site.home / str(number), check=True)


def results(site, before: str, trait: str, is_set_gid: bool, tools: list[str]) -> set[str]:
    """What other users may read or write once the tools have run."""
    make_cases(site, trait, is_set_gid, tools)
    for number, tool in enumerate(tools):
        site.sh(f'cd {number}; {before} sh -ec "$1"', tool)
    look = r"find [0-9]* -type f \( -readable -printf '%p r\n' , -writable -printf '%p w\n' \)"
    rights = set()
    for user, group in (FRIEND, FRIEND), (STRANGERS, LAB), (STRANGERS, STUDY), (STRANGERS, USERS):
        found = run("sh", "-c", look, cwd=site.home, user=user, group=group, extra_groups=[])
        rights |= {f"{group} {line}" for line in found.stdout.splitlines()}
    run("sh", "-c", "rm -r [0-9]*", cwd=site.home, check=True)
    return rights


@pytest.mark.parametrize("is_set_gid", [False, True], ids=["plain", "set-gid"])
@pytest.mark.parametrize("groups", [[LAB], [LAB, STUDY]], ids=["one group", "two"])
@pytest.mark.parametrize("trait", TRAITS)
def test_tools_open_their_results_to_nobody_else(site, trait, groups, is_set_gid):
    site.options["extra_groups"] = groups
    alone = results(site, "", TRAITS[trait], is_set_gid, TOOLS)
    covered = results(site, "plasmid run -i ../ref --", TRAITS[trait], is_set_gid, TOOLS)
    assert covered == alone if STUDY in groups else covered <= alone
    where = site.sh("plasmid run -i ref -- stat -fc%T ref").stdout
    assert (where == "tmpfs\n") == (STUDY not in groups)


UNFORESEEN = pytest.mark.xfail(
    reason="journal/bugs/covers-user-namespace-hides-access-lists.md", raises=AssertionError
)


DENIED = f"setfacl -m u:{FRIEND}:- in/data"
EDITS = {
    "named": "sed -i s/e/E/ in/data",
    "a wildcard": "sed -i s/e/E/ i?/d*",
    "in a named directory": "cp -a in out",
    "computed": "find -type f -exec sed -i s/e/E/ {} +",
}


@pytest.mark.parametrize("tool", EDITS)
@pytest.mark.parametrize("trait", [DENIED, TRAITS["the lab's"]], ids=["list", "group"])
def test_an_edit_keeps_the_readers_of_a_file_that_is_no_input(site, trait, tool):
    covered = results(site, "plasmid run -i ../ref --", trait, False, [EDITS[tool]])
    assert covered == results(site, "", trait, False, [EDITS[tool]])


@pytest.mark.parametrize(
    "name",
    ["../in/t*", "'../in/the data'", pytest.param("$(echo ..x | tr x /)in/t*", marks=UNFORESEEN)],
)
def test_an_edit_keeps_the_access_list_of_a_file_outside_its_directory(site, name):
    trait, tools = f"{DENIED}; mv in/data 'in/the data'", [f"sed -i s/e/E/ {name}"]
    covered = results(site, "cd out; plasmid run -i ../../ref --", trait, False, tools)
    assert covered == results(site, "cd out;", trait, False, tools)


@pytest.mark.parametrize("source", ["'../ref'", "plasmid.datasets.put(store, '../ref')"])
def test_a_covers_program_keeps_an_access_list_too(site, source):
    (site.home / "covered.py").write_text(f"""import sys, plasmid
with plasmid.connect() as store, plasmid.datasets.cover(store, {source}) as cover:
    cover.run([*sys.argv[1:], cover.paths[0]])""")
    tools = ['test "$0" = sh || test -s "$0"; sed -i s/e/E/ i?/d*; touch out/done']
    covered = results(site, "python3 ../covered.py", DENIED, False, tools)
    assert covered == results(site, "", DENIED, False, tools)


def test_files_that_a_copy_cannot_open_to_others_cost_no_cover(site):
    site.output(f"""mkdir lab public; chgrp {LAB} lab ref; chmod g+s lab; chmod 640 ref
        echo 1 >lab/reads; chmod 640 lab/reads; echo 1 >shared; chgrp {LAB} shared
        chmod +t public; mkdir public/other; setfacl -m u:{FRIEND}:- public/other""")
    assert site.output("plasmid run -i ref -- sh -c 'stat -fc%T ref | sed 1q'") == "tmpfs\n"
