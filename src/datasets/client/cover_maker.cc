// How a cover is made: which sources are brought to the node, and where they are mounted.
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <set>

#include "base/layout.h"
#include "client/client_state.h"
#include "datasets/client/apart.h"
#include "datasets/client/cover_plan.h"
#include "datasets/client/cover_state.h"
#include "datasets/client/hidden_groups.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Bind = os::MountNamespace::Bind;
using Kind = wire::Manifest::Kind;

constexpr Duration kOldestListOfLocks = std::chrono::milliseconds(200);
constexpr const char* kMountedPuts = "mounted";

// A --group node has a put's private files so. `cp` would open its copies to the caller's group.
bool is_private_to_a_group(int tree, const std::vector<std::string>& names) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    struct stat status{};
    return fstatat(tree, name.c_str(), &status, 0) == 0 && depends_on_group(status.st_mode);
  });
}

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

}  // namespace

class Cover::State::Maker {
 public:
  Maker(State& cover, Client& client, std::shared_ptr<Session> session, const CoverOptions& options,
        Deadline& deadline)
      : cover_(cover),
        client_(client),
        session_(std::move(session)),
        options_(options),
        deadline_(deadline) {}

  void make_namespace();
  Result<> add_all(const std::vector<std::string>& sources);
  // Why the cover must do without mounts. If it has any by then, it must be made anew.
  const std::string& why_no_mounts() const { return why_no_mounts_; }

 private:
  Wait wait_left() const;
  Result<> add_path(const std::string& source);
  std::string object_to(const SourceTree& tree);
  Result<> mount_over_master(CoveredInput& input);
  Result<std::string> add_put(const std::string& name, std::size_t number);
  Result<> hash(const std::string& directory, std::vector<ByteCheck::Given> given);
  Result<> mount_puts();
  Result<> start_keeper();

  State& cover_;
  Client& client_;
  std::shared_ptr<Session> session_;
  const CoverOptions& options_;
  Deadline& deadline_;
  const Writable writable_ = Writable::of(options_.outputs);
  std::vector<std::string> covered_;  // The real paths of the sources that nothing was left out of.
  std::string why_no_mounts_;
  std::set<wire::DatasetKey> held_;
  // These three are room in the store.
  std::uint64_t held_room_ = 0;
  std::uint64_t last_asked_ = 0;
  std::uint64_t least_refused_ = UINT64_MAX;
  std::optional<os::FileLocks> locks_;
  Time locks_read_at_;
};

void Cover::State::Maker::make_namespace() {
  Result<os::MountNamespace> made = os::MountNamespace::create();
  if (!made) {
    why_no_mounts_ = made.error().message;
  } else if (made->has_user_namespace()) {
    why_no_mounts_ = gains_privileges(options_.program)
                         ? options_.program + " would lose its privileges in a user namespace"
                         : why_user_needs_groups(session_->node_group());
  }
  if (why_no_mounts_.empty()) cover_.mounts.emplace(std::move(*made));
}

// Puts come first, since a path that finds no room can be read from its master copy.
Result<> Cover::State::Maker::add_all(const std::vector<std::string>& sources) {
  cover_.paths.resize(sources.size());
  for (std::size_t i = 0; i < sources.size(); ++i) {
    if (!is_dataset_name(sources[i])) continue;
    Result<std::string> path = add_put(sources[i], i);
    if (!path) return fail(path.error());
    cover_.paths[i] = std::move(*path);
  }
  for (std::size_t i = 0; i < sources.size(); ++i) {
    if (is_dataset_name(sources[i])) continue;
    if (auto added = add_path(sources[i]); !added) return added;
    if (cover_.mounts && !why_no_mounts_.empty()) return {};
    std::error_code error;
    cover_.paths[i] = fs::absolute(sources[i], error);
  }
  if (cover_.inputs.empty()) cover_.mounts.reset();
  return mount_puts()
      .and_then([this] { return cover_.mounts ? cover_.mounts->share_with_copies() : Result<>(); })
      .and_then([this] { return start_keeper(); });
}

Wait Cover::State::Maker::wait_left() const {
  Wait wait = options_.wait;
  if (wait.timeout) *wait.timeout -= os::now() - deadline_.began();
  return wait;
}

// No wait can give it the room that it holds itself, and it waits for that of others only once.
std::string Cover::State::Maker::object_to(const SourceTree& tree) {
  if (cover_.mounts->has_user_namespace()) {
    why_no_mounts_ = why_input_needs_groups(tree);
    if (!why_no_mounts_.empty()) return why_no_mounts_;
  }
  if (held_.contains(tree.key())) return {};
  const wire::Shape shape = tree.manifest().plan().shape;
  const std::uint64_t capacity = session_->capacity();
  last_asked_ = shape.is_sound() ? Layout(shape.room()).footprint(kPage) : UINT64_MAX;
  if (last_asked_ > capacity) return {};  // The node says so at once, and better.
  std::uint64_t taken = held_room_;
  if (least_refused_ <= capacity) {
    auto stats = client_.stats(wait_left());
    if (stats) taken = (*stats)["store_used_bytes"] - (*stats)["store_evictable_bytes"];
    taken = std::max(taken, capacity - least_refused_ + 1);
  }
  if (taken + last_asked_ <= capacity) return {};
  return "the store has no room left for it";
}

Result<> Cover::State::Maker::add_path(const std::string& source) {
  std::error_code error;
  const std::string real = fs::canonical(source, error);
  if (!error && access(real.c_str(), R_OK) != 0) error.assign(errno, std::generic_category());
  // /dev/fd/63 is a pipe that has no real path.
  if (error && access(source.c_str(), R_OK) != 0) {
    return fail(ErrorCode::kInvalidArgument, fmt::format("{}: {}", source, error.message()));
  }
  const auto has_it = [&](const std::string& other) { return is_within(real, other); };
  if (error || !cover_.mounts || std::ranges::any_of(covered_, has_it) ||
      std::ranges::any_of(writable_.outputs, has_it)) {
    return {};
  }
  Result<Dataset> dataset = open_to_cover(session_, source, deadline_,
                                          [this](const auto& tree) { return object_to(tree); });
  if (!dataset && dataset.error().code != ErrorCode::kStoreFull) return fail(dataset.error());
  if (!dataset) least_refused_ = std::min(least_refused_, last_asked_);
  if (dataset && dataset->state().lock) {
    return mount_over_master(cover_.inputs.emplace_back(std::move(*dataset)));
  }
  if (could_be_quicker(real)) {
    cover_.notes.push_back(
        fmt::format("{} is read from its master copy: {}", source,
                    dataset ? dataset->state().why_no_copy : dataset.error().message));
  }
  return {};
}

Result<> Cover::State::Maker::mount_over_master(CoveredInput& input) {
  const Dataset::State& dataset = input.dataset.state();
  const SourceTree& master = *dataset.master;
  const std::vector<std::string> copies = master.manifest().paths();
  if (!locks_ || os::now() > locks_read_at_ + kOldestListOfLocks) {
    locks_.emplace();
    locks_read_at_ = os::now();
  }
  CoverPlan plan;
  Result<> planned = run_apart(dataset.lock.get(), steps_within(deadline_), [&](const auto& step) {
    plan = CoverPlan::of(dataset, writable_, *locks_, input.tree, step);
    return Result<>();
  });
  if (!planned) return planned;
  std::vector<Bind> binds;
  binds.reserve(plan.mounts.size());
  for (const std::size_t i : plan.mounts) {
    Bind& bind = binds.emplace_back(input.bind(copies[i], master.master_path(i)));
    if (master.manifest().entries[i].kind != Kind::kDirectory) continue;
    bind.hides_directory = true;
    for (const std::size_t file : plan.spared) bind.spared.push_back(master.master_path(file));
    std::erase_if(bind.spared, [&](const std::string& path) { return !is_within(path, bind.to); });
  }
  if (auto bound = cover_.mounts->bind(binds); !bound) return bound;
  std::vector<std::size_t> mounted;
  for (std::size_t at = 0; const std::size_t i : plan.mounts) {
    const bool is_mounted = binds[at++].error == 0;
    (is_mounted ? mounted : plan.left_out).push_back(i);
    input.has_whole_directory |=
        is_mounted && master.manifest().entries[i].kind == Kind::kDirectory;
  }
  input.master.emplace(master, dataset.lock.get(), mounted, plan.spared);
  input.master->watch(mounted, cover_.renames);
  const auto is_slower = [&](std::size_t i) { return could_be_quicker(master.master_path(i)); };
  if (const auto first = std::ranges::find_if(plan.left_out, is_slower);
      first != plan.left_out.end()) {
    cover_.notes.push_back(
        fmt::format("a part of {} cannot be covered and is read from its master copy, such as {}{}",
                    input.dataset.path(), master.master_path(*first).string(),
                    plan.mounts.size() < wire::kMostCoveredSingly
                        ? ""
                        : "; name its large directories as inputs, to have those covered whole"));
  } else if (master.manifest().entries.front().kind == Kind::kDirectory) {
    covered_.push_back(master.master_path(0));
  }
  if (mounted.empty()) {
    cover_.inputs.pop_back();
    return {};
  }
  if (held_.insert(master.key()).second) held_room_ += last_asked_;
  return hash(dataset.lock.path(), input.master->given());
}

Result<> Cover::State::Maker::hash(const std::string& directory,
                                   std::vector<ByteCheck::Given> given) {
  return run_apart(-1, steps_within(deadline_), [&](const SourceStep& step) {
    return cover_.bytes.add(directory, std::move(given), step);
  });
}

Result<std::string> Cover::State::Maker::add_put(const std::string& name, std::size_t number) {
  if (!cover_.scratch) {
    const std::string& parent = options_.temporary_directory;
    auto made = os::TemporaryDirectory::create(
        parent.empty() ? os::TemporaryDirectory::default_parent() : fs::path(parent), {});
    if (!made) return fail(made.error());
    cover_.scratch.emplace(std::move(*made));
  }
  Result<Dataset> dataset = client_.open_dataset(name, wait_left());
  if (!dataset) return fail(dataset.error());
  CoveredInput& put = cover_.inputs.emplace_back(std::move(*dataset));
  const std::string root = put.dataset.state().root.filename();
  const Result<std::vector<std::string>> entries = put.tree.list();
  if (!entries) return fail(entries.error());
  const bool is_mounted =
      cover_.mounts && !is_private_to_a_group(put.dataset.state().lock.get(), *entries);
  if (cover_.mounts && !is_mounted) {
    cover_.notes.push_back(name + " is read from a copy on disk: it has private files");
  }
  const fs::path place = put.place =
      cover_.scratch->path() / (is_mounted ? kMountedPuts : "") / std::to_string(number);
  std::vector<ByteCheck::Given> given;
  for (const std::string& entry : *entries) given.push_back({entry, place / entry});
  const auto path = [&] { return (place / root).string(); };
  if (is_mounted) {
    put.top = entries->front();
    put.has_whole_directory = put.top.ends_with('/');
    Result<PutCheck> check = PutCheck::in_memory(put.dataset.state().lock.get(), *entries);
    if (!check) return fail(check.error());
    if (held_.insert(put.dataset.state().name).second) held_room_ += check->bytes();
    cover_.puts.emplace_back(place, std::move(*check));
    return hash(put.dataset.state().lock.path(), std::move(given)).map(path);
  }
  if (mkdir(place.c_str(), 0700) != 0) return os::last_error("make " + place.string());
  const Result<> copied = put.tree.copy(root, place / root, NodeTree::Modes::kReadOnly, deadline_);
  if (!copied) return fail(copied.error());
  cover_.inputs.pop_back();
  cover_.puts.emplace_back(place, PutCheck::on_disk(place, *entries));
  return hash(place, std::move(given)).map(path);
}

// The mount points are in the namespace alone. A process outside it finds nothing at their names,
// where it would take an empty file or directory for the put.
Result<> Cover::State::Maker::mount_puts() {
  std::vector<std::string> points;
  std::vector<Bind> binds;
  for (const CoveredInput& put : cover_.inputs) {
    if (put.place.empty()) continue;
    const std::string place = put.place.filename().string() + '/';
    points.insert(points.end(), {place, place + put.top});
    binds.push_back(put.bind(put.top, put.place / put.top));
  }
  if (binds.empty()) return {};
  const fs::path directory = cover_.scratch->path() / kMountedPuts;
  if (mkdir(directory.c_str(), 0700) != 0) return os::last_error("make " + directory.string());
  Result<> bound = cover_.mounts->add_mount_points(directory, points).and_then([&] {
    return cover_.mounts->bind(binds);
  });
  for (const Bind& bind : binds) {
    if (errno = bind.error; errno != 0) return os::last_error("mount " + bind.to);
  }
  return bound;
}

Result<> Cover::State::Maker::start_keeper() {
  std::vector<int> locks;
  for (const CoveredInput& input : cover_.inputs) {
    if (input.has_whole_directory) locks.push_back(input.dataset.state().lock.get());
  }
  if (locks.empty()) return {};
  return os::LockKeeper::start(cover_.mounts->descriptor(), locks).map([&](os::LockKeeper made) {
    cover_.keeper.emplace(std::move(made));
  });
}

Result<Cover> Cover::make(Client& client, const std::vector<std::string>& sources,
                          const CoverOptions& options) {
  Deadline deadline(options.wait);
  for (std::string why_no_mounts;;) {
    Cover cover(std::make_unique<State>());
    State& state = *cover.state_;
    State::Maker maker(state, client, client.state_->session, options, deadline);
    if (!sources.empty() && options.may_mount && why_no_mounts.empty()) maker.make_namespace();
    if (auto added = maker.add_all(sources); !added) return fail(added.error());
    why_no_mounts += maker.why_no_mounts();
    if (why_no_mounts.empty()) return cover;
    if (state.mounts) continue;
    state.notes.push_back(
        "inputs are read from their master copies, and puts from copies on disk: " + why_no_mounts);
    return cover;
  }
}

}  // namespace plasmid
