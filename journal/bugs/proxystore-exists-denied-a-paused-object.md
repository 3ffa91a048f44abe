# ProxyStore's `exists` said no for a live object whose node was paused

Status: fixed.

**How it showed.** An independent tester of the clients paused an object's node for a timeout. `exists` gave `False`, as for an evicted key, and after the thaw `True`.

**Cause.** `exists` took every `OwnerDied` for the object's end, but that error also reports silence.

**Fix.** It gives `False` only if the owner's node says that the owner has ended. Otherwise it raises, as `get` does.

**Test.** `test_exists_does_not_deny_an_object_whose_node_is_silent`. `test_objects_outlive_their_connector_unless_told_otherwise` has the proven end.

**Cost.** `exists` raises while the object's node is down, until that node has been restarted.

**Review.** A second tester paused and killed owners, stopped and restarted nodes, and found nothing.
