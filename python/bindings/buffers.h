#pragma once

#include <nanobind/nanobind.h>

#include <cstddef>
#include <deque>
#include <vector>

#include "bindings/errors.h"
#include "plasmid/client.h"

namespace plasmid::python {

// The bytes of a Python object, in place. The object can neither end nor be resized meanwhile, so
// they may be read without the GIL.
class Buffer {
 public:
  explicit Buffer(nb::handle object) {
    if (PyObject_GetBuffer(object.ptr(), &buffer_, PyBUF_STRIDES) != 0) throw nb::python_error();
    if (PyBuffer_IsContiguous(&buffer_, 'A') == 0) {
      PyBuffer_Release(&buffer_);
      raise({ErrorCode::kInvalidArgument,
             "the buffer is not contiguous: copy it first, with bytes() or ascontiguousarray()"});
    }
  }
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { PyBuffer_Release(&buffer_); }

  Bytes bytes() const {
    return {static_cast<const std::byte*>(buffer_.buf), static_cast<std::size_t>(buffer_.len)};
  }

 private:
  Py_buffer buffer_{};
};

// The same for each item of an iterable.
class Buffers {
 public:
  explicit Buffers(nb::handle iterable) : items_(iterable) {
    bytes_.reserve(items_.size());
    for (const nb::handle item : items_) {
      if (PyBytes_CheckExact(item.ptr())) {  // It cannot change, so `items_` is hold enough.
        const std::span text(PyBytes_AS_STRING(item.ptr()), PyBytes_GET_SIZE(item.ptr()));
        bytes_.push_back(std::as_bytes(text));
      } else {
        bytes_.push_back(held_.emplace_back(item).bytes());
      }
    }
  }

  const std::vector<Bytes>& bytes() const { return bytes_; }

 private:
  nb::tuple items_;
  std::deque<Buffer> held_;  // A Py_buffer may point into itself, so it must never move.
  std::vector<Bytes> bytes_;
};

}  // namespace plasmid::python
