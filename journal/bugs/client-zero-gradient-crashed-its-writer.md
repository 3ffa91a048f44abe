# A tensor with no memory crashed its writer

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `put_value` of the gradient of `sgn(x)` ended the worker with SIGSEGV. Pickle raises an error.

**Cause.** Such a tensor has a size but no memory, so its buffer was at address 0. A tensor whose storage has been emptied is alike.

**Fix.** A tensor whose storage does not hold all its elements is left to pickle.

**Test.** `test_a_tensor_that_has_no_memory_is_left_to_pickle`, which needs PyTorch.

**Cost.** None known.
