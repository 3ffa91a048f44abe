# A task takes a ref in some arrays, partials and defaults for a value

Status: open.

**Who found it.** An independent tester (a model), in 3 of 3 runs of each case.

**How it shows.** A task computes with the `Ref` itself if that is in a Polars frame, a record array, a masked array or a partial, or is a parameter's default.

**Cause.** `data_of` in `nesting.py` opens only plain NumPy arrays, and the search passes over `functools`. A task's arguments are bound without their defaults.

**What was tried.** Nothing yet.

**Test.** `test_a_ref_in_a_masked_array_is_refused`, expected to fail.
