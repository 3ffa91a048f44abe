# A retry on another node was refused, only for its snapshot's path

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** bowtie2 writes its command line into its output. A snapshot's path is random, so the same step on another node had other bytes than its key, and exited with 125.

**Cause.** The path was made random so that no other user can take it first.

**Fix.** With `--job`, each copied input is reached through a link in `/tmp/plasmid-input-UID-DIGEST`, where the digest is of the job's label, the input's name and the outputs' keys. At first it was of the source, so two steps with private copies of one input clashed. The directory must be the caller's own. Its users hold a shared lock, so nobody turns the link while it is in use, and the end of the run checks it. If another user or another copy has the name, the run gets the copy's own path, as before.
Two other ways fail. `/dev/fd/N` is the same everywhere, but a tool that closes descriptors loses it. A node's directory that is named by content would clash between two nodes of one machine, and could be taken by another user.

**Test.** `test_a_retry_on_another_node_sees_its_inputs_at_the_same_paths` and `test_a_path_that_another_copy_or_user_has_is_not_used`.

**Cost.** A tool that records a resolved path still differs. So do two attempts at one step that run at once on one machine, with different copies.
