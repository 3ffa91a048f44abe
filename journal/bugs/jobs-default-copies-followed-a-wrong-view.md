# A job or a put that was made during a cut or a restart had one copy for life

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A job made just after its seed's restart, and a `plasmid put` on a node that was cut off, silently got one copy. One later crash lost them. On a draining node of two, `plasmid put` failed instead (10d).

**Cause.** The worker chose the default from its node's view of that moment, and the number became a part of the job or of the dataset's name. The command also took its own node for another if `--peers` had host names.

**Fix.** The default always records two. The node lets such a put return with one only if it has joined, and all members but one have left or have said that they are leaving. The usual repair then adds the second. A number that was asked for is confirmed, or the put raises.

**Test.** `tests/cluster/durability/test_default_copies.py`.

**Cost.** A default put raises while the only other member is silent. What was put on a lone node now needs two other nodes for `plasmid drain`. On a lone node, a put into a job takes one more round trip, and each object waits for a repair. `Replicate` has a new field.

**Tried and undone.** A default of two for `plasmid run` and the libraries' datasets too. Theirs is documented as one, and follows no view. With two, 29 of 500 tests of datasets failed: outputs got `StoreFull`, and drains of two nodes had nowhere to go. Users' programs would break in the same ways.
