# Puts returned with all their copies in one rack

Status: fixed.

**Who found it.** Three independent testers (models), at 831657b4. Seeds 17000702547 and 20000700227 had shown the hedge at 6085b249, and were traced only afterwards.

**How it showed.** A put returned, its rack lost power before the steward had moved a copy, and the object was lost, though another rack was up and empty. There were four ways:

| Way | Its chooser's mistake |
|---|---|
| A partner took a part of a batch | The home counted that rack for the whole batch |
| A hedge, with three copies or on a draining node | The home counted nodes for racks, and the first answers ended the put |
| A repeated put of a key, whose home was down | It took that home's partners, which are all in the other of two racks |
| A drain, with a small third rack | It stopped after eight healthy nodes, whatever their racks |

**Cause.** Each chooser tried for new racks, and whatever ended the put counted only copies.

**Fix.** `Replications` answers a put only once its primaries span the racks, or the planner has found no further rack that takes one. A forwarded put in too few racks goes that way too, and a rack that is not yet known counts as none.
A repeated put may have no steward, so `MendCall` counts the racks of the nodes that have confirmed, and asks further ones. Once one has cost a timeout, it asks only those that answer pings. A drain looks on until it has a new rack, and a home counts racks and not nodes.

The planner had the same mistake twice. It gave up after four crowded nodes, and after 64 members of any rack. It now asks up to 64 that have not lately refused, and counts only members of unused racks.

**Test.** `Racked.APutThatWasForwardedWithinItsRackWaitsForAnother` and the four after it, `Forwarding.APutWaitsForASlowRackThoughAHedgeHasAnswered`, `test_a_key_that_is_saved_again_is_in_both_racks` and `test_a_drain_finds_the_other_node_of_a_small_rack`.

**Cost.** A put goes at the pace of the slowest rack that it needs, and waits up to a timeout for one that has just fallen silent. A put whose home has chosen well sends nothing more. A founder of protocol 36 keeps the old rule.
