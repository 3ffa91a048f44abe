#include "plasmid/cover.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <deque>

#include "base/units.h"
#include "client/datasets/cover_plan.h"
#include "client/datasets/dataset_state.h"
#include "client/datasets/node_tree.h"
#include "os/file_times.h"
#include "os/mount_namespace.h"
#include "os/process.h"
#include "os/temporary_directory.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Bind = os::MountNamespace::Bind;
using Kind = wire::Manifest::Kind;

// A dataset that has mounts.
struct Input {
  explicit Input(Dataset opened) : dataset(std::move(opened)), tree(dataset.state()) {}

  Bind bind(std::string from, std::string to) const {
    const Dataset::State& state = dataset.state();
    return {state.lock.get(), state.root.parent_path(), std::move(from), std::move(to)};
  }

  Dataset dataset;
  NodeTree tree;
  bool has_whole_directory = false;  // Unlike a mounted file, that can lose files to a cleaner.
  std::vector<bool> is_mounted;      // For each entry of a master copy.
  fs::path place;                    // The directory that has a put.
};

bool gains_privileges(const std::string& program) {
  struct stat status{};
  return stat(program.c_str(), &status) == 0 &&
         ((status.st_mode & (S_ISUID | S_ISGID)) != 0 ||
          getxattr(program.c_str(), "security.capability", nullptr, 0) > 0);
}

// Nobody need hear of a pipe, or of a file that cannot be read or is in memory anyway.
bool could_be_quicker(const fs::path& path) {
  struct statfs filesystem{};
  std::error_code error;
  return (fs::is_regular_file(path, error) || fs::is_directory(path, error)) &&
         access(path.c_str(), R_OK) == 0 && statfs(path.c_str(), &filesystem) == 0 &&
         filesystem.f_type != TMPFS_MAGIC;
}

// A new link or a `touch` changes a file's times, and no result.
bool has_same_bytes(const fs::path& master, int tree, const std::string& copy) {
  const os::Fd one(open(master.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  const os::Fd other(openat(tree, copy.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  Buffer ours(256 * kKiB);
  Buffer theirs(ours.size());
  for (off_t at = 0;;) {
    const ssize_t count = pread(one.get(), theirs.data(), theirs.size(), at);
    if (count < 0 || pread(other.get(), ours.data(), std::max<ssize_t>(count, 1), at) != count ||
        memcmp(ours.data(), theirs.data(), count) != 0) {
      return false;
    }
    if (count == 0) return true;
    at += count;
  }
}

// A mount keeps a file from being removed, but the node's user can still write to it in /dev/shm.
bool is_overwritten(int tree, const std::string& copy, const wire::Manifest::Entry& entry) {
  struct stat status{};
  return fstatat(tree, copy.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         !os::has_mtime(status, entry.modified_ns);
}

// A file that is added to a directory meanwhile might as well have been added afterwards.
Result<> check_master(const Input& input) {
  const Dataset::State& dataset = input.dataset.state();
  const wire::Manifest& manifest = dataset.master->manifest();
  const std::vector<std::string> copies = manifest.paths();
  dataset.master->refresh_names();
  std::vector<bool> is_covered = input.is_mounted;
  for (std::size_t i = 0; i < copies.size(); ++i) {
    const wire::Manifest::Entry& entry = manifest.entries[i];
    if (!entry.is_root() && is_covered[entry.parent]) is_covered[i] = true;
    if (!is_covered[i] || entry.kind == Kind::kDirectory) continue;
    if (entry.kind == Kind::kFile && is_overwritten(dataset.lock.get(), copies[i], entry)) {
      return fail(ErrorCode::kSystem,
                  "something changed " + copies[i] + " in /dev/shm while it was in use");
    }
    if (dataset.master->is_unchanged(i)) continue;
    const fs::path master = dataset.master->master_path(i);
    std::error_code error;
    if (entry.kind == Kind::kLink ? fs::read_symlink(master, error) != entry.link
                                  : !has_same_bytes(master, dataset.lock.get(), copies[i])) {
      return fail(
          ErrorCode::kInvalidArgument,
          master.string() + " changed while the command ran, which may have read its old bytes");
    }
  }
  return {};
}

}  // namespace

struct Cover::State {
  void make_namespace(const CoverOptions& options);
  Result<> add_path(Client& client, const std::string& source, const Writable& writable,
                    const Wait& wait);
  Result<> mount_over_master(Input& input, const Writable& writable);
  Result<std::string> add_put(Client& client, const std::string& name, const Wait& wait);
  Result<> mount_puts();

  std::vector<std::string> paths;
  std::vector<std::string> notes;
  std::vector<std::string> covered;  // The real paths of the sources that nothing was left out of.
  std::deque<Input> inputs;
  std::optional<os::TemporaryDirectory> scratch;
  std::optional<os::MountNamespace> mounts;
  pid_t creator = getpid();
};

void Cover::State::make_namespace(const CoverOptions& options) {
  if (!options.may_mount) return;
  Result<os::MountNamespace> made = os::MountNamespace::create();
  if (made && !(made->has_user_namespace() && gains_privileges(options.program))) {
    mounts.emplace(std::move(*made));
    return;
  }
  notes.push_back(
      fmt::format("inputs are read from their master copies, and puts from copies on disk: {}",
                  made ? options.program + " would lose its privileges in a user namespace"
                       : made.error().message));
}

Result<> Cover::State::add_path(Client& client, const std::string& source, const Writable& writable,
                                const Wait& wait) {
  std::error_code error;
  const std::string real = fs::canonical(source, error);
  if (!error && access(real.c_str(), R_OK) != 0) error.assign(errno, std::generic_category());
  // /dev/fd/63 is a pipe that has no real path.
  if (error && access(source.c_str(), R_OK) != 0) {
    return fail(ErrorCode::kInvalidArgument, fmt::format("{}: {}", source, error.message()));
  }
  const auto has_it = [&](const std::string& other) { return is_within(real, other); };
  if (error || !mounts || std::ranges::any_of(covered, has_it) ||
      std::ranges::any_of(writable.outputs, has_it)) {
    return {};
  }
  Result<Dataset> dataset = client.open_dataset(source, wait);
  if (!dataset && dataset.error().code != ErrorCode::kStoreFull) return fail(dataset.error());
  if (dataset && dataset->state().lock) {
    return mount_over_master(inputs.emplace_back(std::move(*dataset)), writable);
  }
  if (could_be_quicker(real)) {
    notes.push_back(fmt::format("{} is read from its master copy: {}", source,
                                dataset ? dataset->state().why_no_copy : dataset.error().message));
  }
  return {};
}

Result<> Cover::State::mount_over_master(Input& input, const Writable& writable) {
  const SourceTree& master = *input.dataset.state().master;
  const std::vector<std::string> copies = master.manifest().paths();
  CoverPlan plan = CoverPlan::of(input.dataset.state(), writable, input.tree);
  std::vector<Bind> binds;
  binds.reserve(plan.mounts.size());
  for (const std::size_t i : plan.mounts) {
    binds.push_back(input.bind(copies[i], master.master_path(i)));
  }
  if (auto bound = mounts->bind(binds); !bound) return bound;
  input.is_mounted.resize(copies.size());
  for (std::size_t at = 0; const std::size_t i : plan.mounts) {
    input.is_mounted[i] = binds[at++].error == 0;
    if (!input.is_mounted[i]) plan.left_out.push_back(i);
    input.has_whole_directory |=
        input.is_mounted[i] && master.manifest().entries[i].kind == Kind::kDirectory;
  }
  const auto is_slower = [&](std::size_t i) { return could_be_quicker(master.master_path(i)); };
  if (const auto first = std::ranges::find_if(plan.left_out, is_slower);
      first != plan.left_out.end()) {
    notes.push_back(
        fmt::format("a part of {} cannot be covered and is read from its master copy, such as {}{}",
                    input.dataset.path(), master.master_path(*first).string(),
                    plan.mounts.size() < wire::kMostCoveredSingly
                        ? ""
                        : "; name its large directories as inputs, to have those covered whole"));
  } else if (master.manifest().entries.front().kind == Kind::kDirectory) {
    covered.push_back(master.master_path(0));
  }
  return {};
}

Result<std::string> Cover::State::add_put(Client& client, const std::string& name,
                                          const Wait& wait) {
  Deadline deadline(wait);
  Result<Dataset> dataset = client.open_dataset(name, wait);
  if (!dataset) return fail(dataset.error());
  const std::string root = dataset->state().root.filename();
  const fs::path place = scratch->path() / std::to_string(paths.size());
  if (mounts) {
    inputs.emplace_back(std::move(*dataset)).place = place;
    return place / root;
  }
  if (mkdir(place.c_str(), 0700) != 0) return os::last_error("make " + place.string());
  return NodeTree(dataset->state())
      .copy(root, place / root, NodeTree::Modes::kReadOnly, deadline)
      .map([&] { return (place / root).string(); });
}

// The mount points are in the namespace alone. A process outside it finds nothing at their names,
// where it would take an empty file or directory for the put.
Result<> Cover::State::mount_puts() {
  std::vector<std::string> points;
  std::vector<Bind> binds;
  for (Input& put : inputs) {
    if (put.place.empty()) continue;
    const Result<std::vector<std::string>> entries = put.tree.list();
    if (!entries) return fail(entries.error());
    put.has_whole_directory = entries->front().ends_with('/');
    const std::string place = put.place.filename().string() + '/';
    points.insert(points.end(), {place, place + entries->front()});
    binds.push_back(put.bind(entries->front(), put.place / entries->front()));
  }
  if (binds.empty()) return {};
  Result<> bound = mounts->add_mount_points(scratch->path(), points).and_then([&] {
    return mounts->bind(binds);
  });
  for (const Bind& bind : binds) {
    if (errno = bind.error; errno != 0) return os::last_error("mount " + bind.to);
  }
  return bound;
}

Result<Cover> Cover::make(Client& client, const std::vector<std::string>& sources,
                          const CoverOptions& options) {
  Cover cover(std::make_unique<State>());
  State& state = *cover.state_;
  if (!sources.empty()) state.make_namespace(options);
  if (std::ranges::any_of(sources, is_dataset_name)) {
    const std::string& parent = options.temporary_directory;
    auto made = os::TemporaryDirectory::create(
        parent.empty() ? os::TemporaryDirectory::default_parent() : fs::path(parent), {});
    if (!made) return fail(made.error());
    state.scratch.emplace(std::move(*made));
  }
  const Writable writable = Writable::of(options.outputs);
  Wait wait = options.wait;
  const Time began = os::now();
  std::error_code error;
  for (const std::string& source : sources) {
    if (wait.timeout) wait.timeout = *options.wait.timeout - (os::now() - began);
    Result<std::string> path = is_dataset_name(source)
                                   ? state.add_put(client, source, wait)
                                   : state.add_path(client, source, writable, wait).map([&] {
                                       return fs::absolute(source, error).string();
                                     });
    if (!path) return fail(path.error());
    state.paths.push_back(std::move(*path));
  }
  if (state.inputs.empty()) state.mounts.reset();
  return state.mount_puts().map([&] { return std::move(cover); });
}

Cover::Cover(std::unique_ptr<State> state) : state_(std::move(state)) {}
Cover::Cover(Cover&&) noexcept = default;

Cover& Cover::operator=(Cover&& other) noexcept {
  std::swap(state_, other.state_);
  return *this;
}

Cover::~Cover() {
  if (state_) release();
}

const std::vector<std::string>& Cover::paths() const { return state_->paths; }
const std::vector<std::string>& Cover::notes() const { return state_->notes; }
bool Cover::enter() const noexcept { return !state_->mounts || state_->mounts->enter(); }

Result<> Cover::check() const {
  if (state_->scratch && !state_->scratch->is_in_place()) {
    return fail(ErrorCode::kSystem, fmt::format("something removed {} while its files were in use",
                                                state_->scratch->path().string()));
  }
  for (const Input& input : state_->inputs) {
    Result<> checked = input.has_whole_directory ? input.tree.check() : Result<>();
    if (checked && input.place.empty()) checked = check_master(input);
    if (!checked) return checked;
  }
  return {};
}

Result<> Cover::copy_out(const std::string& path, const Wait& wait) {
  Deadline deadline(wait);
  for (const Input& put : state_->inputs) {
    if (put.place.empty()) continue;
    const std::string root = put.place / put.dataset.state().root.filename();
    if (!is_within(root, path) && !is_within(path, root)) continue;
    const fs::path to = is_within(root, path) ? root : path;
    std::error_code error;
    if (fs::exists(to, error)) continue;
    fs::create_directories(to.parent_path(), error);
    Result<> copied =
        NodeTree(put.dataset.state())
            .copy(to.lexically_relative(put.place), to, NodeTree::Modes::kReadOnly, deadline);
    if (!copied) return copied;
  }
  return {};
}

// The node may soon remove a directory that is covered whole, under a process that was left behind.
void Cover::release() {
  if (state_->mounts && getpid() == state_->creator) state_->mounts->unbind_all();
  state_->mounts.reset();
  state_->inputs.clear();
}

}  // namespace plasmid
