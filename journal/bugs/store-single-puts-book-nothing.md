# Single puts can take the room that their readers need

Status: open.

**Who found it.** It was left when [bookings](../bookings.md#what-it-costs) were designed.

**How it shows.** Two programs each fill one node with single puts, and read those objects on the other's node. Each finishes by itself. Together they wait for `--full-timeout` and raise `StoreFull`, against promise 9a. Views that tasks hold while they gather more can do the same.

**Cause.** Only scatters and the puts of a `Job` book room. A node cannot tell whether other puts are of one program or of several.

**What was tried.** No fix was built. In the test each store has 1 MiB left, so no move of primaries gives either reader its 3 MiB. One of the last puts would have had to wait.
But until the first get, each node sees just what it would if one program were filling the cluster, which it must allow. So no rule of admission can fix this without keeping room that nobody may ever use.
A get could instead copy the object into its worker's own memory, as it does for a spilled object that finds no room. That would change what `StoreFull` means for every get.

**Test.** `test_single_puts_leave_room_for_their_readers`, expected to fail.
