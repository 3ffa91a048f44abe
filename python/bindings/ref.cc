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

using RefType = PlainType<PythonRef>;

// The GIL guards these.
std::uint64_t tasks_begun = 0;
std::size_t running_tasks = 0;
nb::handle check_use;
nb::handle loading;  // A ContextVar.

// False, with Python's error set, if a task may not use it so.
bool may_use(PyObject* self, PyObject* other = nullptr) {
  return running_tasks == 0 ||
         nb::steal(PyObject_CallFunctionObjArgs(check_use.ptr(), self, other, nullptr)).is_valid();
}

const Ref& used(nb::handle self) {
  const Ref& ref = to_ref(self);
  if (!may_use(self.ptr())) throw nb::python_error();
  return ref;
}

int is_true(PyObject* self) { return may_use(self) ? 1 : -1; }

// A value may have an `id` too, and hasattr() would find that it lacks what it has.
PyObject* get_attribute(PyObject* self, PyObject* name) {
  if (running_tasks > 0 && PyUnicode_GetLength(name) > 0 && PyUnicode_ReadChar(name, 0) != '_')
    return may_use(self) ? PyObject_GenericGetAttr(self, name) : nullptr;
  PyObject* found = PyObject_GenericGetAttr(self, name);
  if (found != nullptr || running_tasks == 0) return found;
  PyErr_Clear();
  return may_use(self) ? PyObject_GenericGetAttr(self, name) : nullptr;
}

// isinstance() asks for this when the type itself does not match.
PyObject* get_class(PyObject* self, void* /*closure*/) {
  return may_use(self) ? RefType::type().inc_ref().ptr() : nullptr;
}

PyGetSetDef class_attribute[] = {{"__class__", get_class, nullptr, nullptr, nullptr}, {}};

nb::tuple fields_of(Origin origin) {
  return nb::make_tuple(std::uint64_t{origin.tasks_begun}, std::uint64_t{origin.thread});
}

bool is_ref(nb::handle object) { return RefType::find_in(object) != nullptr; }

Py_hash_t hash(PyObject* self) {
  if (!may_use(self)) return -1;
  const auto value = static_cast<Py_hash_t>(hash_value(RefType::find_in(self)->id));
  return value == -1 ? -2 : value;  // -1 means failure.
}

PyObject* compare(PyObject* self, PyObject* other, int operation) {
  if (!may_use(self, other)) return nullptr;
  if (!is_ref(other)) Py_RETURN_NOTIMPLEMENTED;
  Py_RETURN_RICHCOMPARE(to_ref(self), to_ref(other), operation);
}

nb::bytes to_bytes(nb::handle self) {
  const std::string bytes = used(self).to_bytes();
  return nb::bytes(bytes.data(), bytes.size());
}

std::string describe(nb::handle self) {
  const Ref& ref = used(self);
  return fmt::format("<plasmid.Ref {}, {} bytes, owned on {}>", ref.id.to_string(), ref.size,
                     ref.owner_node.to_string());
}

Ref from_bytes(nb::handle data) { return unwrap(Ref::from_bytes(Buffer(data).bytes())); }

bool is_loading_a_value() {
  PyObject* load = nullptr;
  return running_tasks > 0 && PyContextVar_Get(loading.ptr(), Py_None, &load) == 0 &&
         !nb::steal(load).is_none();
}

// Pickle calls this. What a task gets from another process, as through a queue, is not its own.
PyObject* construct(PyTypeObject* /*type*/, PyObject* arguments, PyObject* keywords) {
  static const nb::handle reader =
      nb::cpp_function(&from_bytes, nb::name("Ref"), "data"_a).release();
  PyObject* ref = PyObject_Call(reader.ptr(), arguments, keywords);
  if (ref != nullptr && !is_loading_a_value()) RefType::find_in(ref)->origin = {};
  return ref;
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

void bind_guard(nb::module_& module) {
  module.def(
      "origin", [] { return fields_of(Origin::now()); },
      "How many tasks have begun, and this thread's native id. Zeros if no task runs.");
  module.def(
      "begin_guard",
      [](nb::handle check, nb::handle load) {
        if (!check_use.is(check)) check_use = check.inc_ref();
        if (!loading.is(load)) loading = load.inc_ref();
        ++running_tasks;
        return ++tasks_begun;
      },
      "check"_a, "loading"_a,
      "Has each use of a ref call `check`, until end_guard(). Returns the task's number.");
  module.def("end_guard", [] { --running_tasks; }, "Ends one begin_guard().");
}

}  // namespace

Origin Origin::now() noexcept {
  if (running_tasks == 0) return {};
  return {python::tasks_begun & ((std::uint64_t{1} << 42U) - 1),
          PyThread_get_thread_native_id() & ((1U << 22U) - 1)};
}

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
                   {Py_nb_bool, reinterpret_cast<void*>(is_true)},
                   {Py_tp_getattro, reinterpret_cast<void*>(get_attribute)},
                   {Py_tp_getset, class_attribute},
                   {Py_tp_richcompare, reinterpret_cast<void*>(compare)}});
  bind_guard(module);
  module.attr("Ref") = RefType::type();
  add("from_bytes", &from_bytes, "Reads what bytes(ref) gave.");
  add(
      "parse", [](std::string_view text) { return unwrap(Ref::parse(text)); }, "text"_a,
      "Reads what str(ref) gave.");
  add_property("size", [](const Ref& ref) { return ref.size; }, "The object's size in bytes.");
  add_property(
      "id", [](const Ref& ref) { return ref.id.to_string(); },
      "Text that no other object has. Error messages name the object by it.");
  add_property(
      "home", [](const Ref& ref) { return name_of_node(ref.home); },
      "The node where the object was first placed. It asks nobody, so that node may be gone.");
  add_property(
      "_owner_node", [](const Ref& ref) { return ref.owner_node.to_string(); },
      "The name of its owner's node.");
  add_property(
      "_origin",
      [](nb::handle self) { return fields_of(static_cast<const PythonRef&>(to_ref(self)).origin); },
      "As origin() was when it was made.");
  add("__bytes__", &to_bytes, nb::is_method());
  add("__str__", [](nb::handle self) { return used(self).to_string(); }, nb::is_method());
  add("__repr__", &describe, nb::is_method());
  add(
      "__copy__",
      [](nb::object self) {
        used(self);
        return self;
      },
      nb::is_method());
  add(
      "__deepcopy__",
      [](nb::object self, nb::handle /*memo*/) {
        used(self);
        return self;
      },
      nb::is_method());
  const auto reduce = [](nb::handle self) {
    return nb::make_tuple(RefType::type(), nb::make_tuple(to_bytes(self)));
  };
  add("__reduce__", reduce, nb::is_method());
}

}  // namespace plasmid::python
