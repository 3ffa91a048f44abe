# Slow destinations of one large object slow its push to a fast one

Status: open.

**How it showed.** An independent tester of the nodes suspected it, and real nodes confirmed it. A node pushed 24 MiB to destinations that could each receive 2 Mbit/s, and a second later to one that could receive 1 Gbit/s.
Beside eight slow ones that last push took 48 s, and beside seven from 0.5 s to over 20 s. Beside three it took 0.5 s. With an object of its own it took 0.5 to 2.3 s, even beside twelve. No call fails.

**Cause.** Only partly known. Eight slow nodes keep all of the seeder's slots, since they do use them. The fast node is fed by those neighbours, so it never starves, and never asks again.
With seven it has a slot, so there is a second cause. The likeliest is that `Leads` holds it back for the slow ones, and that its last blocks wait at slow neighbours.

**What was tried.** The seven were rerun with parts of the flow control switched off: `Leads`, the `SharedQueue`, and the receiver's windows, singly and together. Without `Leads` most runs took under 5 s, but one took over 20 s.
Without all three, they still took 0.7 to 6.4 s. So more slots alone would not help.

**Fix.** None. It needs changes to how swarms share links, which must be measured on large broadcasts. [Frozen destinations](pushes-frozen-destinations-hold-slots.md) are a related case.

**Test.** `test_slow_destinations_of_a_large_object_delay_no_other` is expected to fail.

**Cost.** None.

**Wrong guesses.** That the slow nodes fill the sender's window. They would then delay other objects as much.
