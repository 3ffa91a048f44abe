# Findings: the security review

2027-01-04. Its findings are as of that day. [Encryption](../encryption.md) came later, and [the security policy](../../SECURITY.md) describes the present.

Someone who had not written the code read it as an attacker would, at a844a6d, against the
[threat model](../../docs/guarantees.md#threat-model). Findings were shown on a cluster on loopback before they were fixed, except
where the table says "by reading". Times are from single runs on a loaded machine.

## Found and fixed
| Who | What they could do | The fix |
|---|---|---|
| Another user | Read objects from a node that had no `--secret-file`, which loopback allows: the key was that of the empty string. A node run by `nobody` fetched root's object | Such a node asks the kernel whose socket is at the other end, in both directions |
| Another user | Listen at `/tmp/plasmid.sock` first. Workers connected, and would have given it their data and unpickled its own | A worker refuses another user's socket in a directory that all can write to |
| Another user | Read a secret file of mode 644, or guess a short secret from one Hello | A warning in the log |
| Another user | Have a file's mode changed, by putting a link in the socket's place between `bind` and `chmod`. It takes a shared directory without the sticky bit | `lchown` and `lchmod` |
| Another user | Have `plasmid run` delete a group-writable directory, private parts and all, by moving it to `/tmp/plasmid-inputs-x` | Only private directories are swept |
| Honest workers | Fill a node by pushing and leaving: 100 connections left 772 MiB | [New connections wait](../push-scheduler.md#pushes-that-outlast-their-connection). The fourteenth now does, at 101 MiB |
| An honest worker | Stall its node for over 25 s by cancelling 100,000 queued pushes, each with a pass over the queue | One pass for each round: 0.65 s in all, and another worker waits 59 ms at most |
| An honest worker | Make its node deaf with a get that names 4,096 dead nodes. Dialing them took longer than a tick, so they were due again before the node had looked at its sockets | A round has one tick and one allowance of dials. Another worker waits 39 ms at most (0.8 s with the first alone), where it got `NodeUnreachable` |
| A worker | End its node with two messages. A placement that was rejected for its backlog was cancelled in a queue that did not exist | It is looked up |
| A worker | Fill its node with one message: 100,000 addresses took 317 MiB, and a message has room for 33 million. By reading, `Allocate` had no limit on its items either | At most 8,192 nodes and `kMostObjects` items in a request |
| A web site | Read `--http` through a browser, by pointing its own name at loopback | Over loopback, such a `Host` gets 403 |
| An HTTP client | Keep `plasmid top` from its answer, by taking all 1,024 places in the wait for a slow survey | HTTP gets half of them |
| A peer, or what answers `top --http` | Send escape sequences to the operator's terminal. Workers' names were already cleaned | `top` prints only what is printable |
| A bundle's maker | Have a tree 1,500 levels deep made, which by reading Python 3.11 cannot remove again | At most 200 levels, at `put` too |

## Wrong guesses
- A node without a secret first admitted root's nodes as well as its own user's. A user's node then took its handshake with root's for a
  success, was cut off, and dialed again: the get had not ended after 300 s. Both ends now apply one rule.
- The stall with many dead nodes looked quadratic, but 2,000 cost 90 ms and 4,096 over 8 s. It was a loop that fed itself.

## Looked at, and nothing found
- **The handshake.** Each signature covers its step, both names and the version, and from the Answer on both nonces. So nothing can be
  reflected, replayed, relayed to another node or downgraded. Comparison takes constant time. The secret is never in an argument or a log.
- **Peers.** Frame lengths, pieces against grants, `Have` bitmaps, acknowledgements, offers, sizes in refs, and the JSON of surveys.
- **The ledger.** Each word is read once, sizes are held to the allotment, and its file is sealed against resizing. The node reads no
  length from the store.
- **Files.** Names in bundles, which have no links and no modes; the spill file, which has no name; the directories of local clusters.
- **HTTP.** Limits on size, time and connections. The page sets everything as text.

## Left at the time
- **A worker can end its node** by truncating the store (shown: SIGBUS). A file in `/dev/shm` [cannot be sealed](../datasets.md). A memfd can, but is
  outside the limit of `/dev/shm`.
- **A worker can stall its node.** Passing it a socket with `SO_LINGER` held it in `close` for the 5 s that were asked for; the kernel closes
  surplus descriptors on the node's thread too. A get of 100,000 forged refs, numbered 26,000 apart and downwards, held it for over 8 s.
  Hash tables are not salted, and each broken link costs a pass over all fetches and leases.
- **The table of peers never shrinks** ([why](code-review.md#two-things-that-were-left-on-purpose)), and there is no limit on workers but descriptors.
- **A ref is not a permission.** Owners and objects are numbered in order, so one ref gives away the rest. By reading, the first ref that a node sees of
  an owner decides where it looks for that owner, so a forged one can cost that owner's copies there.
- **A weak secret only gets a warning**, since a refusal would stop clusters that run today. `--http` has no password.
- **A worker that runs as root** trusts any socket, so that root can look at any node.
- **Traffic** is neither encrypted nor signed after the handshake.
- The benchmarks, the examples and the two integrations were only searched for pickles and temporary files. No browser was used to try rebinding.
