// Calls into the interpreter. interpreter.cc makes them safe while it exits.
#pragma once

#include <nanobind/nanobind.h>

#include <array>

namespace plasmid::python {

namespace nb = nanobind;

// For a call of Python's C API that gives a new reference, or else sets an error, which this
// raises.
inline nb::object result_of(PyObject* result) {
  if (result == nullptr) throw nb::python_error();
  return nb::steal(result);
}

template <class... Objects>
nb::object call_python(nb::handle function, const Objects&... arguments) {
  const std::array<PyObject*, sizeof...(Objects)> all{arguments.ptr()...};
  return result_of(PyObject_Vectorcall(function.ptr(), all.data(), all.size(), nullptr));
}

inline nb::object import_from(const char* module, const char* name) {
  return result_of(PyImport_ImportModule(module)).attr(name);
}

inline nb::object weak_reference_to(nb::handle object) {
  return result_of(PyWeakref_NewRef(object.ptr(), nullptr));
}

inline nb::tuple to_tuple(nb::handle iterable) {
  return nb::borrow<nb::tuple>(result_of(PySequence_Tuple(iterable.ptr())));
}

}  // namespace plasmid::python
