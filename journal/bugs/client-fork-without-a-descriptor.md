# Views that were lent with no descriptor to spare stay pinned until the worker ends

Status: open.

**How it showed.** A worker at its `ulimit -n` forked three times with a view. After the children had ended and the object was freed, its room did not come back. No bytes are wrong or lost.

**Cause.** Each [loan](client-forked-childs-views.md) needs a descriptor, by which the parent learns of its end. One is made ahead, which covers the first fork. A loan that has none counts as held for ever, since the child may still be reading.

**Fix.** None, and none was built. To offer one token to all such children would lend them every later view too, so a worker that stays at its limit would fill the store.

**Test.** `test_views_that_were_lent_with_no_descriptor_to_spare_come_back`, which is expected to fail.

**Cost.** None.
