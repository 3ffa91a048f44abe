#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <string_view>

#include "base/units.h"
#include "bindings/bindings.h"
#include "bindings/errors.h"
#include "os/process.h"

namespace {

long or_os_error(long result) {
  if (result >= 0) return result;
  PyErr_SetFromErrno(PyExc_OSError);
  throw nanobind::python_error();
}

// A Python that was built with old kernel headers, as conda's are, lacks these two.
void bind_pidfds(nanobind::module_& module) {
  using namespace nanobind::literals;
  module.def(
      "pidfd_open", [](pid_t pid) { return or_os_error(syscall(SYS_pidfd_open, pid, 0)); }, "pid"_a,
      "As os.pidfd_open, which some builds of Python lack.");
  module.def(
      "pidfd_send_signal",
      [](int pidfd, int number) {
        or_os_error(syscall(SYS_pidfd_send_signal, pidfd, number, nullptr, 0));
      },
      "pidfd"_a, "number"_a, "As signal.pidfd_send_signal, which some builds of Python lack.");
}

}  // namespace

NB_MODULE(_native, module) {
  using namespace plasmid;
  using namespace plasmid::python;

  // Views and refs that a program still holds at its exit are not leaks.
  nb::set_leak_warnings(false);

  module.attr("__version__") = PLASMID_VERSION;
  module.def("format_size", &format_size, "A size as the native program prints it.");
  module.def(
      "parse_size", [](std::string_view text) { return unwrap(parse_size(text)); },
      "Bytes, from a size as the node's options take it.");
  module.def(
      "parse_duration",
      [](std::string_view text) {
        return std::chrono::duration<double>(unwrap(parse_duration(text))).count();
      },
      "Seconds, from a duration as the node's options take it.");
  module.def("this_process", &os::this_process, "A number that differs in each forked child.");
  module.def(
      "free_memory", [] { return os::free_memory().value_or(UINT64_MAX); },
      "The bytes that the machine and the cgroups of this process have left.");
  bind_pidfds(module);
  bind_errors(module);
  bind_endings(module);
  bind_ref(module);
  bind_memory(module);
  bind_scope(module);
  bind_stream(module);
  bind_event_loop(module);
  bind_store(module);
  bind_datasets(module);
  bind_jobs(module);
  bind_shuffles(module);
}
