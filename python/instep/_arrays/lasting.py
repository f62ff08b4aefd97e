"""Views of a PyTorch tensor that stay valid while the program's own code runs.

A view keeps a storage alive, but not its memory: `share_memory_` gives the storage other memory, and frees the old.
So the memory is handed to an owner that the program never sees. See journal/bugs/storage-that-moves-between-steps.md.
"""

import contextlib
import functools
import sys
import weakref
from typing import Any

from .view import local_part

_OWNER = "_instep_owner"
_SHARING = "_share_fd_cpu_", "_share_filename_cpu_"


def lasting(tensor: Any) -> Any:
    """A tensor with the elements of its local part, at their address, which nothing done to `tensor` can free."""
    torch, tensor = sys.modules["torch"], local_part(tensor)
    if type(tensor) in (torch.Tensor, torch.nn.Parameter):
        return _with_own_storage(tensor)
    # NumPy gets no view of a subclass that computes its elements.
    if type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__:
        return tensor
    with torch._C.DisableTorchFunctionSubclass():
        return _with_own_storage(tensor)


def _with_own_storage(tensor: Any) -> Any:
    is_dense = tensor.layout == sys.modules["torch"].strided and not (tensor.is_quantized or tensor.is_nested)
    if not (is_dense and tensor.is_cpu) or tensor.is_conj() or tensor.is_neg():
        return tensor
    if not (storage := tensor.untyped_storage()).nbytes():
        return tensor
    known = vars(storage).get(_OWNER)
    owner = known and known()
    if owner is None or owner.data_ptr() != storage.data_ptr():
        # Shared and pinned memory are known by their owners. Older versions of PyTorch can't change an owner.
        if storage.is_shared():
            return tensor
        if tensor.is_pinned() or not hasattr(storage, "_swap_data_ptr_"):
            vars(storage).update({name: functools.partial(_share, weakref.ref(storage), name) for name in _SHARING})
            return tensor
        owner = _take_memory(storage)
    return tensor.new_empty(0).set_(owner, tensor.storage_offset(), tensor.shape, tensor.stride())


def _share(reference: "weakref.ref[Any]", method: str, *args: Any) -> Any:
    """Stands in for a storage's own method. The old memory then lives as long as the storage, which the views hold."""
    torch, storage = sys.modules["torch"], reference()
    assert storage is not None
    if not storage.is_shared():
        if hasattr(storage, "_swap_data_ptr_"):
            storage._instep_old_memory = _take_memory(storage)
        else:
            # It fails for memory that is not from PyTorch's own allocator.
            with contextlib.suppress(RuntimeError):
                storage._instep_old_memory = torch.empty(0, dtype=torch.uint8, device="cpu").set_(storage)._lazy_clone()
    return getattr(type(storage), method)(storage, *args)


def _take_memory(storage: Any) -> Any:
    """Returns the new owner. The storage has its address throughout, and then keeps the owner alive."""
    construct = sys.modules["torch"]._C._construct_storage_from_data_pointer
    owner = construct(storage.data_ptr(), storage.device, storage.nbytes())
    storage._swap_data_ptr_(owner)
    storage._swap_data_ptr_(owner[:])
    setattr(storage, _OWNER, weakref.ref(owner))
    return owner
