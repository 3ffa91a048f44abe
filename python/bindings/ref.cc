// plasmid.Ref. A job handles millions, so hashing and comparing are type slots, which skip the
// dispatch of a method call.
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "bindings/bindings.h"
#include "bindings/buffers.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

using RefType = PlainType<Ref>;

bool is_ref(nb::handle object) { return RefType::find_in(object) != nullptr; }

Py_hash_t hash(PyObject* self) {
  const auto value = static_cast<Py_hash_t>(hash_value(RefType::find_in(self)->id));
  return value == -1 ? -2 : value;  // -1 means failure.
}

PyObject* compare(PyObject* self, PyObject* other, int operation) {
  if (!is_ref(self) || !is_ref(other)) Py_RETURN_NOTIMPLEMENTED;
  Py_RETURN_RICHCOMPARE(*RefType::find_in(self), *RefType::find_in(other), operation);
}

nb::bytes to_bytes(const Ref& ref) {
  const std::string bytes = ref.to_bytes();
  return nb::bytes(bytes.data(), bytes.size());
}

std::string describe(const Ref& ref) {
  return fmt::format("<plasmid.Ref {}, {} bytes, owned on {}>", ref.id.to_string(), ref.size,
                     ref.owner_node.to_string());
}

Ref from_bytes(nb::handle data) { return unwrap(Ref::from_bytes(Buffer(data).bytes())); }

PyObject* construct(PyTypeObject* /*type*/, PyObject* arguments, PyObject* keywords) {
  static const nb::handle reader =
      nb::cpp_function(&from_bytes, nb::name("Ref"), "data"_a).release();
  return PyObject_Call(reader.ptr(), arguments, keywords);
}

template <class Function, class... Extra>
nb::object bind(const char* name, Function function, const Extra&... extra) {
  return nb::cpp_function(function, nb::scope(RefType::type()), nb::name(name), extra...);
}

template <class Function, class... Extra>
void add(const char* name, Function function, const Extra&... extra) {
  nb::setattr(RefType::type(), name, bind(name, function, extra...));
}

template <class Function>
void add_property(const char* name, Function get, const char* doc) {
  const nb::handle property(reinterpret_cast<PyObject*>(&PyProperty_Type));
  nb::setattr(RefType::type(), name, property(bind(name, get, nb::is_method()), "doc"_a = doc));
}

}  // namespace

const Ref& to_ref(nb::handle object) {
  if (!is_ref(object)) {
    const bool is_text = PyUnicode_Check(object.ptr()) || PyObject_CheckBuffer(object.ptr()) != 0;
    const bool is_many = !is_text && nb::hasattr(object, "__iter__");
    PyErr_Format(PyExc_TypeError, "expected a plasmid.Ref, not %s (%s)",
                 Py_TYPE(object.ptr())->tp_name,
                 is_many ? "get_many and get_values take a flat list of refs"
                         : "Ref.parse reads text, and Ref.from_bytes bytes");
    throw nb::python_error();
  }
  return *RefType::find_in(object);
}

std::vector<Ref> to_refs(nb::handle iterable) {
  if (is_ref(iterable)) {
    throw nb::type_error("expected a list of refs, not a plasmid.Ref (get and get_value take one)");
  }
  const nb::tuple items = to_tuple(iterable);
  std::vector<Ref> refs;
  refs.reserve(items.size());
  for (const nb::handle item : items) refs.push_back(to_ref(item));
  return refs;
}

std::vector<Ref> one_or_many_refs(nb::handle object) {
  return is_ref(object) ? std::vector{to_ref(object)} : to_refs(object);
}

void bind_ref(nb::module_& module) {
  RefType::define("plasmid.Ref",
                  "Names an object, with all that a reader needs to fetch and check it.\n\n"
                  "A small immutable value: hash it, compare it, pickle it, or send it as\n"
                  "bytes(ref) or str(ref). Holding one keeps nothing alive. Ref(data) is\n"
                  "Ref.from_bytes(data).",
                  {{Py_tp_new, reinterpret_cast<void*>(construct)},
                   {Py_tp_hash, reinterpret_cast<void*>(hash)},
                   {Py_tp_richcompare, reinterpret_cast<void*>(compare)}});
  module.attr("Ref") = RefType::type();
  add("from_bytes", &from_bytes, "Reads what bytes(ref) gave.");
  add(
      "parse", [](std::string_view text) { return unwrap(Ref::parse(text)); }, "text"_a,
      "Reads what str(ref) gave.");
  add_property("size", [](const Ref& ref) { return ref.size; }, "The object's size in bytes.");
  add_property(
      "home", [](const Ref& ref) { return name_of_node(ref.home); },
      "The node where the object was first placed. It asks nobody, so that node may be gone.");
  add_property(
      "_owner_node", [](const Ref& ref) { return ref.owner_node.to_string(); },
      "The name of its owner's node.");
  add("__bytes__", &to_bytes, nb::is_method());
  add("__str__", [](const Ref& ref) { return ref.to_string(); }, nb::is_method());
  add("__repr__", &describe, nb::is_method());
  const auto reduce = [](const Ref& ref) {
    return nb::make_tuple(RefType::type(), nb::make_tuple(to_bytes(ref)));
  };
  add("__reduce__", reduce, nb::is_method());
}

}  // namespace plasmid::python
