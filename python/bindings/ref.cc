// plasmid.Ref. A job handles millions, so hashing and comparing are type slots, which skip the
// dispatch of a method call.
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>

#include <algorithm>
#include <array>
#include <new>
#include <string>
#include <string_view>

#include "bindings/bindings.h"
#include "bindings/buffers.h"
#include "bindings/errors.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

constexpr std::array<std::string_view, 3> kKindNames{"bytes", "file", "bundle"};

bool is_ref(nb::handle object) {
  static const nb::handle type = nb::type<Ref>();
  return object.type().is(type) && nb::inst_ready(object);
}

Py_hash_t hash(PyObject* self) {
  const auto value = static_cast<Py_hash_t>(hash_value(nb::inst_ptr<Ref>(self)->id));
  return value == -1 ? -2 : value;  // -1 means failure.
}

PyObject* compare(PyObject* self, PyObject* other, int operation) {
  if (!is_ref(self) || !is_ref(other)) Py_RETURN_NOTIMPLEMENTED;
  Py_RETURN_RICHCOMPARE(*nb::inst_ptr<Ref>(self), *nb::inst_ptr<Ref>(other), operation);
}

const PyType_Slot kSlots[] = {{Py_tp_hash, reinterpret_cast<void*>(hash)},
                              {Py_tp_richcompare, reinterpret_cast<void*>(compare)},
                              {0, nullptr}};

nb::bytes to_bytes(const Ref& ref) {
  const std::string bytes = ref.to_bytes();
  return nb::bytes(bytes.data(), bytes.size());
}

Ref from_bytes(nb::handle data) { return unwrap(Ref::from_bytes(Buffer(data).bytes())); }

}  // namespace

const Ref& to_ref(nb::handle object) {
  if (!is_ref(object)) {
    PyErr_Format(PyExc_TypeError,
                 "expected a plasmid.Ref, not %s (Ref.parse reads text, and Ref.from_bytes bytes)",
                 Py_TYPE(object.ptr())->tp_name);
    throw nb::python_error();
  }
  return *nb::inst_ptr<Ref>(object);
}

Ref::Kind to_kind(std::string_view name) {
  const auto* found = std::ranges::find(kKindNames, name);
  if (found != kKindNames.end()) return static_cast<Ref::Kind>(found - kKindNames.begin());
  raise({ErrorCode::kInvalidArgument,
         fmt::format("kind is 'bytes', 'file' or 'bundle', not '{}'", name)});
}

std::vector<Ref> to_refs(nb::handle iterable) {
  std::vector<Ref> refs;
  refs.reserve(nb::len_hint(iterable));
  for (const nb::handle item : iterable) refs.push_back(to_ref(item));
  return refs;
}

std::vector<Ref> one_or_many_refs(nb::handle object) {
  return is_ref(object) ? std::vector{to_ref(object)} : to_refs(object);
}

void bind_ref(nb::module_& module) {
  nb::class_<Ref>(module, "Ref", nb::type_slots(kSlots), nb::is_final(),
                  "Names an object, with all that a reader needs to fetch and check it.\n\n"
                  "A small immutable value: hash it, compare it, pickle it, or send it as\n"
                  "bytes(ref) or str(ref). Holding one keeps nothing alive.")
      .def(
          "__init__", [](Ref* self, nb::handle data) { new (self) Ref(from_bytes(data)); },
          "data"_a, "The same as Ref.from_bytes.")
      .def_static("from_bytes", &from_bytes, "Reads what bytes(ref) gave.")
      .def_static(
          "parse", [](std::string_view text) { return unwrap(Ref::parse(text)); }, "text"_a,
          "Reads what str(ref) gave.")
      .def_ro("size", &Ref::size, "The object's size in bytes.")
      .def_prop_ro(
          "kind", [](const Ref& ref) { return kKindNames.at(static_cast<std::size_t>(ref.kind)); },
          "'bytes'; 'file' if it can be opened by path; 'bundle' if it lists files.")
      .def("__bytes__", &to_bytes)
      .def("__str__", &Ref::to_string)
      .def("__reduce__",
           [](nb::handle self) {
             return nb::make_tuple(self.type(), nb::make_tuple(to_bytes(to_ref(self))));
           })
      .def("__repr__",
           [](const Ref& ref) {
             return fmt::format("<plasmid.Ref {}, {} bytes, owned on {}>", ref.id.to_string(),
                                ref.size, ref.owner_node.to_string());
           })
      .attr("__module__") = "plasmid";
}

}  // namespace plasmid::python
