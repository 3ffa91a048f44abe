# A replayed Hello cost the node's main thread milliseconds

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** On a machine with 110 interfaces, each replay of one recorded Hello took over 2 ms of the thread that serves everything. Bursts of 1,000 made gets wait for seconds.

**Cause.** A Hello that has not come from the source that it names is checked for another user's socket on the node's port. That takes a question to the kernel for each interface.

**Fix.** The node remembers the last 8,192 to 16,384 Hellos that needed the check, and hangs up on a repeat. No honest dialer sends one twice, and a new one takes the secret.
One dump of the port's sockets was not tried: the kernel walks its whole table of connections for it. Someone who has recorded over 16,384 Hellos can still make each cost a check.

**Test.** `test_a_hello_that_has_come_by_another_way_before_is_not_answered`.

**Cost.** Up to 300 KB on a node that is dialed through address translation.
