#include "bindings/errors.h"

#include <string>

#include "bindings/interpreter.h"

namespace plasmid::python {

nb::object to_exception(const Error& error) {
  // SystemError is taken, by the interpreter's own faults.
  const std::string name(error.code == ErrorCode::kSystem ? "SystemFailure" : name_of(error.code));
  // A message may quote bad input, which need not be UTF-8.
  const nb::object message = nb::steal(
      PyUnicode_DecodeUTF8(error.message.data(), std::ssize(error.message), "backslashreplace"));
  if (!message.is_valid()) throw nb::python_error();
  // A failed gather makes one for each of its objects, and an import takes longer than that.
  const nb::handle errors = PyDict_GetItemString(PyImport_GetModuleDict(), "plasmid.errors");
  return call_python(errors.is_valid() ? nb::getattr(errors, name.c_str())
                                       : import_from("plasmid.errors", name.c_str()),
                     message);
}

void raise(const Error& error, nb::handle results) {
  const nb::object exception = to_exception(error);
  exception.attr("results") = results;
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

void raise_if_interrupted() {
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
}

}  // namespace plasmid::python
