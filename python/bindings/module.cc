#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>

#include <chrono>
#include <string_view>

#include "base/units.h"
#include "bindings/bindings.h"
#include "bindings/errors.h"
#include "os/process.h"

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
  bind_errors(module);
  bind_ref(module);
  bind_memory(module);
  bind_scope(module);
  bind_stream(module);
  bind_event_loop(module);
  bind_store(module);
  bind_datasets(module);
}
