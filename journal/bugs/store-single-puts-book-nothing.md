# Single puts can take the room that their readers need

Status: open.

**Who found it.** It was left when [bookings](../bookings.md#what-it-costs) were designed.

**How it shows.** Two programs each fill one node with single puts, and read those objects on the other's node. Each finishes by itself. Together they wait for `--full-timeout` and raise `StoreFull`, against promise 9a. Views that tasks hold while they gather more can do the same.

**Cause.** Only scatters and the puts of a `Job` book room. A node cannot tell whether other puts are of one program or of several.

**What was tried.** No fix was built.

**Test.** `test_single_puts_leave_room_for_their_readers`, expected to fail.
