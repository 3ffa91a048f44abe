// An open dataset, as its user sees it.
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/cover_plan.h"
#include "client/dataset_state.h"
#include "client/node_tree.h"
#include "os/dataset_home.h"
#include "wire/manifest.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Kind = wire::Manifest::Kind;

constexpr int kToRead = O_RDONLY | O_NOCTTY | O_CLOEXEC;

fs::path inside(const fs::path& root, const std::string& name) {
  return name.empty() ? root : root / name;
}

// Empty for a put that a cleaner has already been at.
const Dataset::State::Index& index_of(Dataset::State& dataset) {
  std::call_once(dataset.is_indexed, [&] {
    std::vector<std::string> copies =
        dataset.master ? dataset.master->manifest().paths()
                       : NodeTree(dataset).list().value_or(std::vector<std::string>());
    for (std::size_t i = 0; i < copies.size(); ++i) {
      std::string name = dataset.master ? dataset.master->master_path(i).native() : copies[i];
      dataset.index.try_emplace(std::move(name), i, std::move(copies[i]));
    }
  });
  return dataset.index;
}

// A file that the node is making again is writable until it is whole.
int open_in_put(Dataset::State& dataset, const std::string& name) {
  const std::string copy = inside(dataset.root.filename(), name).lexically_normal();
  const int file = openat(dataset.lock.get(), copy.c_str(), kToRead);
  struct stat status{};
  if (file >= 0 && fstat(file, &status) == 0 && (status.st_mode & S_IWUSR) == 0) return file;
  if (file >= 0) close(file);
  if (file < 0 && errno != ENOENT) return -1;
  const Dataset::State::Index& index = index_of(dataset);
  errno = index.empty() || index.contains(copy) ? ESTALE : ENOENT;
  return -1;
}

// Links are followed in the master copy. In the node's, a relative one may lead elsewhere.
int open_for_master(Dataset::State& dataset, const std::string& name) {
  const Dataset::State::Index& index = index_of(dataset);
  const std::vector<wire::Manifest::Entry>& entries = dataset.master->manifest().entries;
  const fs::path master = inside(dataset.master->master_path(0), name);
  const auto is = [&](auto found, Kind kind) {
    return found != index.end() && entries[found->second.first].kind == kind;
  };
  auto found = index.find(master);
  if (std::error_code error; !is(found, Kind::kFile))
    found = index.find(fs::canonical(master, error));
  if (!is(found, Kind::kFile)) return open(master.c_str(), kToRead);
  const auto& [i, copy] = found->second;
  const int file = openat(dataset.lock.get(), copy.c_str(), kToRead | O_NOFOLLOW);
  struct stat status{};
  if (file >= 0 && fstat(file, &status) == 0 && std::cmp_equal(status.st_size, entries[i].size)) {
    return file;
  }
  // A cleaner has taken it.
  if (file >= 0) close(file);
  if (dataset.master->is_unchanged(i)) return open(master.c_str(), kToRead);
  errno = ESTALE;
  return -1;
}

}  // namespace

Dataset::State::~State() {
  const bool was_kept = static_cast<bool>(std::exchange(lock, {}));
  call.cancel();
  if (was_kept) os::sweep_datasets(root.parent_path().parent_path());
}

Dataset::Dataset(std::unique_ptr<State> state) : state_(std::move(state)) {}
Dataset::Dataset(Dataset&&) noexcept = default;
Dataset& Dataset::operator=(Dataset&&) noexcept = default;
Dataset::~Dataset() = default;

Result<std::string> Dataset::make_path(const Wait& wait) const {
  if (!state_->given.empty()) return state_->given;
  const std::string root = state_->root.filename();
  const std::scoped_lock lock(state_->making);
  if (!state_->own_copy || !state_->own_copy->is_in_place()) {
    Deadline deadline(wait);
    Result<os::TemporaryDirectory> made =
        os::TemporaryDirectory::create(os::TemporaryDirectory::default_parent());
    const Result<> copied = made.and_then([&](const os::TemporaryDirectory& scratch) {
      return NodeTree(*state_).copy(root, scratch.path() / root, NodeTree::Modes::kReadOnly,
                                    deadline);
    });
    if (!copied) return fail(copied.error());
    state_->own_copy.emplace(std::move(*made));
  }
  return state_->own_copy->path() / root;
}

std::string Dataset::path() const {
  const Result<std::string> made = make_path();
  return made ? *made : "/dev/null/" + made.error().message;
}

Result<> Dataset::copy_to(const std::string& path, const Wait& wait) const {
  if (!state_->given.empty()) return fail(ErrorCode::kInvalidArgument, "only a put is copied");
  Deadline deadline(wait);
  return NodeTree(*state_).copy(state_->root.filename(), path, NodeTree::Modes::kAsNew, deadline);
}

int Dataset::open(const std::string& name) const {
  const fs::path relative(name);
  if (relative.is_absolute() || std::ranges::count(relative, "..") > 0) {
    errno = EINVAL;
    return -1;
  }
  if (!state_->lock) return ::open(inside(state_->given, name).c_str(), kToRead);
  if (state_->master) return open_for_master(*state_, name);
  return open_in_put(*state_, name);
}

Result<std::vector<std::string>> Dataset::files() const {
  std::vector<std::string> names;
  const auto add = [&](std::string_view path, std::string_view root) {
    names.emplace_back(path.substr(std::min(path.size(), root.size() + 1)));
  };
  if (state_->given.empty()) {
    const Result<std::vector<std::string>> paths = NodeTree(*state_).list();
    if (!paths) return fail(paths.error());
    for (const std::string& path : *paths) {
      if (!path.ends_with('/')) add(path, state_->root.filename().native());
    }
  } else if (state_->lock) {
    const SourceTree& master = *state_->master;
    const std::vector<std::string> copies = master.manifest().paths();
    for (std::size_t i = 0; i < copies.size(); ++i) {
      const Kind kind = master.manifest().entries[i].kind;
      if (kind == Kind::kDirectory || !is_within(copies[i], copies.front())) continue;
      std::error_code dangles;
      if (kind == Kind::kFile || fs::is_regular_file(master.master_path(i), dangles)) {
        add(copies[i], copies.front());
      }
    }
  } else if (std::error_code error; fs::is_directory(state_->given, error)) {
    const std::string root = (state_->given / "").parent_path();
    for (fs::recursive_directory_iterator next(root, error); !error && next != end(next);
         next.increment(error)) {
      if (std::error_code dangles; next->is_regular_file(dangles)) add(next->path().native(), root);
    }
    if (errno = error.value(); error) return os::last_error("list " + root);
  } else {
    names.emplace_back();
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace plasmid
