# An owner learns a node's rack by probing it, and looks for holders in long strides
2027-01-05. It stands.

## The problem
Extra copies went to the next nodes by address. Those usually share a rack, so `copies=2` did not survive a switch.
Each node knows its own `--rack`, but `--peers` has no labels, and no node talks to all the others.

## The options
Only the last was built. The figures for the others are counted, for 15 racks of 40.

| Option | Round trips to leave a rack | Why not |
|---|---|---|
| Labels in `--peers` | 0 | Operators would keep each label in two places |
| Every node asks every other at its start | 0 | 360,000 connections, and idle nodes would no longer be silent |
| The next by address declines if it shares the rack | 20 on average, and up to 40 | The first node of each rack would take the copies of 40 |
| Try the nodes 1, 2, 4, ... addresses away | 1, with 7 probes | The first node of a rack would take the copies of six, and half of the nodes none |
| **Step 38% of the way round, and probe the candidate** | 1, once for each owner and home | |

A fixed stride is a permutation, so each node is the first choice of one other. The golden section keeps the second and third
steps far from the first, and works as well when addresses have nothing to do with racks.

## The decision
The stride and the probes apply only if the owner's node has a label, so an unlabelled cluster places copies as before.
A node says its rack in a message of its own, not in a field of `NodePong`, so unlabelled nodes also send the same bytes as before.

The search is bounded twice. It looks at 64 candidates, or `copies=3` in two racks would have every owner connect to every node.
It gives up on racks after four refusals, or a full rack would use up the eight tries after which a put fails.

A dataset's keeper already polls every member, so the rack rides in that answer, and the first node of each rack moves to the front of the ranking.

**Costs.** Each extra copy crosses two uplinks. Copies that had to share a rack are separated again only if the holder that they
stood in for returns with its copy.

## Wrong guesses
- That choosing well was enough. A stand-in for a silent home may stand in the home's rack. In one of 10,000 simulated seeds the other holder
  was then drained just as the home returned, which left two primaries side by side. A returning home now displaces a primary in its rack.
