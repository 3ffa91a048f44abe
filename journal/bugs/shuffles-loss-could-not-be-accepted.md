# `plasmid jobs --accept-loss` ignored a job's shuffles

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A node died with pieces of a shuffle. The command exited with 0, and the job's count of lost objects, its doubt and the refusal of its save all stayed.

**Cause.** It accepted only what `refs` raised, which leaves out shuffles.

**Fix.** It lists each shuffle too. It frees what dead attempts and replaced manifests have left, replaces a lost layout, and accepts doubts. If a winner's pieces are lost it exits with 1, and names the shuffle and the producers.
To free those pieces would not make the shuffle whole, to free a manifest would let another attempt in, and to free the shuffle would destroy partitions that can still be read.

**Test.** `test_a_loss_in_a_shuffle_is_accepted_unless_it_is_of_pieces`.

**Cost.** Such a shuffle must be mended or freed from Python or C++.
