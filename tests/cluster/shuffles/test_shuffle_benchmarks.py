"""The benchmarks of shuffles and ranges run, and check their bytes. No test here is timed."""

from benchmarks import SMALL_JOB, bench, needs_root


def test_the_main_job_runs_beside_a_shuffle_of_the_same_bytes():
    figures = bench(f"{SMALL_JOB} --shuffle --mode warm --runs 1")
    job, shuffle = figures["warm"]["median"], figures["shuffle"]["warm"]["median"]
    assert job["checked_bytes"] == shuffle["checked_bytes"] > 0


def test_sparse_ranges_move_little_more_than_their_bytes():
    figures = bench("ranges --count 200 --one-in 8 --runs 1")
    assert 1 <= figures["one in 8"]["worst"]["ranges_moved_over_wanted"] < 1.01


@needs_root
def test_a_table_is_shuffled_though_machines_fall_silent():
    sizes = "--nodes 11 --workers 1 --size 20MB --blocks 22 --rate 1Gbit --runs 1"
    figures = bench(f"shuffle --systems plasmid-killed {sizes} --timeout 3s")
    assert figures["plasmid-killed"]["median"]["producers_moved"] == 2
