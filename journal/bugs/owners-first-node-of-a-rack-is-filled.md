# The first node of a new rack is filled to three quarters

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** Eight nodes of one rack are a fifth full. A ninth joins with another label, or with none. Within seconds it holds primaries up to three quarters of its store. Without a `--spill-dir`, its gets of over a quarter raise `StoreFull` until objects are freed. Nothing is lost.

**Cause.** It is a regression from [moving copies apart](owners-copies-stayed-in-one-rack.md). That node is the only place for every object's copy in a second rack, and nothing evens a rack out when its other nodes join.

**What was tried.** No fix was built. The earlier fix stays, since without it a rack's loss lost objects.

**Test.** `test_the_first_node_of_a_new_rack_can_read_a_large_object`, expected to fail.
