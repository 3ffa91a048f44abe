// What Python cannot see or do at the end of an object, or of the process.
#include <nanobind/stl/string.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>

#include "bindings/bindings.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

// Python hides an exception in flight from __del__, but not from a capsule's destructor.
void call_on_release(void* pointer) noexcept {
  const nb::object callback = nb::steal(static_cast<PyObject*>(pointer));
  PyObject* const is_failing = PyErr_Occurred() != nullptr ? Py_True : Py_False;
  const nb::error_scope in_flight;
  if (!nb::steal(PyObject_CallOneArg(callback.ptr(), is_failing)).is_valid())
    PyErr_WriteUnraisable(callback.ptr());
}

// The work that this process has begun and not finished, which turns an exit with 0 into one with
// 1. Python's own atexit cannot change the status, and runs before the last finalizers.
class Unfinished {
 public:
  // Never destroyed. The caller has the GIL.
  static Unfinished& of_this_process() {
    static Unfinished* latest = nullptr;
    if (latest == nullptr || latest->process_ != getpid()) {
      latest = new Unfinished;
      on_exit([](int status, void* it) { static_cast<Unfinished*>(it)->report(status); }, latest);
    }
    return *latest;
  }

  void set(std::uint64_t work, const std::string& complaint) {
    const std::scoped_lock lock(mutex_);
    complaints_.erase(work);
    if (!complaint.empty()) complaints_.emplace(work, complaint);
  }

 private:
  void report(int status) {
    if (process_ != getpid()) return;
    const std::scoped_lock lock(mutex_);
    for (const auto& [work, complaint] : complaints_)
      std::fputs((complaint + "\n").c_str(), stderr);
    if (status != 0 || complaints_.empty()) return;
    std::fflush(nullptr);
    _exit(1);
  }

  const pid_t process_ = getpid();
  std::mutex mutex_;
  std::map<std::uint64_t, std::string> complaints_;
};

}  // namespace

void bind_endings(nb::module_& module) {
  module.def(
      "on_release",
      [](nb::object callback) { return nb::capsule(callback.release().ptr(), &call_on_release); },
      "callback"_a, "When the result is released, calls callback(is an exception in flight).");
  module.def(
      "fail_at_exit",
      [](std::uint64_t work, const std::string& complaint) {
        Unfinished::of_this_process().set(work, complaint);
      },
      "work"_a, "complaint"_a, "An empty complaint takes back that of the same number.");
}

}  // namespace plasmid::python
