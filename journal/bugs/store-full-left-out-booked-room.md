# `StoreFull` left out the room that was booked

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** Beside another node's open draft with two copies, a put on an empty node raised an error which said that everything held 0 B (3e).

**Cause.** The message listed only memory that was in use.

**Fix.** It gives the booked bytes too.

**Test.** `test_an_open_draft_keeps_its_copys_room_and_gives_it_back`.

**Cost.** None.
