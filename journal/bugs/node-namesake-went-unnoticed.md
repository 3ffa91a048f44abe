# A node could fail to notice its namesake

Status: fixed.

**Who found it.** `test_a_node_with_objects_stays_when_an_older_namesake_comes_out_of_a_cut`, once in a full run and then in 14 of 48.

**How it showed.** Of two nodes with one name, one never logged `name_shared`.

**Cause.** It asked only the peers to which it had a link to dial it back. The one member that reached the namesake was not among those.

**Wrong guess.** That the two nodes' questions displaced each other, since both begin at the same moment. With random pauses 7 of 32 runs still failed, and a log of the questions showed that all went to one peer.

**Fix.** While the view has a rival, every second question goes to the members in turn. The test then passed 48 of 48 runs.

**Test.** That one.

**Cost.** It noticed after 3.2 to 4.2 s, where the lucky runs had taken 2.7.
