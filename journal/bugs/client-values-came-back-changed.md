# Four kinds of value came back changed

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Each differed from plain pickle, or from the library's own `select`, with no error.

**Cause.**

| Value | What came back | Why |
|---|---|---|
| A Polars column with an empty name | It was named `column_0` | `DataFrame(list)` invents names |
| Objects that pickle themselves through one scratch array | All had the last one's bytes | Buffers were read after the whole value was pickled |
| A slice of run-end encoded categories | Other categories, in another order | `concat_arrays` encodes them afresh |
| `columns=[]` of an Arrow table | No rows | The table was rebuilt from its columns alone |

**Fix.** A frame is rebuilt from a dict. Before any pickling code runs that is not a known library's, the buffers that were noted since the last such code are copied. Runs are cut without touching their values, and an Arrow array that cannot be cut exactly is left to pickle. A read of no columns takes its length from the smallest.

**Test.** `tests/cluster/python/test_values_against_pickle.py` compares seeded random arrays and frames of NumPy, Arrow, Polars and pandas with pickle. Runs of 12,000 seeds for Arrow, and 3,000 for each of the others, showed no further difference. Also `test_objects_may_pickle_themselves_through_one_buffer`.

**Cost.** A value with several objects that pickle themselves has the buffers of all but the last copied by its writer. A slice with runs of categories inside another type stores its whole parent. Format: frames name a new function, and older ones still load.

**What failed.** The first fix, a513eaa3, copied all such buffers. A second tester showed that a list of named tuples of arrays then needed its size again in private memory. The second fix [pickled some values twice](client-second-pickling-saved-wrong-bytes.md).
