# The first node of a new rack could not read large objects

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** Eight nodes of one rack are a fifth full. A ninth joins with another label, or with none. Within seconds it holds primaries up to three quarters of its store. Without a `--spill-dir`, its gets of over a quarter raise `StoreFull` until objects are freed. Nothing is lost.

**Cause.** It is a regression from [moving copies apart](owners-copies-stayed-in-one-rack.md). That node is the only place for every object's copy in a second rack, and nothing evens a rack out when its other nodes join.

**Fix.** The copies still move there, since without that a rack's loss lost objects. But [a read that lacks room has some handed back](owners-repairs-take-the-readers-room.md).

**Test.** `test_the_first_node_of_a_new_rack_can_read_a_large_object`.

**Cost.** Those objects share a rack again until the read's room is free, when their copies return. So each such read moves its size twice more.
