"""Where the cluster of `plasmid up` keeps its files, and so where workers find it."""

import contextlib
import grp
import os
import pwd
import stat
from pathlib import Path

from plasmid._native import inode_if_own, stands_for_many_users
from plasmid.errors import ClusterError, NodeUnreachable


def state_directory() -> str:
    """$PLASMID_STATE_DIR, or this user's directory under /tmp. It is not checked, nor made."""
    path = Path(os.environ.get("PLASMID_STATE_DIR") or f"/tmp/plasmid-{os.geteuid()}")
    parent, name = os.path.split(os.path.abspath(path))
    return os.path.join(os.path.realpath(parent), name)


def cluster_directory() -> str:
    """Raises FileNotFoundError if there is no state directory, since anyone might yet make one.

    Whoever can write there chooses the node that workers trust and the processes that `down` ends.
    Once it is seen to be this user's, and out of others' reach, it stays so.
    """
    path = state_directory()
    os.lstat(path)  # If there is none, its parents do not matter.
    for parent in reversed(Path(path).parents):
        if not _keeps_its_entries(os.lstat(parent)) or _may_be_planted(parent):
            raise ClusterError(
                f"another user could replace {path}, by way of {parent}: "
                "set PLASMID_STATE_DIR to a directory elsewhere"
            )
    found = os.lstat(path)
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & 0o022:
        raise ClusterError(
            f"{path} is not a directory that only you can write to: "
            "remove it, or set PLASMID_STATE_DIR to one that is"
        )
    return os.path.join(path, "plasmid-cluster")


def _may_be_planted(directory: Path) -> bool:
    """Whether anyone could have made it, and a user namespace hides who did."""
    is_in_public = bool(os.lstat(directory.parent).st_mode & stat.S_IWOTH)
    return is_in_public and has_hidden_owner(directory, os.lstat(directory))


def has_hidden_owner(path: str | Path, found: os.stat_result) -> bool:
    """Whether a user namespace hides whose it is, and it is not this user's."""
    return stands_for_many_users(found.st_uid) and inode_if_own(path) != found.st_ino


def _keeps_its_entries(directory: os.stat_result) -> bool:
    """Whether no other user can rename what this user has in it."""
    # In a user namespace, root's directories have some other owner.
    trusted = (0, os.geteuid(), os.stat("/").st_uid)
    if not stat.S_ISDIR(mode := directory.st_mode) or directory.st_uid not in trusted:
        return False
    is_shared = mode & stat.S_IWOTH or (mode & stat.S_IWGRP and not _is_private(directory.st_gid))
    return not is_shared or bool(mode & stat.S_ISVTX)


def _is_private(group: int) -> bool:
    """Many systems give each user a group of the same name, and a umask that lets it write."""
    try:
        return group == 0 or grp.getgrgid(group).gr_name == pwd.getpwuid(os.geteuid()).pw_name
    except KeyError:
        return False


def socket_path(directory: str | os.PathLike, index: int) -> str:
    return os.path.join(directory, f"node-{index}.sock")


def default_socket() -> str:
    if path := os.environ.get("PLASMID_SOCKET"):
        return path
    with contextlib.suppress(FileNotFoundError):
        if os.path.isdir(directory := cluster_directory()):
            return socket_path(directory, 0)
    raise NodeUnreachable(
        "no node is running: start some with `plasmid up --nodes 4`, "
        "or set PLASMID_SOCKET to the --socket of a `plasmid node`"
    )
