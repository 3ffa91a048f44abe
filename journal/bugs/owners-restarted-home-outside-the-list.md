# A drain moved a primary to a node outside `--peers` that had once been its home

Status: fixed.

**How it showed.** In an independent review, an object's home was outside the list and ended. A new node under that name read the object, and a drain promoted its cached copy.

**Cause.** The name kept the standing of a home, though the node that the user had chosen was gone.

**Fix.** A home outside the list loses that standing when it says that it has no copy.

**Test.** `Inspection.AHomeOutsideTheListCountsNoMoreOnceItHasLostItsCopy`.

**Cost.** None.
