# A shuffle's rerun needed room for its producer twice

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A job's quota was 8 MiB a node, and a producer had 5 MiB on each of three. After one node's restart every rerun raised `StoreFull`, so the lost pieces could never be put back.

**Cause.** An attempt saved all its packs, and only then heard of the winner.

**Fix.** It looks for its producer's key before its first batch. If there is a winner, it reads that, saves only the groups that have a loss, and only hashes the rest.
The first version then returned `False` though a holder had died meanwhile, as another tester showed. It now probes the winner's packs at its end, and raises if they are lost.

**Test.** `test_a_rerun_needs_room_only_for_what_is_lost`, and `test_a_rerun_raises_if_the_winners_pieces_are_lost_while_it_runs`.

**Cost.** One more question to the catalog for each attempt. Attempts that overlap still need room together, and so does a rerun whose winner's manifest is lost, since nothing else names its packs.
