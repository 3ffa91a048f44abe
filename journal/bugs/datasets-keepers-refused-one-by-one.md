# Opens took several timeouts when most of --peers was down

Status: fixed.

**How it showed.** An independent review ran three nodes whose `--peers` named 600 more that refused connections. 32 opens at once took 19 to 26 s, with a `--timeout` of 10 s. They now take 2 s.

**Cause.** A node went down the key's ranking one refusal at a time. It dials a member that has just refused only in its next tick, and each step restarted the wait after which several keepers are tried at once.

**Fix.** After three refusals in a row, the node polls all the remaining keepers at once, and turns to the first that answers. So all nodes still agree on the keeper.

**Test.** The `MostlyDownCluster` tests.

**Cost.** A key whose first three keepers are down waits up to two beats, even if the fourth could have answered at once.
