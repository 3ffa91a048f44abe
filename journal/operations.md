# One node surveys the cluster through the others' ordinary ports

2027-01-04. **Stands.**

## The problem
An operator needs to see 600 nodes on one page, and there is no master to ask. Looking must not disturb the nodes, and must cost the same with 2 million objects as with none.

## The options
Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| The browser, or `top`, asks every node's `--http` | Every node needs a second port, which `--peers` does not name. A browser behind one SSH tunnel reaches one node. |
| One node asks the others' `--http` | The same ports, and an unauthenticated path between nodes. |
| Status messages on the links between nodes | They would queue behind payload, keep 600 links open, and a failed dial marks a peer as suspect: looking would change what fetches do. |
| **A brief connection to each node's ordinary port** | Built. It is the usual handshake under an empty name, answered with one `send`. It needs only `--peers` and the secret, and a wrong version or secret is itself the diagnosis. |

## The decision
The node that surveys also works out rates, verdicts and names, so the terminal and the web page share them, and only draw. This is one run of `bench/status.py nodes`, on 14 idle cores:

| 600 nodes on one machine | |
|---|---|
| A survey | 82 ms (worst of five 116), 243 KB of JSON |
| Each surveyed node pays | 0.25 ms |
| With one node frozen | 3.1 s, which is the wait for it. The page then refreshes every 5 s instead of 2. |
| Private memory at the start | 540 KiB without `--http`, 608 KiB with |
| After five surveys | 6.8 MB on the node that made them; the others are unchanged |

On cores shared with builds, a survey took 178 ms (worst 478). We did not measure delay between machines. 256 nodes are asked at once, so 600 should add about nine round trips.

**A snapshot never walks the objects.** The store keeps each owner's primary and total bytes, which gives its cache by subtraction. Pins are not counted by owner: that would put a lookup on every pin, and the process to blame is the one that holds the view.
A waiting call is explained only when someone asks, and a gather is judged from a sample of 64 of its unsettled reads.

| Objects, in `bench/status.py objects` | 1,000 | 100,000 | 2,000,000 |
|---|---|---|---|
| The node's time for `/status` | 0.35 ms | 0.37 ms | 0.33 ms |

Smaller choices:
- **HTTP is Boost.Beast, on its own thread.** Boost was there already, and adds no library at run time. Debian's cpp-httplib gives each connection a blocking thread, so a few idle clients would hold them all. On the node's own loop, a flood would take the node's time.
- **No ids are served.** An owner's id and a small number are enough for any worker to free an object, and ids on a node are consecutive. So owners go by a keyed hash, and waits name no object.
- **Metrics are formatted by hand,** in 20 lines that `promtool` checks, rather than by linking prometheus-cpp into every node. So is the one datagram of `sd_notify`.
- **`--config` is read by toml++.** CLI11's reader takes an INI dialect, and gave no line numbers.

The systemd unit is tested under a real systemd, in a virtual machine. Slurm has [a command of its own](bugs/commands-slurm-recipe-broke-in-real-jobs.md).

## Wrong guesses
- **That a stream's wait runs from its start, and that a holder is silent from the moment that it is asked.** Either would have called healthy nodes full or slow. We caught both by reading.
- **That an oversized put would raise the `StoreFull` alert.** Two tries raised nothing. The client refuses a call that can never fit, so the node's counter does not see it.
- **That Slurm can resolve `localhost`** in a namespace whose only address is 127.0.0.1. The test adds 127.0.0.2.
