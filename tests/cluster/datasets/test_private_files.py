"""What a tool makes from a private file is open to the same users, with a cover or without."""

import os
from pathlib import Path

import pytest

from sites import LAB, USER, site_of
from support import acts_as_others, run

pytestmark = acts_as_others

USERS, STUDY, FRIEND = 60100, 60101, 60102
COPY = """mkdir out; cp -p in/data out/copy; cp -a in out/tree; gzip -k in/data; mv in/*.gz out"""
WHO = "getfacl -Rn out; rm -r out"


def make_input(site, owner: int, group: int, mode: int) -> Path:
    site.output("mkdir in; echo secret >in/data; echo GATTACA >in/public")
    os.chown(data := site.home / "in/data", owner, group)
    data.chmod(mode)
    return data


def assert_same_readers(site) -> None:
    alone = site.output(f"{COPY}; {WHO}")
    covered = site.sh(f'plasmid run -i in -- sh -ec "$1"; {WHO}', COPY)
    assert (covered.returncode, covered.stdout) == (0, alone), covered.stderr
    assert "master cop" in covered.stderr


def assert_same_readers_with_further_groups_or_none(site) -> None:
    """A further group rules out a user namespace before any input is looked at."""
    assert_same_readers(site)
    site.options["extra_groups"] = [LAB] if "PLASMID_NODE_UID" in site.options["env"] else []
    site.output("echo GATTACA >plain; mkdir elsewhere")
    assert site.output("cd elsewhere; plasmid run -i ../plain -- stat -fc%T ../plain") == "tmpfs\n"
    assert_same_readers(site)


@pytest.fixture(params=["this user", "ordinary user", "member of a service's group"])
def site(request, scratch):
    with site_of(request.param, scratch) as site:
        site.options["extra_groups"] = [LAB, STUDY]
        yield site


def test_a_copy_of_a_groups_file_keeps_its_group(site):
    make_input(site, USER, STUDY, 0o640)
    assert_same_readers(site)


def test_a_copy_of_a_file_keeps_its_access_list(site):
    owner = site.options.get("user", 0)
    run("setfacl", "-m", f"u:{FRIEND}:r", make_input(site, owner, owner, 0o600), check=True)
    assert_same_readers_with_further_groups_or_none(site)


@pytest.mark.parametrize("site", ["ordinary user"], indirect=True)
@pytest.mark.parametrize(
    "closing",
    [
        f"chmod 700 in; setfacl -m u:{FRIEND}:rx in",
        f"setfacl -m u:{FRIEND}:- in/data",
        f"chgrp {STUDY} in; chmod 750 in",
    ],
    ids=["a directory's list", "a list that denies", "a directory's group"],
)
def test_a_copy_of_public_files_keeps_what_else_closes_them(site, closing):
    make_input(site, USER, USER, 0o644)
    site.output(closing)
    if "setfacl" in closing:
        assert_same_readers_with_further_groups_or_none(site)
    else:
        assert_same_readers(site)


@pytest.mark.parametrize("site", ["this user"], indirect=True)
def test_roots_copy_of_a_private_file_keeps_its_owner_and_the_rest_comes_from_memory(site):
    make_input(site, USER, 0, 0o600)
    assert_same_readers(site)
    assert site.sh("plasmid run -i in -- stat -fc%T in/public").stdout == "tmpfs\n"


@pytest.mark.parametrize("site", ["ordinary user"], indirect=True)
def test_an_edit_opens_no_file_to_a_shared_primary_group(site):
    data = make_input(site, USER, STUDY, 0o640)
    site.options["group"] = USERS
    done = site.sh("plasmid run -i in/public -- sed -i s/e/E/ in/data")
    assert (done.returncode, data.stat().st_gid) == (0, STUDY)
    assert "PLASMID_HIDE_GROUPS=1" in done.stderr
    look = "plasmid run -i in/public -- stat -fc%T in/public"
    assert site.output(f"PLASMID_HIDE_GROUPS=1 {look}") == "tmpfs\n"
    site.options["extra_groups"] = [USERS]
    assert site.output(look) == "tmpfs\n"


@pytest.mark.parametrize("site", ["member of a service's group"], indirect=True)
@pytest.mark.parametrize(("group", "copied"), [(LAB, "data public"), (STUDY, "public")])
def test_a_nodes_group_gets_no_copy_of_another_groups_file(site, group, copied):
    make_input(site, USER, group, 0o640)
    script = """import os, plasmid
with plasmid.datasets.open(plasmid.connect(), "in") as dataset:
    print(*sorted(os.listdir(dataset._copy)))"""
    assert site.output('python3 -c "$1"', script).strip() == copied
    site.options["extra_groups"] = [LAB, group]
    where = site.sh("plasmid run -i in -- stat -fc%T in/data").stdout
    assert (where == "tmpfs\n") == (group == LAB)


def test_what_was_private_stays_so_through_a_put(site):
    script = """mkdir -p in/own; echo 1 | tee in/own/a in/b in/c in/d >/dev/null
        chmod 700 in/own in/d; chmod 640 in/b; name=$(plasmid put in)
        plasmid get $name -o got; plasmid get $(plasmid put in/b) -o b; stat -c%a b
        plasmid run -i P=$name -- cp -r {P} mounted
        plasmid run --no-mount -i P=$name -- cp -r {P} copied
        for it in got mounted copied; do (cd $it; chmod -R u+w .; stat -c%a . own b c d); done"""
    private = ["755", "700", "600", "644", "700"]
    assert site.sh(script).stdout.split() == ["600", *private * 3]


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
