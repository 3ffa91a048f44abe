# Watching a cluster

## How one page comes to see 600 nodes
There is no master to ask. Four ways were weighed; only the last was built, so the others have no numbers.

| Way | Why not |
|---|---|
| The browser, or `top`, asks every node's `--http` | Every node needs a second port, which `--peers` does not name. A browser behind one SSH tunnel reaches one node. |
| One node asks the others' `--http` | The same ports, and an unauthenticated path between nodes. |
| Status messages on the links between nodes | They would queue behind payload, keep 600 links open, and a failed dial marks a peer as suspect: looking would change what fetches do. |
| **A brief connection to each node's ordinary port** | Built. It is the usual handshake under an empty name, answered with one `send`. It needs only `--peers` and the secret, and a wrong version or secret is itself the diagnosis. |

The node that surveys also works out rates, verdicts and names, so the terminal and the page share them and only draw.

`bench/status.py nodes`, on 14 cores with nothing else on them, one run:

| 600 nodes on one machine | |
|---|---|
| A survey | 82 ms (worst of five 116), 243 KB of JSON |
| Each surveyed node pays | 0.25 ms |
| With one node frozen | 3.1 s, which is the wait for it. The page then refreshes every 5 s instead of 2. |
| Private memory at the start | 540 KiB without `--http`, 608 KiB with |
| After five surveys | 6.8 MB on the node that made them; the others are unchanged |

On cores shared with builds, a survey took 178 ms (worst 478). Delay between machines was not measured; 256 nodes are asked
at once, so 600 should add about nine round trips.

## A snapshot must not walk the objects
The store already kept each owner's primary bytes. It now keeps each owner's total too, which gives cache by subtraction.
Pins are not counted by owner: that would put a lookup on every pin, and the process to blame is the one that holds the
view, which the node knew. A waiting call is explained when someone asks, from the lists that its reads are in, so no
decision records anything for it. A gather keeps a cursor past its settled reads and samples 64.

| `bench/status.py objects` | 1,000 | 100,000 | 2,000,000 |
|---|---|---|---|
| The node's time for `/status` | 0.35 ms | 0.37 ms | 0.33 ms |

## Smaller choices
- **Boost.Beast on a thread**, since Boost was there already and adds no library at run time. Debian's cpp-httplib gives each
  connection a blocking thread, so a few idle clients would hold them all. On the node's own loop, a flood's system calls
  would have been the node's time.
- **No ids are served.** An owner's id and a small number are enough for any worker to free an object, and ids on a node are
  consecutive. So owners go by a keyed hash, and waits name no object.
- **Metrics are formatted by hand**, in 20 lines that `promtool` checks, rather than link prometheus-cpp into every node.
  Likewise the one datagram of `sd_notify`.
- **`--config` moved from CLI11's reader to toml++.** The former reads an INI dialect, and gave no line numbers.

## Wrong guesses
- A stream's wait was first timed from its start, and a holder counted as silent from the moment that it was asked. Either
  would have called healthy nodes full or slow. Both were caught by reading, before anything ran.
- Two tries at raising the `StoreFull` alert raised nothing: a call that can never fit is refused by the client, so the
  node's counter does not see it.
- Slurm resolves no name, not even `localhost`, in a namespace whose only address is 127.0.0.1. The test adds 127.0.0.2.

## Not tried
The unit has not run under a real systemd, only through `systemd-analyze verify` and against a stand-in for its
notification socket. Slurm had one machine.
