# A tensor that is read in place cannot grow

Status: open.

**Who found it.** An independent tester (a model).

**How it showed.** `resize_` and `out=` raised "Trying to resize storage that is not resizable" for every tensor from `get_value`. So did the first pass of a module that was prepared for quantization.

**Cause.** PyTorch resizes only memory that it has allocated.

**Fixed in part.** Tensors of up to 64 KiB were copied already, and that copy is now PyTorch's own. This mends the module.

**What was tried for larger ones.** In PyTorch 2.13, the storages of `frombuffer`, `from_numpy` and `from_dlpack` cannot be resized. The private `_swap_data_ptr_` moves that flag with the memory, and `_lazy_clone` refuses such a storage. To copy them would give each reader its own copy of a model.

**Test.** `test_a_tensor_can_grow`, which needs PyTorch. Its largest size is expected to fail.
