# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses.

| | |
|---|---|
| [first-design](first-design.md) | choices made before anything ran |
| [baseline](baseline.md) | the commit that speed is measured against, and the figures since |
| [against-ray](against-ray.md) | the same job on Ray, and every run of it |
| [swarm-cost](swarm-cost.md) | packets and wakings in a broadcast |
| [rings](rings.md) | the shape of a broadcast, and its race against trees |
| [small-objects](small-objects.md) | tables, popular objects, express grants, and what did not speed up `crumbs` |
| [send-thread](send-thread.md) | a second thread, built and removed |
| [io-threads](io-threads.md) | threads that own links, and when they are worth it |
| [io-uring](io-uring.md), [congestion-control](congestion-control.md), [huge-pages](huge-pages.md) | three races in the byte path |
| [long-links](long-links.md) | what starved fast links with 2 ms of delay |
| [sender-window](sender-window.md) | why equal turns did not give equal bytes |
| [small-calls](small-calls.md) | a put with no message, and who reads a reply |
| [proof-of-life](proof-of-life.md) | when a peer or an owner counts as silent |
| [slow-dials](slow-dials.md) | noticing a healed network |
| [real-machines](real-machines.md) | the main job on 30 machines, with and without delay; why it has not run on 600 |
| [admission](admission.md), [spilling](spilling.md), [fragmentation](fragmentation.md) | a store that is short of room |
| [files](files.md), [wheels](wheels.md) | paths without root or a second copy; a wheel that needs no libraries |
| [dask](dask.md), [python-values](python-values.md) | who owns a Dask result and what moves it; values, asyncio, ProxyStore |
| [durability](durability.md) | copies, repair and draining |
| [operations](operations.md) | how one node comes to see the whole cluster, and what watching costs |
| [local-clusters](local-clusters.md), [benchmark-harness](benchmark-harness.md) | the tools |
| [simulator](simulator.md), [fault-test](fault-test.md), [failure-tests](failure-tests.md), [fuzzing](fuzzing.md) | the checks |
| [planted-bugs](planted-bugs.md), [bugs-found](bugs-found.md) | what they catch |
