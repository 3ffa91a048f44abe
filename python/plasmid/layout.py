"""Where the cluster of `plasmid up` keeps its files, and so where workers find it."""

import os
import stat

from plasmid.errors import ClusterError, NodeUnreachable


def state_directory() -> str:
    """$PLASMID_STATE_DIR, or this user's directory under /tmp. It need not exist yet."""
    path = os.path.abspath(os.environ.get("PLASMID_STATE_DIR") or f"/tmp/plasmid-{os.geteuid()}")
    try:
        found = os.lstat(path)
    except FileNotFoundError:
        return path
    # Whoever can write here chooses the node that workers trust and the processes that `down` ends.
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & 0o022:
        raise ClusterError(
            f"{path} is not a directory that only you can write to: "
            "remove it, or set PLASMID_STATE_DIR to one that is"
        )
    return path


def cluster_directory() -> str:
    return os.path.join(state_directory(), "plasmid-cluster")


def socket_path(directory: str | os.PathLike, index: int) -> str:
    return os.path.join(directory, f"node-{index}.sock")


def default_socket() -> str:
    if path := os.environ.get("PLASMID_SOCKET"):
        return path
    if not os.path.isdir(directory := cluster_directory()):
        raise NodeUnreachable(
            "no node is running: start some with `plasmid up --nodes 4`, "
            "or set PLASMID_SOCKET to the --socket of a `plasmid node`"
        )
    return socket_path(directory, 0)
