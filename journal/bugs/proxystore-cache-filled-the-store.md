# The documented ProxyStore set-up filled the store with evicted objects

Status: fixed.
Reproducer: `dask_proxystore_cache_fills_the_store`

**How it showed.** After about 19 tasks every task raised `StoreFull`, although each object had been evicted.

**Cause.** ProxyStore keeps each process's last 16 values, and an evict elsewhere does not reach that cache. With `values.loads` each of them pins its
view, which by promise never changes.

**Fix.** The recipe passes `cache_size=0`, which travels with its proxies, and says why.

**Test.** `test_the_documented_store_keeps_no_evicted_object`.

**Cost.** Each new proxy of an object deserializes it again. Its arrays are not copied.

**Review.** An independent review read this code for races, and found nothing.
