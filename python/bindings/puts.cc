#include "bindings/puts.h"

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"

namespace plasmid::python {

std::string to_key(nb::handle key, const char* what) {
  if (PyUnicode_Check(key.ptr()) == 0) {
    PyErr_Format(PyExc_TypeError, "a %s is a str, not %s", what, Py_TYPE(key.ptr())->tp_name);
    throw nb::python_error();
  }
  Py_ssize_t size = 0;
  const char* text = PyUnicode_AsUTF8AndSize(key.ptr(), &size);
  if (text != nullptr) return {text, static_cast<std::size_t>(size)};
  PyErr_Clear();
  raise({ErrorCode::kInvalidArgument,
         fmt::format("a {} must be UTF-8 text, with no lone surrogate", what)});
}

PutKeywords::PutKeywords(std::int64_t copies, bool detached, nb::handle job, nb::handle key)
    : copies_(to_copies(copies)), detached_(detached) {
  if (!job.is_none()) job_ = to_job(job);
  if (!key.is_none()) keys_.push_back(to_key(key));
}

PutKeywords::PutKeywords(std::int64_t copies, bool detached, nb::handle job, nb::handle keys,
                         std::size_t objects)
    : PutKeywords(copies, detached, job, nb::none()) {
  if (keys.is_none()) return;
  if (PyUnicode_Check(keys.ptr()) != 0) throw nb::type_error("keys is a list of str, not one str");
  for (const nb::handle key : keys) keys_.push_back(to_key(key));
  if (keys_.size() != objects) {
    raise(
        {ErrorCode::kInvalidArgument,
         fmt::format("each buffer takes one key, and there are {} for {}", keys_.size(), objects)});
  }
}

Ref hand_over(Client& client, Result<Ref> made, Lifetime lifetime) {
  if (lifetime != Lifetime::kKeyed) free_if_interrupted(client, {&made, 1});
  if (lifetime == Lifetime::kScoped) add_to_scope(client, {&made, 1});
  return unwrap(std::move(made));
}

nb::list hand_over(Client& client, std::vector<Result<Ref>> made, Lifetime lifetime) {
  if (lifetime != Lifetime::kKeyed) free_if_interrupted(client, made);
  if (lifetime == Lifetime::kScoped) add_to_scope(client, made);
  try {
    return unwrap_all(made, [](const Ref& ref) { return nb::cast(ref, nb::rv_policy::copy); });
  } catch (const nb::python_error& error) {
    if (lifetime != Lifetime::kKeyed && !nb::hasattr(error.value(), "_failures"))
      free_unseen(client, made);
    throw;
  }
}

}  // namespace plasmid::python
