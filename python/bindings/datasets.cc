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
#include "bindings/buffers.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "datasets/client/buckets.h"
#include "datasets/client/dataset_state.h"
#include "os/accounts.h"
#include "os/dataset_home.h"
#include "os/temporary_directory.h"
#include "plasmid/snapshot.h"
#include "wire/dataset_names.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

// A call keeps its own reference while it runs without the GIL, so any thread may close.
template <class T>
struct Closable {
  std::shared_ptr<T> value;

  void close() {
    std::shared_ptr<T> closing = std::exchange(value, nullptr);
    const Unlocked unlocked;
    closing.reset();
  }

  std::shared_ptr<T> opened() const {
    if (!value) raise({ErrorCode::kInvalidArgument, "the dataset is closed"});
    return value;
  }

  template <class Call>
  auto call(Call call) const {
    const std::shared_ptr<T> held = opened();
    return unwrap(blocking(std::nullopt, [&](const Wait& wait) { return call(*held, wait); }));
  }
};

using PythonDataset = Closable<Dataset>;
using PythonSnapshot = Closable<Snapshot>;

nb::object decoded(const std::string& path) {
  return result_of(PyUnicode_DecodeFSDefaultAndSize(path.data(), std::ssize(path)));
}

nb::list all_decoded(const std::vector<std::string>& paths) {
  nb::list list;
  for (const std::string& path : paths) list.append(decoded(path));
  return list;
}

[[noreturn]] void raise_errno(int number, const std::filesystem::path& path) {
  errno = number;
  PyErr_SetFromErrnoWithFilename(PyExc_OSError, path.c_str());
  throw nb::python_error();
}

void close_dataset(PythonDataset& self) {
  if (self.value) self.value->state().leaves_copy = false;
  self.close();
}

// A name does not keep the Dataset from being collected, so only a close may remove its files.
nb::object path_of(const PythonDataset& self) {
  self.opened()->state().leaves_copy = true;
  return decoded(
      self.call([](Dataset& dataset, const Wait& wait) { return dataset.make_path(wait); }));
}

// With an opener, Python's open() closes the descriptor whatever fails. The file's `name` is then
// made that descriptor: a library that opened the name again would find a namesake.
nb::object open_file(const PythonDataset& self, const std::filesystem::path& name,
                     std::string_view mode, const nb::kwargs& options) {
  if (mode != "rb" && mode != "r" && mode != "rt") {
    raise({ErrorCode::kInvalidArgument, "a dataset's files can only be read"});
  }
  int file = -1;
  const auto opener = [&](nb::handle /*name*/, int /*flags*/) {
    file = self.call([&](Dataset& dataset, const Wait& /*wait*/) {
      const int opened = dataset.open(name);
      return Result<int>(opened < 0 ? -errno : opened);
    });
    if (file == -EINVAL) {
      raise({ErrorCode::kInvalidArgument,
             "a file's name must be relative to its dataset, and stay inside it"});
    }
    if (file < 0) raise_errno(-file, name);
    return file;
  };
  nb::object opened = import_from("io", "open")(decoded(name), mode,
                                                "opener"_a = nb::cpp_function(opener), **options);
  const nb::object buffer = nb::getattr(opened, "buffer", opened);
  nb::getattr(buffer, "raw", buffer).attr("name") = file;
  return opened;
}

PythonSnapshot take_snapshot(nb::handle store, const std::filesystem::path& source, Timeout timeout,
                             const std::filesystem::path& temporary_directory) {
  Client& client = client_of(store);
  return {std::make_shared<Snapshot>(unwrap(blocking(timeout, [&](const Wait& wait) {
    return Snapshot::take(client, source, {wait, temporary_directory});
  })))};
}

// A name in a filesystem need not be valid UTF-8.
std::string from_bytes(const nb::bytes& text) { return {text.c_str(), text.size()}; }

PythonDataset open(nb::handle store, const std::filesystem::path& source, Timeout timeout,
                   bool verify) {
  Client& client = client_of(store);
  return {std::make_shared<Dataset>(unwrap(blocking(
      timeout, [&](const Wait& wait) { return client.open_dataset(source, wait, verify); })))};
}

std::vector<std::string> put(nb::handle store, const std::vector<std::filesystem::path>& paths,
                             std::optional<std::int64_t> copies, const nb::bytes& label,
                             Timeout timeout, const std::vector<std::filesystem::path>& labels) {
  Client& client = client_of(store);
  DatasetOptions options{.copies = std::nullopt, .label = from_bytes(label)};
  options.labels.assign(labels.begin(), labels.end());
  if (copies)
    options.copies =
        static_cast<std::uint32_t>(std::in_range<std::uint32_t>(*copies) ? *copies : 0);
  const std::vector<std::string> texts(paths.begin(), paths.end());
  auto names = blocking(timeout, [&](const Wait& wait) {
    options.wait = wait;
    return client.put_datasets(texts, options);
  });
  if (names) free_datasets_if_interrupted(client, *names);
  return unwrap(std::move(names));
}

void upload(nb::handle buffer, const std::filesystem::path& url) {
  const Buffer held(buffer);
  unwrap(blocking(std::nullopt, [&](const Wait& wait) {
    Deadline deadline(wait);
    return upload_bytes(std::array{held.bytes()}, url, deadline);
  }));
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
  const auto listed = blocking(timeout, ask);
  raise_if_interrupted();
  if (!listed && !listed.error().results) raise(listed.error());
  for (const DatasetInfo& info : listed ? *listed : listed.error().results->datasets) {
    rows.append(nb::make_tuple(info.name, nb::bytes(info.label.data(), info.label.size()),
                               info.bytes, info.user, info.wanted_copies,
                               names_of(client, info.primaries, countdown),
                               names_of(client, info.cached, countdown),
                               std::chrono::duration<double>(info.idle).count()));
  }
  if (!listed) raise(listed.error(), rows);
  return rows;
}

void bind_dataset(nb::module_& module) {
  nb::class_<PythonDataset>(module, "Dataset",
                            "A dataset's files on this node, from plasmid.datasets.open.\n\n"
                            "They last until this is closed or collected, even if the node dies.")
      .def_prop_ro(
          "path",
          [](const PythonDataset& self) {
            return call_python(import_from("pathlib", "Path"), path_of(self));
          },
          "A name that works in any program, but does not lead to the node's memory.\n\n"
          "It is the master copy's own. A put is first copied to $TMPDIR, or else to /var/tmp,\n"
          "until close() or else the process's exit. To read from memory, use open() or\n"
          "datasets.snapshot().")
      .def("open", &open_file, "name"_a = "", "mode"_a = "rb", "options"_a,
           "Opens one of files() in the node's memory, as the built-in open() would for reading.")
      .def(
          "files",
          [](const PythonDataset& self) {
            return all_decoded(self.call([](Dataset& it, const Wait&) { return it.files(); }));
          },
          "The sorted names of the files, from the dataset's top. A lone file's is empty.")
      .def(
          "_copy_to",
          [](const PythonDataset& self, const std::filesystem::path& path) {
            self.call([&](Dataset& it, const Wait& wait) { return it.copy_to(path, wait); });
          },
          "path"_a)
      .def_prop_ro("_copy",
                   [](const PythonDataset& self) -> std::optional<std::filesystem::path> {
                     const std::filesystem::path& root = self.opened()->state().root;
                     return root.empty() ? std::nullopt : std::optional(root);
                   })
      .def("_only_read",
           [](const PythonDataset& self) { self.opened()->state().is_only_read = true; })
      .def("close", &close_dataset, "Lets the node evict the files.")
      .def("__fspath__", &path_of)
      .def("__enter__", [](nb::object self) { return self; })
      .def("__exit__", [](nb::handle self, const nb::args&) { self.attr("close")(); })
      .attr("__module__") = "plasmid";
}

void bind_snapshot(nb::module_& module) {
  nb::class_<PythonSnapshot>(module, "Snapshot", "What plasmid.datasets.Snapshot is made of.")
      .def_prop_ro("path",
                   [](const PythonSnapshot& self) { return decoded(self.opened()->path()); })
      .def_prop_ro("note",
                   [](const PythonSnapshot& self) { return decoded(self.opened()->note()); })
      .def("check",
           [](const PythonSnapshot& self) {
             self.call([](Snapshot& it, const Wait& wait) { return it.check(wait); });
           })
      .def("close", &PythonSnapshot::close);
  module.def("take_snapshot", &take_snapshot, "store"_a, "source"_a, "timeout"_a = nb::none(),
             "temporary_directory"_a = "");
}

}  // namespace

void bind_datasets(nb::module_& module) {
  bind_dataset(module);
  bind_snapshot(module);
  const auto timeout = "timeout"_a = nb::none();
  module.def("open_dataset", &open, "store"_a, "source"_a, timeout, "verify"_a = true);
  module.def("put_datasets", &put, "store"_a, "paths"_a, "copies"_a.none(), "label"_a, timeout,
             "labels"_a = nb::tuple());
  module.def("upload", &upload, "buffer"_a, "url"_a);
  module.def("moved_bytes", [] { return moved_bytes().load(); });
  module.def("free_dataset", &free, "store"_a, "name"_a, timeout);
  module.def("list_datasets", &list, "store"_a, timeout);
  module.def(
      "is_dataset_name",
      [](const std::filesystem::path& text) { return is_dataset_name(text.native()); }, "text"_a);
  module.def(
      "seems_mistyped",
      [](std::string_view name) {
        const auto key = wire::DatasetKey::parse(name);
        return key && wire::named_by(*key).seems_mistyped();
      },
      "name"_a);
  module.def("inode_if_own", &os::inode_if_own, "path"_a);
  module.def("stands_for_many_users", &os::stands_for_many_users, "user"_a);
  module.def(
      "sweep_datasets",
      [] {
        os::sweep_datasets();
        os::TemporaryDirectory::sweep(os::TemporaryDirectory::default_parent());
      },
      nb::call_guard<Unlocked>());
  module.def("scratch_parent", &os::TemporaryDirectory::default_parent);
}

}  // namespace plasmid::python
