#pragma once

#include <nanobind/nanobind.h>

#include <algorithm>
#include <cstddef>
#include <deque>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "plasmid/client.h"

namespace plasmid::python {

// The bytes of a Python object, in place. The object can neither end nor be resized meanwhile, so
// they may be read without the GIL.
class Buffer {
 public:
  explicit Buffer(nb::handle object) {
    if (PyObject_CheckBuffer(object.ptr()) == 0) {
      PyErr_Format(PyExc_TypeError,
                   "expected a bytes-like object, not %s (put_value() takes anything that pickles)",
                   Py_TYPE(object.ptr())->tp_name);
      throw nb::python_error();
    }
    if (!acquire(object, PyBUF_RECORDS_RO)) {
      // NumPy has no format for some types, such as times, but still gives their bytes.
      PyErr_Clear();
      if (has_object_dtype(object)) raise({ErrorCode::kInvalidArgument, kHoldsObjects});
      if (!acquire(object, PyBUF_STRIDES)) throw nb::python_error();
    }
    if (const char* why = why_unusable()) {
      PyBuffer_Release(&buffer_);
      raise({ErrorCode::kInvalidArgument, why});
    }
  }
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { PyBuffer_Release(&buffer_); }

  Bytes bytes() const {
    return {static_cast<const std::byte*>(buffer_.buf), static_cast<std::size_t>(buffer_.len)};
  }

 private:
  static constexpr const char* kHoldsObjects =
      "the buffer holds Python objects (dtype=object), whose addresses mean nothing to another "
      "process: use put_value() or plasmid.values.dumps()";

  bool acquire(nb::handle object, int flags) {
    return PyObject_GetBuffer(object.ptr(), &buffer_, flags) == 0;
  }

  static bool has_object_dtype(nb::handle object) {
    const nb::object dtype = nb::getattr(object, "dtype", nb::none());
    return nb::getattr(dtype, "hasobject", nb::none()).is(Py_True);
  }

  // In a format, 'O' is a Python object, and the names of fields stand between colons.
  static bool has_object_code(std::string_view format) {
    bool is_in_name = false;
    for (const char code : format) {
      if (code == ':') is_in_name = !is_in_name;
      if (code == 'O' && !is_in_name) return true;
    }
    return false;
  }

  const char* why_unusable() const {
    if (buffer_.format != nullptr && has_object_code(buffer_.format)) return kHoldsObjects;
    if (PyBuffer_IsContiguous(&buffer_, 'C') != 0) return nullptr;
    if (PyBuffer_IsContiguous(&buffer_, 'F') != 0) {
      return "the array is in Fortran order, so its bytes would be read back as other rows: use "
             "put_value(), which keeps shape and order, or copy it with ascontiguousarray()";
    }
    return "the buffer is not contiguous: copy it first, with bytes() or ascontiguousarray()";
  }

  Py_buffer buffer_{};
};

// The same for each item of an iterable.
class Buffers {
 public:
  explicit Buffers(nb::handle iterable) : items_(take_all(iterable)) {
    bytes_.reserve(items_.size());
    for (const nb::handle item : items_) {
      if (PyBytes_CheckExact(item.ptr())) {  // It cannot change, so `items_` is hold enough.
        const std::span text(PyBytes_AS_STRING(item.ptr()), PyBytes_GET_SIZE(item.ptr()));
        bytes_.push_back(std::as_bytes(text));
      } else {
        bytes_.push_back(held_.emplace_back(item).bytes());
      }
    }
    if (!are_as_given()) {
      raise({ErrorCode::kInvalidArgument,
             "the iterator changed a buffer that it had already given: yield bytes(buffer)"});
    }
  }

  Buffers(const Buffers&) = delete;
  Buffers& operator=(const Buffers&) = delete;

  const std::vector<Bytes>& bytes() const { return bytes_; }

 private:
  // To get the GIL back can take as long as to hash this much.
  static constexpr std::uint64_t kMostHashedWithGil = 64 * kMiB;

  // A generator may refill one buffer for each item. To copy them all would double the memory of
  // one that yields slices, so each is hashed as it comes. An array only yields its own rows.
  nb::tuple take_all(nb::handle iterable) {
    PyObject* given = iterable.ptr();
    if (PyList_CheckExact(given) || PyTuple_CheckExact(given) || PyDictValues_Check(given) ||
        PyObject_CheckBuffer(given) != 0) {
      return to_tuple(iterable);
    }
    nb::list items;
    for (const nb::handle item : iterable) {
      if (!PyBytes_CheckExact(item.ptr())) {
        const Buffer buffer(item);
        const std::size_t index = items.size();
        const Unlocked unlocked(buffer.bytes().size() > kMostHashedWithGil);
        sums_.emplace_back(index, checksum_of(buffer.bytes()));
      }
      items.append(item);
    }
    return to_tuple(items);
  }

  bool are_as_given() const {
    std::uint64_t size = 0;
    for (const auto& [index, sum] : sums_) size += bytes_[index].size();
    const Unlocked unlocked(size > kMostHashedWithGil);
    return std::ranges::all_of(
        sums_, [&](const auto& each) { return checksum_of(bytes_[each.first]) == each.second; });
  }

  std::vector<std::pair<std::size_t, std::uint64_t>> sums_;  // With their items' indexes.
  nb::tuple items_;
  std::deque<Buffer> held_;  // A Py_buffer may point into itself, so it must never move.
  std::vector<Bytes> bytes_;
};

}  // namespace plasmid::python
