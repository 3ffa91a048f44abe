# A dataset's inodes, and its files that were still mapped, took memory that no room paid for
Status: fixed.
Reproducer: `owner_small_files_get_their_node_killed` `owner_mapped_dataset_gets_its_node_killed`

**How it showed.** The kernel killed a node that installed 200,000 small files, or that evicted an index which a worker had mapped.

**Cause.** A dataset's room counted only its files' pages. And an unlinked file was taken to be gone, although it keeps its pages while it is open or mapped.

**Fix.** The room includes 1,280 bytes for each entry, and more for long paths and larger files. The store's pages there are given up before the first file is made.
Before the files are removed, the node asks for a write lease on each, which the kernel refuses for a file that is open anywhere. The room then stays taken, and the
removal is tried again at each beat.

**Test.** `test_a_datasets_room_pays_for_the_kernels_records_of_its_files`, `test_a_mapped_file_keeps_its_datasets_room_until_it_is_unmapped`.

**Cost.** A dataset of 1 KB files takes a quarter more room. One mapped file keeps the whole dataset's room. A removal opens each file once.

**Review.** An independent review checked the changed limits of two tests against the kernel's cost for a file, by reading, and reran the reproducers. It found nothing more.
