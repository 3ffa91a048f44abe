"""Directories as bundles, and paths to objects from Python: promises 10d and 10e."""

import json
import os
import resource
from pathlib import Path

import pytest

import plasmid
from plasmid import files
from support import MIB, contents_of, random_bytes, wait_until_empty, write_tree

TREE = {
    "genome.1.bt2": random_bytes(3 * MIB),
    "empty": b"",
    "notes/read me \n\udcff.txt": b"hello",
    "notes/deeper/nothing here": None,
    "notes/deeper": None,
    "notes": None,
}


@pytest.fixture
def directory(scratch):
    return write_tree(scratch / "index", TREE)


def test_a_bundle_keeps_its_names_on_another_node(here, there, directory):
    inputs = {
        "index": files.put(here, directory),
        "one": files.put(here, directory / "genome.1.bt2"),
    }
    with files.paths(there, inputs) as paths:
        assert contents_of(paths["index"]) == TREE
        assert paths["one"].read_bytes() == TREE["genome.1.bt2"]
        assert paths["index"].stat().st_mode & 0o222 == paths["one"].stat().st_mode & 0o222 == 0
    assert not paths["index"].parent.exists()
    files.free(there, inputs.values())
    files.free(there, inputs["index"])
    wait_until_empty(here, there)


def test_paths_pin_their_files_until_the_block_ends_in_any_way(here, there, directory):
    ref = files.put(here, directory)
    with pytest.raises(ZeroDivisionError), files.paths(there, {"index": ref}) as paths:
        files.free(here, ref)
        assert contents_of(paths["index"]) == TREE
        assert there.stats()["store_used_bytes"] > 3 * MIB
        raise ZeroDivisionError
    wait_until_empty(here, there)


def test_plain_bytes_get_a_path_by_way_of_a_copy(here, there):
    ref = here.put(b"plain")
    with files.paths(there, {"reads.fq": ref}) as paths:
        assert (paths["reads.fq"].name, paths["reads.fq"].read_bytes()) == ("reads.fq", b"plain")
    here.free(ref)
    wait_until_empty(there)


def test_put_get_and_free_of_a_directory(cluster, command, directory, scratch):
    here, there = (f"--socket={node.socket}" for node in cluster.nodes[:2])
    ref = command("put", here, "--copies=2", directory).stdout.strip()
    assert "--output" in command("get", there, ref).stderr
    assert "exists" in command("get", there, ref, "-o", directory).stderr
    assert command("get", there, ref, "-o", scratch / "copy").returncode == 0
    assert contents_of(scratch / "copy") == TREE
    assert command("free", there, ref).returncode == 0
    wait_until_empty(*map(cluster.connect, range(3)))
    assert "freed" in command("get", there, ref, "-o", scratch / "late").stderr


def test_a_bundle_of_thousands_of_files_works(here, there, scratch):
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 10_000:
        pytest.skip("too few descriptors are allowed")
    tree = {f"file-{i}": random_bytes(i) for i in range(3000)}
    ref = files.put(here, write_tree(scratch / "many", tree))
    with files.paths(there, {"many": ref}) as paths:
        assert contents_of(paths["many"]) == tree
    files.free(here, ref)
    wait_until_empty(here, there)


@pytest.mark.parametrize("obstacle", ["loop", "pipe", "dangling", "large", "deep"])
def test_a_directory_that_cannot_be_put_leaves_nothing(here, directory, obstacle):
    path = directory / "zzz"
    {
        "loop": lambda: path.symlink_to(directory),
        "pipe": lambda: os.mkfifo(path),
        "dangling": lambda: path.symlink_to("nowhere"),
        "large": lambda: path.write_bytes(bytes(65 * MIB)),
        "deep": lambda: (path / ("a/" * 300)).mkdir(parents=True),
    }[obstacle]()
    with pytest.raises((plasmid.InvalidArgument, plasmid.StoreFull, FileNotFoundError)):
        files.put(here, directory, detached=True)
    wait_until_empty(here)


def forge_bundle(store: plasmid.Store, text: bytes) -> plasmid.Ref:
    with store.create(len(text), kind="bundle") as draft:
        draft.buffer[:] = text
    return draft.ref


def test_names_in_a_forged_bundle_cannot_leave_its_directory(cluster, here, command, scratch):
    file = str(files.put(here, __file__))
    escape = str(scratch / "escaped")
    listings = [
        *(
            {"directories": [], "files": {name: file}}
            for name in (escape, "../x", "..", ".", "", "/x", "a/b", "a\0b")
        ),
        *(
            {"directories": names, "files": {}}
            for names in ([escape], [".."], ["a", "a/../../x"], ["a", "a"], [1])
        ),
        {"directories": [], "files": {"a": file, "a/b": file}},
        {"directories": ["a"], "files": {"a": file}},
        {"directories": [], "files": {"a": str(here.put(b"plain"))}},
        {"directories": [], "files": {"\ud800": file}},
        {"directories": ["a/" * depth + "a" for depth in range(1500)], "files": {}},
        {"files": []},
    ]
    for text in [*(json.dumps(listing).encode() for listing in listings), b"\xff", b"[" * 100_000]:
        ref = forge_bundle(here, text)
        with pytest.raises(plasmid.InvalidArgument, match="sound"), files.paths(here, {"x": ref}):
            pass
    ref = forge_bundle(here, json.dumps(listings[0]).encode())
    assert (
        command("get", "--socket", cluster.nodes[0].socket, ref, "-o", scratch / "out").returncode
        == 1
    )
    assert not Path(escape).exists()
    with pytest.raises(plasmid.InvalidArgument, match="name"), files.paths(here, {"../x": ref}):
        pass
