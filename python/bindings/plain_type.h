// A Python type that holds a T and nothing else, for what a job makes millions of. nanobind enters
// each of its own instances in one table, which costs more than the rest of making one, and stops
// the program whenever it grows.
#pragma once

#include <nanobind/nanobind.h>

#include <memory>
#include <utility>
#include <vector>

namespace plasmid::python {

namespace nb = nanobind;

template <class T>
class PlainType {
 public:
  // `name` has its module's before it. Python can make one only if the slots have a Py_tp_new.
  static void define(const char* name, const char* doc, std::vector<PyType_Slot> slots) {
    const bool has_new = slots.front().slot == Py_tp_new;
    slots.insert(slots.end(), {{Py_tp_doc, const_cast<char*>(doc)},
                               {Py_tp_dealloc, reinterpret_cast<void*>(destroy)},
                               {0, nullptr}});
    PyType_Spec spec{name, sizeof(Instance), 0,
                     has_new ? 0 : static_cast<unsigned>(Py_TPFLAGS_DISALLOW_INSTANTIATION),
                     slots.data()};
    the_type = reinterpret_cast<PyTypeObject*>(PyType_FromSpec(&spec));
    if (the_type == nullptr) throw nb::python_error();
  }

  static nb::handle type() { return reinterpret_cast<PyObject*>(the_type); }

  // Null, with Python's error set, if memory has run out.
  static PyObject* make(T value) noexcept {
    Instance* instance = PyObject_New(Instance, the_type);
    if (instance != nullptr) std::construct_at(&instance->value, std::move(value));
    return reinterpret_cast<PyObject*>(instance);
  }

  // Null for an object of any other type.
  static T* find_in(nb::handle object) {
    return object.type().is(type()) ? &reinterpret_cast<Instance*>(object.ptr())->value : nullptr;
  }

 private:
  struct Instance {
    PyObject head;
    T value;
  };

  static void destroy(PyObject* self) {
    std::destroy_at(find_in(self));
    PyObject_Free(self);
    type().dec_ref();
  }

  static inline PyTypeObject* the_type = nullptr;
};

}  // namespace plasmid::python
