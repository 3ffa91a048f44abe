# Resting only when short of processor time

**Kept:** a node rests between rounds only while the kernel says that it waits for a core. While it rests, it and its peers keep
about twice as much in flight.

## The problem
[Resting](swarm-cost.md#fewer-wakings) had been tuned with a thousand nodes on one machine, and every node on a slow link did it.
On [30 real machines](real-machines.md#the-cause-is-the-sleep) it took the main job from 1.16 times the wire limit to 1.36.
