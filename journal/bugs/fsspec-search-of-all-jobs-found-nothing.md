# fsspec's searches from the root found nothing

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `glob("*/calls.csv")` was empty, though two jobs had that key.

**Cause.** The root listed its jobs, whatever the depth.

**Fix.** It descends into each. Jobs are listed by id, so any other pattern than `*` for one is refused, as is an `rm` of the root. A key that is also a directory hid what was under it from `walk`, and is now listed as both. A listing that would pass over a key, such as one with bytes that ends with a slash, raises.

**Test.** `test_the_root_is_searched_and_never_removed` and `test_a_key_that_is_also_a_directory_hides_nothing`.

**Cost.** None.
