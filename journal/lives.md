# Only a lock proves that a life has ended, and only a newcomer stops for its name

2027-01-08. **Rule 1 stands,** in `src/node/peers/lives_file.h`. [The catalog](members-in-the-catalog.md) has replaced the rules on who gives way.

## The problem
A new incarnation appears under a member's name. Either that member has restarted, or a second machine has its address, as behind a virtual machine's NAT.
In the first case the old life's jobs and objects should be freed, and in the second that [destroys a living node's data](bugs/node-namesake-destroys-the-rightful-nodes-objects.md).

Three fixes tried to tell the cases apart by dials and accusations, and each was broken. None could work. Pause the member, and let the namesake's neighbour be its observer:
every message is then the same as after a restart. Even "this dialer once reached the old life there" fails, since an address can be added to the dialer's machine later.

Four irreversible steps rested on a dial: an observer's burial, the successor's burial, a holder's belief in `OwnerGone` from a node that had never known the owner, and the exit for `NameTaken`.

## The rules
1. **A life is gone only by its own word, an operator's, or a lock.** Each life writes its incarnation into `SOCKET.lives`, and holds a lock on that file. The kernel lets go of the lock only when the process ends.
   So whoever gets it, in the same boot and under the same name, buries those that it finds there, as it starts. No dial buries anything.
2. **Without proof, the old life is silent.** The new one takes the name by outbidding its record, which can be undone. The old one's owners raise `OwnerDied` within `T`, and their copies [become orphans](catching-up.md#expiry), or go at `plasmid remove`.
   A node that does not know an owner says so, and that is only silence too.
3. **Only a newcomer gives way.** Told that its name leads to another node, a node gives way if it is the younger and none of its connected workers has made anything, or if nobody has dialed it and its first connection is under `4 T` old.
   Otherwise it stays. Ages are durations, so no clocks need agree.
4. **A node gives way by a drain, with no deadline.** It stops only once others have vouched for its copies, and the workers that have made objects or jobs there have left. So a wrong choice in rule 3 costs a node, and never a copy.
   Dials of its name may reach the other node, so during any drain it dials all members itself, and they fetch over those connections.

## The options for a proof
These were decided by reasoning.

| Proof | A process restarts | A container does | A machine reboots | Why not |
|---|---|---|---|---|
| A dial reaches another life | yes | yes | yes | Unsound, as above |
| The same boot id and network namespace, and the same port | yes | no | no | Machines that were resumed from one snapshot share all three, and also their address, so they are the likeliest namesakes |
| The same `/etc/machine-id`, and another boot | no | no | yes | Images share it |
| A locked file, in any boot | yes | yes | yes, on disk | A disk that was copied while the node ran has the file without its lock |
| **A locked file, in one boot** | yes | yes, since its socket is on a volume | no | |

A snapshot from before the node started names only lives that had ended. One from later has the running node too, with the same incarnation, and no rule can tell those two apart.
The file can still be fooled by copying it by hand, within one boot, to the socket of a namesake.

## Costs
- After a power cut, or a crash and a start with another `--socket`, the old life's objects stay for `--orphan-time`, as if the machine had not come back. Its owners' errors take `0.8 T` instead of a round trip. A reboot that stops the node first costs nothing.
- A file of 512 bytes stays beside the socket of a node that was killed, or that left other members behind. `plasmid down` clears it, and the nodes of `plasmid slurm` leave none.
- While the newcomer has a worker that has made something, both stay, and calls may fail until that worker leaves or an operator drains one.
- Until a newcomer has handed its copies back, a get of one can raise `ObjectLost`.

## Gains
A restart frees what the old life's workers owned at once, [whoever is down](bugs/jobs-unobserved-life-outlasts-a-restart.md), and even if nobody can dial the node.

## Wrong guesses
- **That a node knows when its last word is lost.** Files piled up under Slurm, so a node kept its own only if it knew itself cut off. One that stopped in the first ticks of a cut then left no proof, and four runs of the promise check found its objects left over. Now only Slurm's nodes remove the file.
- **That a new node is the one at fault.** An independent attempt started a hidden, empty namesake first. The rightful node, in its first `4 T`, stopped for it, and its job ended with it: 6 of 6 objects were lost. Hence the rule about being dialed first.
- **That a newcomer has nothing to lose.** Its neighbour can dial it, and so can [drain into it](bugs/node-drain-beside-a-namesake-loses-copies.md). Rule 4 replaced three conditions on who had the name first, and on which copies could be spared.
  To refuse copies until the name is proved was not built. While the member is paused and the others are cut off, a namesake looks like a rebooted machine, which must take copies.
- **That a hidden newcomer may take its own workers' objects with it, "as any node that stops does".** Nobody had asked it to stop, and [the puts had returned](bugs/node-namesake-stopped-under-its-workers.md).
