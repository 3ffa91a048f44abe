# The simulator crashed in an ambush whose objects were not saved yet

Status: fixed.

**How it showed.** Seed 564277 crashed in `Client::free`.

**Cause.** An ambush waited until the nodes had answered every call, and not until its worker had read the answer. It then went on with no objects,
and freed the first of them. Other ambushes could silently test nothing.

**Fix.** An ambush waits for its worker too.

**Test.** A new rule, `ambush`, fails any run whose ambush has no objects.

**Cost.** None.

**Review.** By reading, the new rule only adds a way to fail, and no rule was relaxed.
