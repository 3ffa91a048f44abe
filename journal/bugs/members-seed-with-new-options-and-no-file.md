# A seed that restarts with other seeds, and without its file of lives, splits its cluster

Status: fixed.

**Who found it.** It is the price of [keeping two clusters apart](members-seeds-address-merges-clusters.md).

**How it shows.** A seed restarts with a new `--join` or `--peers`, in which no other node runs or all restart with it, and has lost its file of lives. It founds a new cluster, and does not list the other members. They stay apart until they are restarted.

**Cause.** The node sees exactly what the first node of another cluster sees at a departed seed's address.

**What was tried.** To welcome the members' dials merged two clusters that shared a secret, and lost objects when one of them was discarded.

**Fix.** A cluster is known by its catalog's id, and not by a digest of options. Any `--join` that leads to the catalog or to a member finds it. See [the decision](../members-in-the-catalog.md).

**Test.** `test_a_node_with_new_options_and_no_file_of_lives_finds_its_members`.
