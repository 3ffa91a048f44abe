"""Under `plasmid run`, a tool's results are open to no more users than without it."""

import pytest

from sites import KINDS, LAB, site_of
from support import acts_as_others, run

pytestmark = acts_as_others

USERS, STUDY, FRIEND, STRANGERS = 60100, 60101, 60102, 60103
TRAITS = {
    "a study's": f"chgrp -R {STUDY} in; chmod -R o= in",
    "the lab's": f"chgrp -R {LAB} in; chmod -R o= in",
    "for the study to write": f"chgrp -R {STUDY} in; chmod -R g+w in",
    "public": f"chgrp -R {STUDY} in",
    "a strange group's": f"chgrp -R {STRANGERS} in; chmod -R o= in",
    "a colleague's": f"chown -R {FRIEND}:{STUDY} in; chmod -R g+w,o= in",
    "denied to one": f"setfacl -m u:{FRIEND}:- in/data",
    "granted to one": f"chmod 600 in/data; setfacl -m u:{FRIEND}:r in/data",
    "in a directory with a list": f"chmod 700 in; setfacl -m u:{FRIEND}:rx in",
    "in a study's directory": f"chgrp {STUDY} in; chmod 750 in",
}
TOOLS = [
    "cp -p in/data out",
    "cp in/data out",
    "cp -a in out",
    "cp -a in out/renamed",
    "sed -i s/e/E/ in/data",
    "sed -i s/e/E/ $(echo ix | tr x n)/d*",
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
def site(request, scratch):
    with site_of(getattr(request, "param", KINDS[2]), scratch) as site:
        site.output("mkdir ref; echo GATTACA >ref/genome")
        yield site


def make_cases(site, trait: str, tools: list[str]) -> None:
    for number in range(len(tools)):
        site.output(f"mkdir -p {number}/in {number}/out; echo secret >{number}/in/data")
        run("sh", "-ec", trait, cwd=site.home / str(number), check=True)


def results(site, before: str, trait: str, tools: list[str]) -> set[str]:
    """What other users may read or write once the tools have run."""
    make_cases(site, trait, tools)
    for number, tool in enumerate(tools):
        site.sh(f'cd {number}; {before} sh -ec "$1"', tool)
    look = r"find [0-9]* -type f \( -readable -printf '%p r\n' , -writable -printf '%p w\n' \)"
    rights = set()
    for user, group in (FRIEND, FRIEND), (STRANGERS, LAB), (STRANGERS, STUDY), (STRANGERS, USERS):
        found = run("sh", "-c", look, cwd=site.home, user=user, group=group, extra_groups=[])
        rights |= {f"{group} {line}" for line in found.stdout.splitlines()}
    run("sh", "-c", "rm -r [0-9]*", cwd=site.home, check=True)
    return rights


@pytest.mark.parametrize("groups", [[LAB], [LAB, STUDY]], ids=["one group", "two"])
@pytest.mark.parametrize("trait", TRAITS)
def test_tools_beside_a_snapshot_open_their_results_to_the_same_users(site, trait, groups):
    site.options["extra_groups"] = groups
    alone = results(site, "", TRAITS[trait], TOOLS)
    assert results(site, "plasmid run -s R=../ref --", TRAITS[trait], TOOLS) == alone
    assert site.output("plasmid run -s R=ref -- stat -fc%T {R}") == "tmpfs\n"


@pytest.mark.parametrize("site", KINDS[1:], indirect=True)
@pytest.mark.parametrize("trait", TRAITS)
def test_what_is_copied_from_a_snapshot_is_open_to_nobody_else(site, trait):
    site.options |= {"group": USERS, "extra_groups": [LAB, STUDY]}
    tools = ["cp -p $IN/data out", "cp -a $IN out", "rsync -aA $IN out", "cp -p -r $IN/. out/in"]
    alone = results(site, "IN=in", TRAITS[trait], tools)
    assert results(site, "plasmid run -s IN=in --", TRAITS[trait], tools) <= alone
