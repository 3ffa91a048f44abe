# A task took a ref for a value where the search could not see it

Status: fixed, but for [what Python has no hook for](../../docs/guarantees.md#failure-model).

**Who found it.** It is what remains of two finds of independent testers (models): [refs in columns](client-refs-in-columns-and-defaults-passed-for-values.md) and [refs from iterators](client-handles-from-a-nested-iterator.md).

**How it shows.** A task computes with the `Ref` itself, with no error, in three cases:
- The ref is in a Polars `LazyFrame`, or another native container that hides its objects from the collector. A `LazyFrame` with objects cannot be pickled, so this takes a pool of threads.
- An iterator inside an argument gets it from the globals of another installed package.
- Such an iterator gets it from an object that had no ref when the task began.

**Cause.** The search for refs looks once, before the function runs, and runs none of the arguments' code.

**What was tried.** Polars 2.2 has two ways to tell that a `LazyFrame` has a column of objects.
- `collect_schema` resolves the plan, even on a clone. A `scan_parquet("*.parquet")` then missed a file that was written afterwards, which would be a new wrong answer. It also shows only the last step's columns.
- `serialize` fails for such a column, but copies every other frame: 5.9 s for 400 MB on busy cores.

The entry on iterators says why those inside an argument are neither wrapped nor all refused.

**Fix.** [The ref itself raises](../hidden-refs.md).

**Test.** `test_a_hidden_ref_raises_however_it_is_used`, and the others in its file.
