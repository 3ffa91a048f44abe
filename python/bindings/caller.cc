#include "bindings/caller.h"

#include <opcode.h>

#include "bindings/interpreter.h"

namespace plasmid::python {
namespace {

constexpr int kGenerator = CO_GENERATOR | CO_ASYNC_GENERATOR;
constexpr int kAwaitable = CO_COROUTINE | CO_ITERABLE_COROUTINE | CO_ASYNC_GENERATOR;

PyFrameObject* as_frame(nb::handle frame) { return reinterpret_cast<PyFrameObject*>(frame.ptr()); }

nb::object top_frame() { return nb::borrow(reinterpret_cast<PyObject*>(PyEval_GetFrame())); }

nb::object caller_of(nb::handle frame) {
  return nb::steal(reinterpret_cast<PyObject*>(PyFrame_GetBack(as_frame(frame))));
}

// Not valid once it has ended.
nb::object generator_of(nb::handle frame) {
  return nb::steal(PyFrame_GetGenerator(as_frame(frame)));
}

// The frame keeps its code alive.
const PyCodeObject& code_of(nb::handle frame) {
  PyCodeObject* code = PyFrame_GetCode(as_frame(frame));
  Py_DECREF(code);
  return *code;
}

// Only contextlib's are sure to run a generator for the block's sake. Any other `__enter__` may
// just be reading from one.
bool enters_a_block(const PyCodeObject& code) {
  const auto is = [&](const char* name) {
    return PyUnicode_CompareWithASCIIString(code.co_qualname, name) == 0;
  };
  return is("_GeneratorContextManager.__enter__") || is("_AsyncGeneratorContextManager.__aenter__");
}

// Whether a generator's frame is in a `yield from`. Its `gi_yieldfrom` is None while it runs.
bool delegates(nb::handle frame) {
  auto* code = PyFrame_GetCode(as_frame(frame));
  const nb::object owner = nb::steal(reinterpret_cast<PyObject*>(code));
  if ((code->co_flags & CO_GENERATOR) == 0) return false;
  const nb::object bytes = nb::steal(PyCode_GetCode(code));
  if (!bytes.is_valid()) throw nb::python_error();
  const int at = PyFrame_GetLasti(as_frame(frame));
  return at >= 0 && static_cast<unsigned char>(PyBytes_AS_STRING(bytes.ptr())[at]) == SEND;
}

}  // namespace

// The lookup is spared in a program that has not imported asyncio.
nb::object current_task() {
  // PyImport_GetModuleDict() would abort the process in the last finalizers of an exit.
  const nb::handle modules = PySys_GetObject("modules");
  if (!modules.is_valid()) return nb::none();
  const nb::handle asyncio = PyDict_GetItemString(modules.ptr(), "asyncio");
  if (!asyncio.is_valid() || !nb::hasattr(asyncio, "current_task")) return nb::none();
  const nb::object loop = call_python(nb::getattr(asyncio, "_get_running_loop"));
  return loop.is_none() ? loop : call_python(nb::getattr(asyncio, "current_task"), loop);
}

nb::object current_context() {
  PyObject* context = PyThreadState_Get()->context;
  return context != nullptr ? nb::borrow(context) : nb::none();
}

std::vector<nb::object> running_generators(std::vector<Delegation>* assumed) {
  std::vector<nb::object> generators;
  std::size_t certain = 0;  // The others delegate to one another, and their caller is yet to come.
  bool is_in_task = false;
  for (nb::object frame = top_frame(); frame.is_valid(); frame = caller_of(frame)) {
    const PyCodeObject& code = code_of(frame);
    if ((code.co_flags & kGenerator) != 0) {
      if (certain < generators.size() && !delegates(frame)) certain = generators.size();
      generators.push_back(frame);
    } else {
      if (enters_a_block(code)) {
        for (std::size_t i = 0; assumed != nullptr && certain == 0 && i + 1 < generators.size();
             ++i) {
          const nb::object manager = generator_of(generators.back());
          assumed->push_back({result_of(PyWeakref_NewRef(manager.ptr(), nullptr)), generators[i]});
        }
        generators.resize(certain);
      }
      certain = generators.size();
    }
    if (is_in_task && (code.co_flags & (kAwaitable | kGenerator)) == 0) break;
    is_in_task = is_in_task || (code.co_flags & kAwaitable) != 0;
  }
  return generators;
}

Stack whole_stack() {
  Stack stack{nb::none(), nb::none()};
  for (nb::object frame = top_frame(); frame.is_valid(); frame = caller_of(frame)) {
    stack.base = frame;
    if (PyUnicode_CompareWithASCIIString(code_of(frame).co_qualname, "Runner.run") != 0) continue;
    const nb::object module = nb::steal(PyFrame_GetGlobals(as_frame(frame)));
    const nb::handle name = PyDict_GetItemString(module.ptr(), "__name__");
    if (!name.is_valid() || !name.equal(nb::str("asyncio.runners"))) continue;
    const nb::object locals = result_of(PyFrame_GetLocals(as_frame(frame)));
    stack.main_task = call_python(locals.attr("get"), nb::str("task"));
  }
  return stack;
}

bool Delegation::is_void() const {
  if (!is_suspended(delegate)) return false;
  const nb::object wanted = generator_of(delegate);
  nb::object next = nb::borrow(PyWeakref_GetObject(manager.ptr()));
  while (next.is_valid() && PyGen_Check(next.ptr()) && !next.is(wanted)) {
    next = next.attr("gi_yieldfrom");
  }
  return !next.is(wanted);
}

bool is_suspended(nb::handle frame) {
  if (!generator_of(frame).is_valid()) return false;
  for (nb::object caller = top_frame(); caller.is_valid(); caller = caller_of(caller)) {
    if (caller.is(frame)) return false;
  }
  return true;
}

}  // namespace plasmid::python
