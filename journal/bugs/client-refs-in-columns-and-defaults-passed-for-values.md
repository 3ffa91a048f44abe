# A task took a ref for its value in a column, a partial or a default

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A comparison was false, with no error, if the ref was in a Polars frame, a record array, a masked array or a partial, or was a parameter's default.

**Cause.** The search for refs goes by the collector, which sees into none of those arrays. It opened only a plain `ndarray`, passed over `functools`, and was not given the defaults.

**Fix.** It opens every NumPy array and record, Polars' columns of objects, and partials, and looks at the defaults that a call uses. Each raises `TypeError`. Another native container that hides its objects from the collector, such as a `LazyFrame`, is [still not opened](client-tasks-miss-some-hidden-refs.md).

**Not built.** To read a default's ref would mean passing the default as an argument, which a decorator of the function can tell.

**Test.** `test_a_ref_in_a_librarys_object_is_refused`, `test_a_ref_in_a_default_is_refused_unless_it_is_unused_or_unread`.

**Cost.** A default is walked at its first use, so a ref that is put into it later is given as it is. The first fix walked it at every call, which took 1.6 s for a table of 300,000 entries, as an independent tester (a model) showed: `test_a_default_is_searched_only_at_its_first_use`.
