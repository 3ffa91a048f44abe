"""Tools on seeded trees, from a snapshot and from a read-only copy: promise 10e."""

import contextlib
import fcntl
import os
import random
import shutil
from pathlib import Path

import pytest

from sites import KINDS, LAB, SHARERS, Site, site_of
from support import run

SEEDS = range(int(os.environ.get("PLASMID_TEST_TREES", "4")))
STUDY, FRIEND = 60101, 60102
NAMES = ["genome.fa", "a b", "-n", ".hidden", "é", "x=1", "reads.fq", "idx"]
# Each prints what it finds in the working directory, or leaves it in $OUT.
TOOLS = [
    r"find . -printf '%p %y %T@\n' | sort",
    r"find . -type f -printf '%p %s\n' -exec cksum {} + | sort",
    "find . -newer public -o -empty -o -executable | sort",
    "ls -R; grep -rc 7 . | sort",
    "mkdir $OUT/tar; tar --hard-dereference -cf - . | tar -xf - -C $OUT/tar",
    "cp -r . $OUT/cp",
    "rsync -rt . $OUT/rsync",
]
RESULTS = r"""
find out -printf '%p %y\n' | sort; find out -type f -exec cksum {} + | sort
chmod -R u+w out; rm -r out
"""


def make_tree(site: Site, seed: int, held: contextlib.ExitStack) -> None:
    """Every fourth is large, and every other has files that few may read."""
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
    path.chmod(chance.choice([0o644, 0o644, 0o444, 0o755] + [0o640, 0o600] * is_private))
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


@pytest.fixture(params=SHARERS)
def site(request, scratch):
    with site_of(request.param, scratch) as site:
        yield site


@pytest.mark.parametrize("seed", SEEDS)
def test_tools_get_the_same_results_from_a_seeded_tree(site, seed, request):
    if "user" in site.options and seed % 2 == 1:
        site.options["extra_groups"] = [LAB, STUDY]
    (site.home / "tools").write_text("".join(f"{tool}; echo status $?\n" for tool in TOOLS))
    with contextlib.ExitStack() as held:
        make_tree(site, seed, held)
        site.output("cp -RLp ref copy; chmod -R a-w copy")
        script = 'export OUT=$PWD/out; cd "$R"; sh "$OUT/../tools"'
        copied, shared = (
            site.sh(f'mkdir out; {before} sh -c "$1"; {RESULTS}', script)
            for before in ("R=copy", "plasmid run -s R=ref --")
        )
        site.output("chmod -R u+w copy")
    assert copied.stdout.count("status 0") == len(TOOLS), copied.stderr
    if "master copy" in shared.stderr:  # Then it has its links.
        assert "private" in shared.stderr and seed % 2 == 1 and "service" in request.node.name
    else:
        assert shared.stdout.splitlines() == copied.stdout.splitlines(), shared.stderr


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
@pytest.mark.parametrize("site", KINDS[:1], indirect=True)
def test_git_calls_no_input_changed(site):
    site.output("echo 1 >ref; touch -d @1000 ref; git init -qb main; git add ref")
    assert site.sh("plasmid run -i ref -- git -C . diff-files --quiet").returncode == 0


@pytest.mark.parametrize("site", KINDS[:1], indirect=True)
def test_a_program_that_compares_devices_by_itself_sees_no_mount(site):
    devices = site.output("echo 1 >ref; plasmid run -i ref -- stat -c%d . ref")
    assert len(set(devices.split())) == 1
