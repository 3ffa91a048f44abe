# Scatters to one home filled its partners, and a producer among them got `StoreFull`

Status: fixed in 0cf55967.

**How it showed.** 100 producers scattered 372 MB to one home of 512 MiB, in a job with two copies. The other 101 nodes had 24 MiB each, and most stayed empty. One scatter raised `StoreFull` after 61 s, and gathers waited up to 10 s.
Such an error had been [seen once before](../runs/leads-2.1.md). That run's set-up was not kept, so the same cause is a guess.

**Cause.** A call's plan gave a copy to a node beyond the home's partners only if it fitted on no partner. So all eight were filled to the last byte. They could then stage no scatter of their own, and had no room to read.
Copies without a booking were already declined by a partner that they would crowd.

**Fix.** `Booked` says how much the node keeps for readers. A plan takes the first eight nodes in line of which one has room beyond that. Where all are crowded, copies stay with the partners as before.
A node that has not been asked is judged by the view, and only in a call's first 16 plans, since each costs a round trip. The scatters now take 1.2 to 1.6 s, and the fullest partner that we looked at held 20 MB.

**Test.** `test_a_hot_homes_copies_leave_its_partners_room_to_read`.

**Cost.** Such a home shares objects with more than eight nodes, so more double failures lose some of them.
