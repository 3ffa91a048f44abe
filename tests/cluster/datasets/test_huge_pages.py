"""Datasets in a /dev/shm that is mounted to give huge pages."""

from support import KIB, on_nodes_copy, restart_under, run, with_own_shm, write_tree


def test_a_small_file_takes_no_huge_page(start_cluster, scratch):
    node = start_cluster(1, store="8MiB", timeout="10m").nodes[0]
    restart_under(node, *with_own_shm("64m,huge=always"))
    regions = write_tree(scratch / "regions", {str(number): bytes(KIB) for number in range(10)})
    enter = ["nsenter", f"--target={node.pid}", "--user", "--mount", "--preserve-credentials"]
    ran = run(*enter, *on_nodes_copy(node.socket, regions, "du", "-sk", "{X}"))
    assert ran.returncode == 0, ran.stderr
    # The kernel does not split a page that something else has hold of for a moment.
    assert int(ran.stdout.split()[0]) < 5 * 2 * KIB
