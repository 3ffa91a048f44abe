# `jobs` raised for a healthy heir if a share's last copy went during the list

Status: fixed.

**Who found it.** The simulator, in seed 17000012733.

**How it showed.** A node restarted during `jobs`, which then raised `NodeUnreachable` for it, though it answered at every tick.

**Cause.** A holder had named one of that node's shares, and its copies were then freed. So nobody reported to the heir, which never counted the share, and the list waited for that count.

**Fix.** The list names such a share to its steward, which then calls the roll.

**Test.** `Heirs.AListOfJobsHasTheRollCalledForAShareThatAHolderOnceNamed`.

**Cost.** A message for each uncounted share, every four ticks of a list.
