# A put of a key's own bytes failed, though it had all that it needed

Status: fixed.

**Who found it.** Two independent testers (models), at 831657b4.

| How it showed | Cause | Fix |
|---|---|---|
| `ObjectLost` for ever, on a node whose spill disk had lost the copy | That copy stayed visible, and was the source of every push | The put's bytes replace an unreadable copy |
| `ObjectLost` from a scatter whose new home had just failed | It fetched its new object back from there, to have the bytes | It takes them from the caller's buffers |
| `StoreFull` on a full node that had the object | Only an object of over an eighth of the store served itself | Any does. After one such put, the connection looks for its keys before it asks for room |

**Test.** `test_the_same_bytes_replace_a_copy_that_the_disk_has_lost`, `test_a_repeated_scatter_needs_nothing_from_its_new_home` and `test_repeated_puts_need_no_room_on_a_node_that_has_their_objects`.

**Cost.** A repeat asks its node about each object once more. The first small repeat on a full node still waits `--full-timeout`, since to look first would cost every keyed put a round trip to the catalog.
