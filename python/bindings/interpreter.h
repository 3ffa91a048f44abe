// Calls into the interpreter that are safe while it exits.
//
// An exiting interpreter ends a daemon thread that asks for the GIL, by unwinding its stack. Any
// Python code may ask. The destructors on the way would touch Python objects without the GIL, so
// such a thread stays where it is instead.
#pragma once

#include <nanobind/nanobind.h>
#include <unistd.h>

#include <array>

namespace plasmid::python {

namespace nb = nanobind;

// REQUIRES: `call` is a plain call of Python's C API, and so throws nothing of its own.
template <class Call>
auto or_park(Call call) {
  try {
    return call();
  } catch (...) {
    for (;;) ::pause();
  }
}

// The same for a call that gives a new reference, or else sets an error, which this raises.
template <class Call>
nb::object result_of(Call call) {
  PyObject* result = or_park(call);
  if (result == nullptr) throw nb::python_error();
  return nb::steal(result);
}

template <class... Objects>
nb::object call_python(nb::handle function, const Objects&... arguments) {
  const std::array<PyObject*, sizeof...(Objects)> all{arguments.ptr()...};
  return result_of(
      [&] { return PyObject_Vectorcall(function.ptr(), all.data(), all.size(), nullptr); });
}

inline nb::object import_from(const char* module, const char* name) {
  return result_of([&] { return PyImport_ImportModule(module); }).attr(name);
}

inline nb::tuple to_tuple(nb::handle iterable) {
  return nb::borrow<nb::tuple>(result_of([&] { return PySequence_Tuple(iterable.ptr()); }));
}

}  // namespace plasmid::python
