# A draft makes its node wait for every core of the machine

Status: open.

**How it showed.** On a machine with a load average near 100, the promise check saw three nodes stand still for 7.3, 4.2 and 4.0 s, each just after a `create` of 3 to 4 MB. That gave 610 false or late errors, against 2b. Nothing is lost.

**Cause.** The event loop [replaces a draft's pages](client-sealed-draft-under-a-device.md), and asks for huge ones with `MADV_COLLAPSE`. That call first waits for a kernel thread on each core that has lately made a page (`lru_add_drain_all`).
Kernel stacks showed nodes there, on that machine and in the test below. At such a load, 6,825 calls took 3.4 ms at the median, 32 ms at the p99 and 153 ms at worst.

**What was tried.** Commit deb385ac gives the room small pages, and the test then passes. But that room stays slow for every later object. These are medians of nine runs with 1 GiB, interleaved, on four cores of that busy machine:

| Milliseconds | Huge pages | Small pages |
|---|--:|--:|
| Filling the next draft | 47 | 672 |
| A put | 67 | 157 |
| A new reader touches each page | 7 | 202 |
| A seal with no second room | 2,403 (430 to 7,115) | 2,288 (2,076 to 3,369) |

So it was not kept. A thread of its own was not built. It has [two ways to lose objects](client-seal-stalls-beside-a-writer.md), and as far as we know the kernel waits with the address space locked, so the loop's next `mmap` would wait too.
What is left to try is small pages at first, which a separate process then collapses.

**Test.** `test_a_node_does_not_wait_for_a_core_that_it_does_not_use`, under `make guest`. A real-time process holds another core. A seal is expected to fail, and a put passes.

**Cost.** Puts are not affected, so use them on a machine that is overloaded or runs real-time work.
