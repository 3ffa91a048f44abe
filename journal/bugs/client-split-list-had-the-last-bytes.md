# A split task saved the last result's bytes under every ref

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The task returned a list of objects that pickle themselves through one scratch array.

**Cause.** To save a copy, a batch kept only views of a list's results until all were pickled.

**Fix.** Each small result is copied as it is pickled, as a generator's already was.

**Test.** `test_the_parts_of_a_list_may_pickle_themselves_through_one_buffer`.

**Cost.** That copy is back. Its removal had [gained nothing measurable](../tasks.md) in a whole run.
