// What plasmid.datasets is made of.
#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/vector.h>

#include <filesystem>
#include <optional>
#include <utility>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "os/accounts.h"
#include "os/dataset_home.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

// Empty once it is closed.
struct PythonDataset {
  std::optional<Dataset> dataset;

  // The GIL guards `dataset`, so it is moved out before the GIL is released.
  void close() {
    std::optional<Dataset> closing = std::exchange(dataset, std::nullopt);
    const Unlocked unlocked;
    closing.reset();
  }

  const Dataset& opened() const {
    if (!dataset) raise({ErrorCode::kInvalidArgument, "the dataset is closed"});
    return *dataset;
  }

  nb::object path() const {
    const std::string path = opened().path();
    return result_of(PyUnicode_DecodeFSDefaultAndSize(path.data(), std::ssize(path)));
  }
};

// A name in a filesystem need not be valid UTF-8.
std::string from_bytes(const nb::bytes& text) { return {text.c_str(), text.size()}; }

bool has_exactly(const PythonDataset& self, const std::vector<std::filesystem::path>& paths) {
  return self.opened().has_exactly({paths.begin(), paths.end()});
}

PythonDataset open(nb::handle store, const std::filesystem::path& source, Timeout timeout,
                   bool verify) {
  Client& client = client_of(store);
  return {unwrap(blocking(
      timeout, [&](const Wait& wait) { return client.open_dataset(source, wait, verify); }))};
}

std::string put(nb::handle store, const std::filesystem::path& path, std::int64_t copies,
                const nb::bytes& label, Timeout timeout) {
  Client& client = client_of(store);
  DatasetOptions options{
      .copies = std::in_range<std::uint32_t>(copies) ? static_cast<std::uint32_t>(copies) : 0,
      .label = from_bytes(label)};
  Result<std::string> name = blocking(timeout, [&](const Wait& wait) {
    options.wait = wait;
    return client.put_dataset(path, options);
  });
  if (name) free_dataset_if_interrupted(client, *name);
  return unwrap(std::move(name));
}

void free(nb::handle store, std::string_view name, Timeout timeout) {
  Client& client = client_of(store);
  unwrap(blocking(timeout, [&](const Wait& wait) { return client.free_dataset(name, wait); }));
}

nb::list list(nb::handle store, Timeout timeout) {
  Client& client = client_of(store);
  const Countdown countdown(timeout);
  nb::list rows;
  const auto ask = [&](const Wait& wait) { return client.datasets(wait); };
  for (const DatasetInfo& info : unwrap(blocking(timeout, ask))) {
    rows.append(nb::make_tuple(info.name, nb::bytes(info.label.data(), info.label.size()),
                               info.bytes, info.user, info.wanted_copies,
                               names_of(client, info.primaries, countdown),
                               names_of(client, info.cached, countdown),
                               std::chrono::duration<double>(info.idle).count()));
  }
  return rows;
}

}  // namespace

void bind_datasets(nb::module_& module) {
  nb::class_<PythonDataset>(module, "Dataset",
                            "A dataset's files on this node, from plasmid.datasets.open.\n\n"
                            "They last until this is closed or collected, even if the node dies.")
      .def_prop_ro(
          "path",
          [](const PythonDataset& self) {
            return call_python(import_from("pathlib", "Path"), self.path());
          },
          "The read-only file or directory.")
      .def_prop_ro("_copy", [](nb::handle self) { return nb::object(self.attr("path")); })
      .def_prop_ro("_entries", [](const PythonDataset& self) { return self.opened().entries(); })
      .def("_has_exactly", &has_exactly, "paths"_a)
      .def("close", &PythonDataset::close, "Lets the node evict the files.")
      .def("__fspath__", &PythonDataset::path)
      .def("__enter__", [](nb::object self) { return self; })
      .def("__exit__", [](nb::handle self, const nb::args&) { self.attr("close")(); })
      .attr("__module__") = "plasmid";

  const auto timeout = "timeout"_a = nb::none();
  module.def("open_dataset", &open, "store"_a, "source"_a, timeout, "verify"_a = true);
  module.def("put_dataset", &put, "store"_a, "path"_a, "copies"_a, "label"_a, timeout);
  module.def("free_dataset", &free, "store"_a, "name"_a, timeout);
  module.def("list_datasets", &list, "store"_a, timeout);
  module.def(
      "is_dataset_name",
      [](const std::filesystem::path& text) { return is_dataset_name(text.native()); }, "text"_a);
  module.def("inode_if_own", &os::inode_if_own, "path"_a);
  module.def("stands_for_many_users", &os::stands_for_many_users, "user"_a);
  module.def("sweep_datasets", [] { os::sweep_datasets(); }, nb::call_guard<Unlocked>());
}

}  // namespace plasmid::python
