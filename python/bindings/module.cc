#include <nanobind/stl/string.h>

#include "base/units.h"
#include "bindings/bindings.h"

NB_MODULE(_native, module) {
  using namespace plasmid;
  using namespace plasmid::python;

  // Views and refs that a program still holds at its exit are not leaks.
  nb::set_leak_warnings(false);

  module.attr("__version__") = PLASMID_VERSION;
  module.def("format_size", &format_size, "A size as the native program prints it.");
  bind_ref(module);
  bind_memory(module);
  bind_scope(module);
  bind_stream(module);
  bind_event_loop(module);
  bind_store(module);
  bind_datasets(module);
}
