# Under Dask, a silent node cost a reader one timeout for each key

Status: fixed.

**How it showed.** An independent tester of the clients paused the node of a worker that had replicas of 12 results, whose maker had been retired. A task on another node waited 47 s for them, with a `--timeout` of 4 s.

**Cause.** A reader tried all origins in one get, but then each replica in a get of its own. An error that came only after a timeout did not make the worker leave the store alone, as a `Timeout` did.

**Fix.** The replicas are read in one get too. If the first get took longer than the worker's patience of 3 s, the second leaves out the nodes whose origins failed. A fetch that has taken so long and still lacks a key starts the backoff.

**Test.** `test_a_silent_node_costs_one_timeout_for_all_its_replicas`. The tester's case now takes 3.7 s.

**Cost.** After a long transfer that lacks a key, those of the next 10 s go through Dask's own sockets. Two silent nodes, an origin's and a replica's, still cost a timeout each.

**Wrong guesses.** That any slow failure should skip the second get. A replica then did not serve after its origin's machine had died, which a test showed.

**Review.** A second tester found that a silent origin still cost a timeout for each of Dask's batches if the replica served: 29 s for eight keys. A reader now goes straight to the replicas for a minute. `test_a_silent_origin_is_waited_for_once` shows it.
