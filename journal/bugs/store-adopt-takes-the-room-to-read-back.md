# An adoption or a scatter took the room that is kept for reading spilled objects back
Status: fixed.
Reproducer: `store_adopt_makes_spilled_objects_unreadable`

**How it showed.** At the spill limit, every get of a spilled object then raised `StoreFull`.

**Cause.** Both make a primary of bytes that were admitted as cache or as staging, and only admission kept the headroom.

**Fix.** A batch of a scatter says how many of its objects pass through, and keeps the headroom as a put does if any stay. An adoption [waits](store-adoption-did-not-wait.md), and then raises `StoreFull`, if the headroom would be gone and the disk has no room. An owner's promotion of a cached copy is not refused for this, since that copy may be the object's last.

**Test.** `test_at_the_spill_limit_no_call_takes_the_room_to_read_back`.

**Cost.** Availability: those calls fail where a put would. Protocol: `Allocate::staged` is a count.

**Wrong guesses.** Refusing a scatter's own objects at the seal gave `StoreFull` without any wait, which the simulator caught.

**Review.** An independent review read the fix, and ran the simulator on 90,000 seeds, among them 4207, which the first fix had broken. It found nothing more.
