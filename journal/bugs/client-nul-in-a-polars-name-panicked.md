# A NUL in a Polars column's name made `put_value` panic

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Polars raised `PanicException` for a frame that pickles.

**Cause.** Names reach Arrow as C strings.

**Fix.** A column goes to Arrow without its name, which was stored apart already. A struct with such a field is left to pickle.

**Test.** The random frames of `test_a_random_value_comes_back_as_from_pickle` have such names.

**Cost.** None known.
