# Findings: a trial by a new user, before version 1.0

2027-01-05, at commit f1850ad. Someone who had not seen the project followed the README and then the [tutorial](../../docs/guide.md).
Every `make` target that was tried installed what it needed and passed. The Dask example and the tutorial's cluster each had a mistake, and both are fixed.

The machine was a minimal Debian 12 root from `debootstrap`, plus `git`, `make` and `sudo`, with an ordinary user and 2 cores. The wheel was tried in a
second root, which had only `python3-venv` and no compiler. The "several machines" were loopback addresses, and the systemd recipe was not tried.

## Times
The stages of `make test` ran one after another, and took 41 minutes in all. Other work shared the two cores, so an idle machine is faster.

| Target | Seconds, with installing and building | Result |
|---|---|---|
| `make demo` | 310 | The job itself took 13 s |
| `make test-native` | 345 | Passed |
| `make test-cluster`, which builds the wheel | 1,141 | 1,200 passed, and 98 that need root were skipped |
| `make docs` | 51 | Passed |
| `make lint` | 248 | Passed |
| `make test-fuzz` | 312 | Passed |
| `make test-sanitized` | 354 | 135 passed, 8 skipped |

The same root then moved to commit c22ff87 and ran `make test-native test-cluster` as root. Both passed, the second with all 1,312 tests and none skipped.

## Fixed
- **The README's Dask example failed with the wheel.** Its `pip install` line left out NumPy. A checkout has NumPy anyway, so no test noticed.
- **Datasets did not cross the tutorial's cluster.** The tutorial started nodes without `--peers`, and no page said that datasets need the list.
  A dataset that was put on one node was reported lost on the other, and `plasmid status` showed "1 of 1 up". The tutorial now makes the list and checks the cluster, and the error names `--peers`.
- **A put that was too large was told to use `stream`**, which only reads. The error now begins its advice with `--store`.
- **The README did not say** that the demo needs 3.2 GB of `/dev/shm`, what an owner is, or whose options `--timeout` and `--inflight` are. It is also 16 lines shorter.
- **The tutorial did not say** that a put into a full store waits 60 s before it fails.

## Left
About 50 deliberate mistakes were made: typos, a missing node, a wrong or weak secret, a port in use, a small `/dev/shm`, no `sudo`, and objects too large.
None hung, and nearly all gave a sentence that named the cause. These could be better:
- Without `--peers`, every node of a `plasmid run` reads the files for itself, and nothing warns of that.
- A get or a push to a node with another secret fails only after 9 s, although the first refusal already gives the reason.
- `plasmid status` says "no node is running" if nodes run but `PLASMID_SOCKET` is unset. The rest of the message does name the variable.
- `plasmid up --node 2` answers with the help of `plasmid node`, and does not suggest `--nodes`.
- `put("text")` raises Python's own `TypeError`, with no hint of `put_value`. `plasmid run` passes a misspelt `{NAME}` on to the command unchanged.
- The demo ends in two tables of benchmark terms, and three of their columns are empty, since its links are not capped.
