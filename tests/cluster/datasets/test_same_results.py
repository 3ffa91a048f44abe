"""The same tools on the same seeded trees, with `plasmid run` and without: promise 10e."""

import contextlib
import fcntl
import os
import random
import shutil
from pathlib import Path

import pytest

from sites import KINDS, LAB, Site, site_of
from support import run

SEEDS = range(int(os.environ.get("PLASMID_TEST_TREES", "4")))
STUDY, FRIEND = 60101, 60102
NAMES = ["genome.fa", "a b", "-n", ".hidden", "é", "x=1", "reads.fq", "idx"]
# Each prints what it finds, or leaves it in out/.
TOOLS = [
    r"find ref -printf '%p %y %m %T@ %l\n'",
    r"find -L ref -type f -printf '%p %s\n' -exec cksum {} +",
    "find ref -newer ref/public -o -empty -o -executable",
    "ls -RU ref; grep -rc 7 ref",
    "tar --owner=0 --group=0 --numeric-owner -cf - ref | cksum",
    "mkdir out/tar; tar --xattrs -cf - ref | tar --xattrs -xf - -C out/tar",
    "cp -a ref out/cp",
    "cp -rL ref out/followed",
    "rsync -rlptHX ref/ out/rsync",
    r"find ref -type f -exec flock -n -s {} true \; -print",
    r"find ref -exec realpath {} +",
]
# Who may read a result, and all else about it. The owner of a public file may differ.
RESULTS = r"""
find out ! -type d -printf '%p %y %m %s %l\n' -o -printf '%p %m\n' | sort
find out ! -perm -o=r -printf '%p %U\n' -perm -g=r -printf '%p %G\n' | sort
find out -type f -exec cksum {} + | sort; getfacl -Rns out | sort
tar --xattrs -cf - out | grep -ao 'user.build=hg[0-9]*' | sort; chmod -R u+w out; rm -r out
"""


def make_tree(site: Site, seed: int, held: contextlib.ExitStack) -> None:
    """Every fourth is covered whole, and every other has files that few may read."""
    chance = random.Random(seed)
    directories, files = [site.home / "ref"], []
    directories[0].mkdir()
    for number in range(40):
        path = chance.choice(directories) / f"{chance.choice(NAMES)}{number}"
        kind = chance.choice(["file"] * 5 + ["directory"] + ["link", "hard link"] * bool(files))
        if kind == "directory":
            path.mkdir()
            directories.append(path)
        elif kind == "link":
            path.symlink_to(os.path.relpath(chance.choice(files), path.parent))
        elif kind == "hard link":
            path.hardlink_to(chance.choice(files))
        else:
            path.write_bytes(chance.randbytes(chance.choice([0, 1, 100, 4096, 70_000])))
            files.append(path)
    for name in ["public", *map(str, range(4200 * (seed % 4 == 2)))]:
        (directories[0] / name).write_text(name)
    user = site.options.get("user", os.geteuid())
    run("chown", "-hR", f"{user}:{site.options.get('group', os.getegid())}", directories[0])
    for path in files:
        give_traits(path, chance, held, is_private=seed % 2 == 1)


def give_traits(path: Path, chance: random.Random, held: contextlib.ExitStack, is_private: bool):
    path.chmod(chance.choice([0o644, 0o644, 0o444, 0o755, 0o640, 0o600]))
    os.utime(path, ns=(0, chance.randrange(10**18)))
    trait = chance.randrange(8)
    if trait == 0:
        os.chmod(path, 0o644)
        os.setxattr(path, "user.build", b"hg%d" % chance.randrange(99))
    elif trait == 1:
        fcntl.flock(held.enter_context(path.open()), fcntl.LOCK_EX)
    elif trait == 2 and is_private:
        run("setfacl", "-m", f"u:{FRIEND}:r", path, check=True)
    elif trait == 3 and is_private and os.geteuid() == 0:
        os.chown(path, -1, STUDY)


@pytest.fixture(params=KINDS)
def site(request, scratch):
    with site_of(request.param, scratch) as site:
        yield site


@pytest.mark.parametrize("seed", SEEDS)
def test_tools_get_the_same_results_from_a_seeded_tree(site, seed):
    if os.geteuid() == 0 and seed % 2 == 1:
        site.options["extra_groups"] = [LAB, STUDY]
    (site.home / "tools").write_text("".join(f"{tool}; echo status $?\n" for tool in TOOLS))
    with contextlib.ExitStack() as held:
        make_tree(site, seed, held)
        alone, covered = (
            site.sh(f"mkdir out; {before} sh tools; {RESULTS}")
            for before in ("", "plasmid run -i ref --")
        )
        assert alone.stdout.count("status 0") == len(TOOLS), alone.stderr
        assert covered.stdout.splitlines() == alone.stdout.splitlines(), covered.stderr
        if seed % 2 == 0:
            assert site.sh("plasmid run -i ref -- stat -fc%T ref/public").stdout == "tmpfs\n"


@pytest.mark.parametrize("site", KINDS[:1], indirect=True)
@pytest.mark.parametrize(
    "how",
    ['sh -c "$(cat tools)"', "sh tools", "make -s"],
    ids=["in the command", "in a script", "in a script's script"],
)
def test_tools_that_stay_on_one_filesystem_get_the_same_results(site, how):
    site.output("mkdir few many; seq 9999 >few/a; cd many; seq 4200 | split -l1 -a3")
    (site.home / "Makefile").write_text("all:\n\tsh ./tools\n")
    for tool in ("du -sx few", "find . -xdev | wc -l", "tar --one-file-system -c . | wc -c"):
        (site.home / "tools").write_text(tool)
        assert site.sh(f"plasmid run --inputs few many -- {how}").stdout == site.output(tool)


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
@pytest.mark.parametrize("site", KINDS[:1], indirect=True)
def test_git_calls_no_covered_file_changed(site):
    site.output("echo 1 >ref; touch -d @1000 ref; git init -qb main; git add ref")
    assert site.sh("plasmid run -i ref -- git -C . diff-files --quiet").returncode == 0


@pytest.mark.xfail(reason="journal/bugs/covers-mounts-can-be-seen.md", raises=AssertionError)
@pytest.mark.parametrize("site", KINDS[:1], indirect=True)
def test_a_program_that_compares_devices_by_itself_sees_no_mount(site):
    devices = site.output("echo 1 >ref; plasmid run -i ref -- stat -c%d . ref")
    assert len(set(devices.split())) == 1
