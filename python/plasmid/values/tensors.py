"""Stores a PyTorch tensor's own elements, outside the pickle. PyTorch pickles its whole storage.

Stored values name the functions that rebuild them, so those must keep their names and arguments.
"""

import ctypes
import pickle
from typing import Any

import torch

from plasmid.values import loading


def reduce(tensor: Any) -> Any:
    """A Parameter pickles as its tensor."""
    if type(tensor) is not torch.Tensor or not _is_plain(tensor):
        return NotImplemented
    whole = tensor.detach()
    # An expanded dimension is stored once, and the others keep their order in memory.
    once = whole[tuple(slice(None if stride else 1) for stride in whole.stride())]
    order = sorted(range(once.dim()), key=once.stride, reverse=True)
    dense = once.permute(order).resolve_conj().resolve_neg().contiguous()
    strides = dense.permute([order.index(axis) for axis in range(once.dim())]).expand_as(whole)
    # Not by numpy(), which would keep the caller's tensor from ever being resized.
    memory = (ctypes.c_char * dense.nbytes).from_address(dense.data_ptr())
    memory.keeps = dense  # type: ignore[attr-defined]
    layout = (tensor.dtype, tuple(tensor.shape), strides.stride())
    return rebuild, (pickle.PickleBuffer(memory), *layout, tensor.requires_grad, vars(tensor))


def _is_plain(tensor: Any) -> bool:
    is_special = tensor.is_quantized or tensor.is_nested or tensor.layout != torch.strided
    has_names = any(getattr(tensor, "names", ()))
    return tensor.is_cpu and not is_special and not has_names and _has_memory(tensor)


def _has_memory(tensor: Any) -> bool:
    """A gradient that is known to be zero has none, nor has a tensor whose storage was emptied."""
    try:
        storage = tensor.untyped_storage()
        room = storage.nbytes() // tensor.element_size() if storage.data_ptr() else 0
    except RuntimeError:
        return False
    last = sum((size - 1) * step for size, step in zip(tensor.shape, tensor.stride(), strict=True))
    return not tensor.numel() or tensor.storage_offset() + last < room


def rebuild(
    buffer: memoryview,
    dtype: Any,
    shape: tuple[int, ...],
    strides: tuple[int, ...],
    requires_grad: bool,
    attributes: dict[str, Any],
) -> Any:
    """PyTorch has no read-only tensors, so a write to the store's own pages would be a crash."""
    if len(buffer):
        flat = torch.frombuffer(loading.current.get().to_writable(buffer), dtype=dtype)
        if len(buffer) <= loading.MOST_COPIED_BYTES:
            flat = flat.clone()  # Only memory of PyTorch's own can be resized.
        tensor = flat.new_empty(0).set_(flat.untyped_storage(), 0, shape, strides)
    else:
        tensor = torch.empty(shape, dtype=dtype, device="cpu")
    vars(tensor).update(attributes)
    return tensor.requires_grad_(requires_grad)
