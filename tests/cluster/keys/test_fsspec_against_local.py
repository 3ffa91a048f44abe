"""Random calls on plasmid:// give what they give on fsspec's local filesystem, or raise."""

import contextlib
import functools
import os
import random
import shutil
from collections import Counter

import fsspec
import pytest

FILES = [f"{top}{name}" for top in ("", "d/", "d/e/", "f/") for name in ("a.x", "b.x", "c é.y")]
DIRECTORIES = ["d", "d/e", "f", "g"]
PATTERNS = ["*", "*.x", "d/*", "*/a.x", "**/*.y", "d/**", "[df]/?.x"]
COMPRESSIONS = [None, "gzip", "bz2"]


def write(fs, path, data, mode, compression, is_in_transaction):
    with (
        fs.transaction if is_in_transaction else contextlib.nullcontext(),
        fs.open(path, mode, compression=compression) as file,
    ):
        file.write(data.hex() if mode == "w" else data)
    with fs.open(path, compression=compression) as file:
        written = file.read()
    fs.pipe_file(path, written)  # A compressed file has the time in it.


def read(fs, path, offset, length):
    with fs.open(path) as file:
        file.seek(offset)
        return file.read(length), file.readline(), file.tell()


def draw(rng: random.Random):
    """A call's name, and a function of a filesystem and of what gives a path there."""
    file, other, directory, place = *rng.sample(FILES, 2), *rng.sample(DIRECTORIES, 2)
    data, pattern = rng.randbytes(rng.choice([0, 5, 200_000])), rng.choice(PATTERNS)
    start, end, depth = rng.randint(-9, 9), rng.choice([None, 9, 150_000]), rng.choice([None, 1, 2])
    how = rng.choice(["w", "wb", "xb"]), rng.choice(COMPRESSIONS), rng.random() < 0.3
    how = how if how[0] != "xb" else (*how[:2], False)  # Local files fail at that.
    source, target = rng.choice([(file, other), (file, f"{place}/"), (directory, place)])
    either, is_deep = rng.choice([file, directory]), source == directory
    calls = {
        "pipe": lambda fs, at: fs.pipe(at(file), data),
        "write": lambda fs, at: write(fs, at(file), data, *how),
        "touch": lambda fs, at: fs.touch(at(file)),
        "cat": lambda fs, at: fs.cat_file(at(file), start, end),
        "read": lambda fs, at: read(fs, at(file), abs(start), end),
        "exists": lambda fs, at: (fs.isfile(at(either)), fs.isdir(at(either))),
        "ls": lambda fs, at: sorted(fs.ls(at(either), detail=False)),
        "find": lambda fs, at: fs.find(at(either), depth, withdirs=start > 0),
        "glob": lambda fs, at: fs.glob(at(pattern)),
        "du": lambda fs, at: fs.du(at(either)),
        "copy": lambda fs, at: fs.copy(at(source), at(target), recursive=is_deep),
        "mv": lambda fs, at: fs.mv(at(source), at(target), recursive=is_deep),
        "rm": lambda fs, at: fs.rm(at(either), recursive=start > 0),
    }
    name = rng.choice([*calls, "pipe", "write"])
    return name, calls[name]


def local_path(root: str, path: str) -> str:
    if path.endswith("/"):  # Or a move would make a file of that name.
        os.makedirs(f"{root}/{path}", exist_ok=True)
    return f"{root}/{path}"


def files_in(fs, root: str) -> dict:
    return {path.removeprefix(root): fs.cat_file(path) for path in fs.find(root)}


def relative(answer: object, root: str) -> object:
    return [it.removeprefix(root) for it in answer] if isinstance(answer, list) else answer


@pytest.mark.parametrize("seed", range(4))
def test_random_calls_give_what_local_files_give(fs, here, scratch, seed):
    rng, root, agreed = random.Random(seed), str(scratch / "root"), Counter()
    local = fsspec.filesystem("file", auto_mkdir=True, skip_instance_cache=True)
    local.mv = functools.partial(fsspec.AbstractFileSystem.mv, local)  # Its own never overwrites.
    ours, names = fsspec.filesystem("plasmid", overwrite=True), ["cohort", here.jobs()[0].id]
    for step in range(250):
        shutil.rmtree(root, ignore_errors=True)  # Keys leave no empty directory behind.
        os.mkdir(root)
        local.pipe({root + name: data for name, data in files_in(ours, "cohort").items()})
        before, (name, call), job = files_in(local, root), draw(rng), rng.choice(names)
        try:
            answer = relative(call(ours, lambda path, job=job: f"plasmid://{job}/{path}"), job)
        except (OSError, ValueError):
            assert files_in(ours, "cohort") == before, (step, name)
            continue
        expected = call(local, functools.partial(local_path, root))
        assert answer == relative(expected, root), (step, name)
        assert files_in(ours, "cohort") == files_in(local, root), (step, name)
        agreed[name] += 1
    assert len(agreed) == 13 and agreed.total() > 150, agreed
