#include "bindings/errors.h"

#include <nanobind/stl/vector.h>

#include <string>

#include "bindings/bindings.h"
#include "bindings/interpreter.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

// A copy of the namespace of plasmid.errors, which is never freed. Finalizers still call the store
// once an exiting interpreter has emptied its modules.
nb::handle error_types;

[[noreturn]] void raise_object(const nb::object& exception) {
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

void put_in(const Failures& failures, const nb::object& results) {
  const CollectorPause pause;
  for (const auto& [place, error] : failures.by_place) {
    results[nb::int_(place)] = to_exception(error);
  }
}

}  // namespace

nb::object to_exception(const Error& error) {
  // SystemError is taken, by the interpreter's own faults. A later release's codes end up here too.
  std::string name(name_of(error.code));
  if (name == name_of(ErrorCode::kSystem)) name = "SystemFailure";
  // A message may quote bad input, which need not be UTF-8.
  const nb::object message = nb::steal(
      PyUnicode_DecodeUTF8(error.message.data(), std::ssize(error.message), "backslashreplace"));
  if (!message.is_valid()) throw nb::python_error();
  nb::object exception = call_python(nb::object(error_types[name.c_str()]), message);
  if (error.existing) exception.attr("ref") = nb::cast(*error.existing, nb::rv_policy::copy);
  return exception;
}

void raise(const Error& error) {
  const PartialList* found = error.results.get();
  if (found == nullptr) raise_object(to_exception(error));
  if (found->producers.empty()) raise(error, nb::cast(found->refs));
  const nb::object exception = to_exception(error);
  exception.attr("producers") = nb::cast(found->producers);
  raise_object(exception);
}

void raise(const Error& error, const nb::object& found) {
  const nb::object exception = to_exception(error);
  exception.attr("_results") = found;
  if (!error.results->lost.empty()) exception.attr("lost") = nb::cast(error.results->lost);
  raise_object(exception);
}

void raise(Failures failures, const nb::list& results) {
  const Error& first = failures.by_place.front().second;
  const nb::object exception = to_exception(
      {first.code,
       fmt::format("{} ({} of {} failed)", first.message, failures.by_place.size(), results.size()),
       nullptr, first.existing});
  exception.attr("_results") = results;
  exception.attr("_failures") = nb::cast(std::move(failures));
  raise_object(exception);
}

void bind_errors(nb::module_& module) {
  error_types = result_of(PyDict_Copy(import_from("plasmid.errors", "__dict__").ptr())).release();
  nb::class_<Failures>(module, "Failures", "The errors that an Error's `results` has yet to get.")
      .def("put_in", &put_in, "results"_a);
}

void raise_if_interrupted() {
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
}

}  // namespace plasmid::python
