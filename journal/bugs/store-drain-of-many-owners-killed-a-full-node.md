# A drain got a full node killed if its objects had hundreds of owners

Status: fixed.

**How it showed.** An independent tester of [the earlier fix](store-drain-killed-a-full-node.md) found it. A node had a cgroup with 200 MiB for its heap, and 1.4 million objects of one byte that belonged to 300 owners. During `drain()` its heap grew from 188 to over 215 MiB, and the kernel killed it.

**Cause.** Each owner was asked about 4,096 objects at a time, and all owners at once. With so many, nearly the whole list of copies lay a second time in a link's buffer, which grows by doubling.

**Fix.** The owners that have yet to answer share a window of 32,768 objects, and each has at least 32. All are still asked at once, so silent ones hold up no other.

**Test.** `DrainOfManyOwners.AsksAllOfThemAtOnceButAboutOnlySoManyObjects`. The tester's program passes. Its heap peaks at 204 MiB, against 202 with one owner and 209 with 900.

**Cost.** With more than eight owners, a round takes more round trips: one for each 32,768 copies. A drain's list still takes 8 bytes for each copy from the reserve.

**Review.** The tester then ran about 20 drains in cgroups, with cancels, kills, 900 owners and up to 3.9 million objects, and found nothing.
