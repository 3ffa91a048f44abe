# A node that is starved of CPU can be taken for dead

Status: open.

**Who found it.** The simulator's kind `busy`.

**How it shows.** A call raises `OwnerDied` or `NodeUnreachable` for a node that runs, but very slowly. That breaks promise 2b. At f3d78f63, seed 9000003598 is the one of the first 4,000 `busy` seeds that shows it. At 19d0918c, seed 9000001192 has a late error instead.
If the view finds such a node down, `locations` also leaves out its cached copy for that time. That was seen once, on a node that ran 256 times slower.

**Cause.** Until a starved node has said that it cannot keep up, its peers cannot tell it from a frozen one. Not every seed was traced.

**What was tried.** [Rationed probes, discounted ticks and that notice](../failure-detector.md) each made it rarer.
In seed 9000000023 the verdict came 50 ms after a pong, whose ping was `0.9 T` old. Any answer to a question of the last `2 T` now earns 8 more ticks from its arrival. A node that dies is no longer heard, so this delays its verdict only on a path of over `0.6 T`.

**Test.** `test_a_node_that_is_short_of_cpu_is_not_taken_for_dead`, expected to fail, in `make soak`.
