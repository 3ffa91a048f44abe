"""What was private stays so in a snapshot, and through a put."""

import os
from pathlib import Path

import pytest

from sites import LAB, USER, site_of
from support import acts_as_others

pytestmark = acts_as_others

STUDY, FRIEND = 60101, 60102


def make_input(site, owner: int, group: int, mode: int) -> Path:
    site.output("mkdir in; echo secret >in/data; echo GATTACA >in/public")
    os.chown(data := site.home / "in/data", owner, group)
    data.chmod(mode)
    return data


@pytest.fixture(params=["this user", "ordinary user", "member of a service's group"])
def site(request, scratch):
    with site_of(request.param, scratch) as site:
        site.options["extra_groups"] = [LAB, STUDY]
        yield site


@pytest.mark.parametrize("site", ["member of a service's group"], indirect=True)
@pytest.mark.parametrize(("group", "copied"), [(LAB, "data public"), (STUDY, "public")])
def test_a_nodes_group_gets_no_copy_of_another_groups_file(site, group, copied):
    make_input(site, USER, group, 0o640)
    script = """import os, plasmid
with plasmid.datasets.open(plasmid.connect(), "in") as dataset:
    print(*sorted(os.listdir(dataset._copy)))"""
    assert site.output('python3 -c "$1"', script).strip() == copied
    site.options["extra_groups"] = [LAB, group]
    where = site.sh("plasmid run -s IN=in -- stat -fc%T {IN}/data").stdout
    assert (where == "tmpfs\n") == (group == LAB)


@pytest.mark.parametrize("site", ["ordinary user"], indirect=True)
@pytest.mark.parametrize(("group", "mode"), [(USER, "440"), (STUDY, "400")])
def test_a_file_that_is_private_to_another_group_than_the_nodes_is_its_users_alone(
    site, group, mode
):
    make_input(site, USER, group, 0o640)
    assert site.output("plasmid run -s IN=in -- stat -c%a {IN}/data") == f"{mode}\n"


def test_what_was_private_stays_so_through_a_put(site):
    script = """mkdir -p in/own; echo 1 | tee in/own/a in/b in/c in/d >/dev/null
        chmod 700 in/own in/d; chmod 640 in/b; name=$(plasmid put in)
        plasmid get $name -o got; plasmid get $(plasmid put in/b) -o b; stat -c%a b
        plasmid run -i P=$name -- cp -r {P} copied
        for it in got copied; do (cd $it; chmod -R u+w .; stat -c%a . own b c d); done"""
    private = ["755", "700", "600", "644", "700"]
    assert site.sh(script).stdout.split() == ["600", *private * 2]


@pytest.mark.parametrize("site", ["ordinary user"], indirect=True)
def test_a_copy_of_a_groups_file_that_is_no_input_keeps_its_group(site):
    make_input(site, USER, STUDY, 0o640)
    assert site.sh("plasmid run -i in/public -- cp -p in/data copy").returncode == 0
    assert (site.home / "copy").stat().st_gid == STUDY


@pytest.mark.parametrize("site", ["this user"], indirect=True)
@pytest.mark.parametrize(
    ("setting", "mode"),
    [
        (f"setfacl -m u:{FRIEND}:- f", "600"),
        (f"setfacl -m u:{FRIEND}:- f; mv f target; ln -s target f", "600"),
        (f"setfacl -m u:{FRIEND}:rw f", "644"),
        ("chmod 600 f; ln -s target g", "600"),
        (f"chmod 600 f; touch g; setfacl -m u:{FRIEND}:r g", "600"),
    ],
    ids=["a list denies", "behind a link", "a list grants", "a dangling link", "an older file"],
)
def test_a_file_that_shut_someone_out_comes_back_private(site, setting, mode):
    script = f"echo 1 >f; {setting}; plasmid get $(plasmid put f) -o g; stat -Lc%a g"
    assert site.sh(script).stdout.split() == [mode]


@pytest.mark.parametrize("site", ["this user"], indirect=True)
def test_a_directory_that_shut_someone_out_comes_back_private(site):
    script = f"mkdir d; setfacl -m g:{STUDY}:r d; plasmid get $(plasmid put d) -o g; stat -c%a g"
    assert site.sh(script).stdout == "700\n"
