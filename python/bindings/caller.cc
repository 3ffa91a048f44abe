#include "bindings/caller.h"

#include <optional>
#include <span>

#include "bindings/interpreter.h"

namespace plasmid::python {
namespace {

// The code by which contextlib's two decorators enter a block. Any other `__enter__` that runs a
// generator may just be reading from it.
nb::handle sync_entry;
nb::handle async_entry;

nb::handle entry_of(const char* decorator, const char* method) {
  const nb::object make = import_from("contextlib", decorator)(import_from("builtins", "object"));
  return nb::getattr(make().attr(method), "__code__").release();
}

template <class T>
nb::object steal(T* object) {
  return nb::steal(reinterpret_cast<PyObject*>(object));
}

// The lookup is spared in a program that has not imported asyncio.
nb::object running_loop() {
  // PyImport_GetModuleDict() would abort the process in the last finalizers of an exit.
  const nb::handle modules = PySys_GetObject("modules");
  if (!modules.is_valid()) return nb::none();
  const nb::handle asyncio = PyDict_GetItemString(modules.ptr(), "asyncio");
  if (!asyncio.is_valid() || !nb::hasattr(asyncio, "current_task")) return nb::none();
  return call_python(nb::getattr(asyncio, "_get_running_loop"));
}

PyFrameObject* as_frame(nb::handle frame) { return reinterpret_cast<PyFrameObject*>(frame.ptr()); }
nb::object top_frame() { return nb::borrow(reinterpret_cast<PyObject*>(PyEval_GetFrame())); }
nb::object caller_of(nb::handle frame) { return steal(PyFrame_GetBack(as_frame(frame))); }
nb::object code_of(nb::handle frame) { return steal(PyFrame_GetCode(as_frame(frame))); }

// Or its coroutine, or else None. For a plain frame, only Python 3.14 gives None instead of null.
nb::object generator_of(nb::handle frame) {
  const nb::object generator = steal(PyFrame_GetGenerator(as_frame(frame)));
  return generator.is_valid() ? generator : nb::none();
}

nb::object coroutine_of(nb::handle task) { return call_python(nb::getattr(task, "get_coro")); }

// A generator expression has no statements, so a scope that it enters is for its consumer.
bool can_have_a_block(nb::handle resumable) {
  if (!PyGen_Check(resumable.ptr()) && !PyAsyncGen_CheckExact(resumable.ptr())) return false;
  const nb::object name = resumable.attr("__name__");
  return PyUnicode_CompareWithASCIIString(name.ptr(), "<genexpr>") != 0;
}

}  // namespace

Generator::Generator(nb::handle generator)
    : address_(generator.ptr()), weak_(weak_reference_to(generator)) {}

bool Generator::is(const Generator& other) const {
  return address_ == other.address_ && !call_python(weak_).is_none();
}

bool Generator::serves_a_block() const {
  if (!has_manager()) return false;
  const nb::object self = call_python(weak_);
  nb::object next = call_python(manager_);
  while (!next.is(self) && PyGen_Check(next.ptr())) next = next.attr("gi_yieldfrom");
  return next.is(self) && !self.is_none();
}

void Caller::prepare() {
  sync_entry = entry_of("contextmanager", "__enter__");
  async_entry = entry_of("asynccontextmanager", "__aenter__");
}

bool Caller::is_runners_task() const {
  if (task.is_none()) return false;
  const nb::object run = import_from("asyncio", "Runner").attr("run");
  const nb::object code = nb::getattr(run, "__code__", nb::none());
  for (nb::object frame = top_frame(); frame.is_valid(); frame = caller_of(frame)) {
    if (!code_of(frame).is(code)) continue;
    const nb::object arguments = frame.attr("f_locals");
    return call_python(arguments.attr("get"), nb::str("coro")).is(coroutine_of(task));
  }
  return false;
}

Caller Caller::find() {
  Caller caller;
  const nb::object loop = running_loop();
  caller.is_in_loop = !loop.is_none();
  if (caller.is_in_loop) caller.task = call_python(import_from("asyncio", "current_task"), loop);
  std::vector<Generator>& found = caller.generators;
  // An eager task runs on top of its creator's frames, so only its coroutine shows where it begins.
  nb::object root;
  if (!caller.task.is_none()) root = coroutine_of(caller.task);
  std::optional<std::size_t> in_task;
  nb::object outermost_coroutine;
  std::size_t run = 0;  // From this one on, the generators have called one another directly.
  for (nb::object frame = top_frame(); frame.is_valid(); frame = caller_of(frame)) {
    const nb::object resumable = generator_of(frame);
    if (can_have_a_block(resumable)) {
      found.emplace_back(resumable);
    } else {
      if (const nb::object code = code_of(frame); code.is(sync_entry) || code.is(async_entry)) {
        for (Generator& one : std::span(found).subspan(run)) one.note_manager(found.back());
      }
      run = found.size();
      if (PyCoro_CheckExact(resumable.ptr())) {
        outermost_coroutine = resumable;
      }
    }
    if (!resumable.is_none() && resumable.is(root)) in_task = found.size();
    caller.base = frame;
  }
  // The task of another library, such as Trio, is suspended as a generator is.
  if (caller.task.is_none() && outermost_coroutine.is_valid()) {
    found.emplace_back(outermost_coroutine);
  }
  caller.is_certain = caller.task.is_none() || in_task.has_value();
  caller.in_task = in_task.value_or(found.size());
  return caller;
}

}  // namespace plasmid::python
