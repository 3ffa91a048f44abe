# Frozen destinations that hold all upload slots or spill buffers delay a push

Status: open.

**How it showed.** An independent tester of the nodes found it, with `T` = 10 s and the budget nearly unused. Eight nodes froze while they were pushed one large object, and a push of it to a ninth got no byte for 5 to 6 s. Sixteen froze while each was pushed a spilled object, and a push of another got none for 8.4 s. No call fails.

**Cause.** A seeder has eight slots for each object. A silent peer kept its slot until its proof was 8 ticks overdue, since the seeder's own slow link looks the same. Spilled blocks are sent from 16 buffers, each of which is held until its peer acknowledges it or the link is reset.

**Fix.** Only in part. A newcomer whose pongs are prompt shows that the link is not slow, so it takes the slot of any suspect. The first delay is now 3 s. The rest is the time to notice the silence, and the newcomer's backoff. A slot for every destination would end it, but the source of a pushed broadcast would then send every copy itself.
The buffers are a fixed part of the node's memory, so the argument about [the budget](pushes-many-stalled-destinations-fill-the-budget.md) holds for them too. The kernel sends from their pages, so one that was reused would reach its peer as damage.

**Test.** `Seeder.SoonTakesASlotFromASilentNodeForOneThatAnswersPromptly`. `test_frozen_destinations_of_a_large_object_delay_no_other` is expected to fail.

**Cost.** A destination that pauses for a fifth of `T` may have to take its blocks from its neighbours, or ask for a slot again.
