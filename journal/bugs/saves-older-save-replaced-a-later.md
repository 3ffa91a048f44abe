# A slow save replaced a later one that had succeeded

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** Two saves overlapped, both exited with 0, and a load had 1 of 101 keys. By reading, a save that two others overtook, and that was then killed, left a manifest whose packs had gone.

**Cause.** Saves that began between the same two commits had the same number, and the last to write the manifest won.

**Fix.** A save writes a ticket before it lists its job, and commits by turning that into its spare. A load takes the highest spare if the manifest's own has been retired, and begins again if a later save removes its packs. See [the design](../saves.md#tickets-order-the-saves).

**Test.** `test_a_save_that_is_overtaken_at_any_step_never_hides_the_later_one`, `test_a_load_that_is_overtaken_by_a_save_at_any_step_gives_either`.

**Cost.** About four more small requests for a save, and one listing for a load. The format is the same. Saves by release 3.0 write no tickets, so they keep their old order.
