#include "plasmid/snapshot.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/layout.h"
#include "client/client_state.h"
#include "datasets/client/buckets.h"
#include "datasets/client/dataset_state.h"
#include "datasets/client/file_leases.h"
#include "datasets/client/file_traits.h"
#include "datasets/client/node_tree.h"
#include "datasets/client/tree_guard.h"
#include "os/file_times.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

// The room of the snapshots that this process has. A wait for that room would never end.
class HeldRoom {
 public:
  HeldRoom(const Session& session, const wire::DatasetKey& key, std::uint64_t bytes) {
    const std::scoped_lock lock(all().mutex);
    entry_ = all().rooms.emplace(std::pair(session.address(), key), bytes);
  }
  HeldRoom(const HeldRoom&) = delete;
  HeldRoom& operator=(const HeldRoom&) = delete;
  ~HeldRoom() {
    const std::scoped_lock lock(all().mutex);
    all().rooms.erase(entry_);
  }

  static std::uint64_t beside(const Session& session, const wire::DatasetKey& key) {
    const std::scoped_lock lock(all().mutex);
    std::map<wire::DatasetKey, std::uint64_t> others;
    for (const auto& [place, bytes] : all().rooms) {
      if (place.first == session.address() && place.second != key) others[place.second] = bytes;
    }
    std::uint64_t sum = 0;
    for (const auto& [other, bytes] : others) sum += bytes;
    return sum;
  }

 private:
  using Rooms = std::multimap<std::pair<Address, wire::DatasetKey>, std::uint64_t>;

  struct All final : os::ForkObserver {
    void before_fork() override { mutex.lock(); }
    void after_fork_in_parent() override { mutex.unlock(); }
    void after_fork_in_child() override { mutex.unlock(); }

    std::mutex mutex;
    Rooms rooms;
    os::ForkSubscription forks{*this};
  };

  // Never destroyed, since other threads may still use it while the process exits.
  static All& all() {
    static auto* const one = new All;
    return *one;
  }

  Rooms::iterator entry_;
};

std::uint64_t room_of(const SourceTree& tree) {
  const wire::Shape shape = tree.manifest().plan().shape;
  return shape.is_sound() ? Layout(shape.room()).footprint(kPage) : Layout::kLargestObject;
}

bool has_times_of_directories(const Dataset::State& dataset) {
  const wire::Manifest& manifest = dataset.master->manifest();
  const std::vector<std::string> paths = manifest.paths();
  for (std::size_t i = 0; i < paths.size(); ++i) {
    struct stat status{};
    if (manifest.entries[i].kind == wire::Manifest::Kind::kDirectory &&
        fstatat(dataset.lock.get(), paths[i].c_str(), &status, 0) == 0 &&
        !os::has_mtime(status, manifest.entries[i].modified_ns)) {
      return false;
    }
  }
  return true;
}

bool has_no_path(const std::string& source) {
  return is_dataset_name(source) || is_bucket_url(source);
}

Result<> check_kind(const std::string& source) {
  std::error_code error;
  const fs::file_status status = fs::status(source, error);
  if (has_no_path(source) || fs::is_directory(status)) return {};
  if (source.find("://") != std::string::npos && !fs::exists(status)) {
    return refuse(source, "a snapshot is of a directory, a put, s3:// or plasmid://");
  }
  if (error) return refuse(source, error.message());
  return refuse(source, "a snapshot is of a whole directory: name the one that has this file");
}

}  // namespace

class Snapshot::State {
 public:
  State(std::shared_ptr<Session> session, std::string source)
      : session_(std::move(session)), source_(std::move(source)) {}

  Result<> take(Client& client, const SnapshotOptions& options) {
    Deadline deadline(options.wait);
    const Result<std::string> why_not = share(client, deadline);
    if (!why_not) return fail(why_not.error());
    if (why_not->empty()) return {};
    guard_.reset();
    stamps_.reset();
    if (dataset_ && !dataset_->given.empty()) {
      path = given_ = dataset_->given;
      master_ = std::move(dataset_->master);
    }
    dataset_.reset();
    note = fmt::format("{} is read from {}: {}", source_,
                       path.empty() ? "a private copy" : "its master copy", *why_not);
    if (path.empty()) return copy_put(client, options.temporary_directory, deadline);
    return SourceTree::watch(given_, std::move(master_), steps_within(deadline, source_))
        .map([this](SourceTree watched) { master_ = std::move(watched); });
  }

  Result<> check(const Wait& wait) const {
    const std::string changed = stamps_ ? stamps_->find_change() : "";
    if (!changed.empty() || (guard_ && !guard_->is_intact())) {
      return fail(ErrorCode::kSystem, fmt::format("something {} in {} while it was in use",
                                                  changed.empty() ? "opened a file for writing"
                                                                  : "changed or removed " + changed,
                                                  fs::path(path).parent_path().string()));
    }
    if (!master_) return {};
    Deadline deadline(wait);
    const Result<fs::path> file = master_->find_change(given_, steps_within(deadline, source_));
    if (!file) return fail(file.error());
    if (file->empty()) return {};
    return fail(ErrorCode::kInvalidArgument,
                file->string() +
                    " changed while its snapshot was in use, so what was made may be out of date");
  }

  std::string path;
  std::string note;

 private:
  // Why this process can have no copy of the node's, or else nothing.
  std::string objection_to_caller() const {
    if (session_->has_other_shm()) return kHasOtherShm;
    if (geteuid() != 0 || session_->are_datasets_immutable()) return {};
    return "root could write the node's copy, since the node lacks --immutable-datasets";
  }

  std::string objection_to(const SourceTree& tree) const {
    if (!tree.left_out().empty()) {
      return tree.left_out().front().path.string() + ": " + tree.left_out().front().why;
    }
    if (std::string why = objection_to_caller(); !why.empty()) return why;
    const auto files =
        std::ranges::count_if(tree.manifest().entries, &wire::Manifest::Entry::has_own_bytes);
    if (!session_->are_datasets_immutable() && !FileLeases::could_hold(files))
      return kLacksDescriptors;
    const std::uint64_t held = HeldRoom::beside(*session_, tree.key());
    if (held == 0 || held + room_of(tree) <= session_->capacity()) return {};
    return "the store has no room for it beside this process's other snapshots";
  }

  // Gives the reason if it cannot. The copy is hashed only once it is guarded, so that no write can
  // fall between the two. If it is damaged, the next try has the node replace it first.
  Result<std::string> share(Client& client, Deadline& deadline) {
    constexpr int kMostTries = 5;
    if (std::string why = objection_to_caller(); !why.empty() && has_no_path(source_)) return why;
    OpenTerms terms{false, false, [this](const SourceTree& tree) { return objection_to(tree); }};
    for (int tries = 0; tries < kMostTries; ++tries) {
      guard_.reset();
      dataset_.reset();
      auto opened = open_dataset(client, session_, source_, deadline, terms);
      if (!opened) return fail(opened.error());
      dataset_ = std::move(*opened);
      if (!dataset_->lock) return dataset_->why_no_copy;
      const bool was_verified = std::exchange(terms.verify, true);
      Result<std::vector<std::string>> names = NodeTree(*dataset_).list();
      if (!names) continue;
      if (dataset_->master && !has_times_of_directories(*dataset_)) {
        if (!std::exchange(terms.has_dated_key, true)) terms.verify = was_verified;
        continue;
      }
      if (std::string why = objection_to_copy(*names); !why.empty()) return why;
      stamps_.emplace(dataset_->root.parent_path(), *names, TreeStamps::Of::kNodesCopy);
      const std::uint64_t room =
          dataset_->master ? room_of(*dataset_->master) : bytes_of_put(*names);
      auto guard = LeaseGuard::start(
          {dataset_->lock.get(), std::move(*names), session_->file_desk(), session_->timeout()},
          steps_within(deadline, source_));
      if (!guard && guard.error().code != ErrorCode::kSystem) return fail(guard.error());
      if (!guard) return guard.error().message;
      guard_.emplace(std::move(*guard));
      const Result<bool> is_sound = has_sound_copy(*dataset_, deadline);
      if (!is_sound) return fail(is_sound.error());
      if (!*is_sound || !stamps_->find_change().empty() ||
          !os::is_named(dataset_->root.parent_path(), dataset_->lock)) {
        continue;
      }
      path = dataset_->root;
      given_ = dataset_->given;
      master_ = std::move(dataset_->master);
      room_.emplace(*session_, master_ ? master_->key() : dataset_->name, room);
      return "";
    }
    return "something keeps changing the node's copy";
  }

  struct stat status_of(const std::string& name) const {
    struct stat status{};
    fstatat(dataset_->lock.get(), name.c_str(), &status, 0);
    return status;
  }

  std::uint64_t bytes_of_put(const std::vector<std::string>& names) const {
    std::uint64_t sum = 0;
    for (const std::string& name : names) {
      const struct stat status = status_of(name);
      if (S_ISREG(status.st_mode) && status.st_nlink > 0) sum += status.st_size / status.st_nlink;
    }
    return sum;
  }

  // A node with --group has a put's private files so. `cp` would open them to the caller's group.
  std::string objection_to_copy(const std::vector<std::string>& names) const {
    const auto is_private = [this](auto& name) {
      return depends_on_group(status_of(name).st_mode);
    };
    if (!dataset_->master && std::ranges::any_of(names, is_private)) return "it has private files";
    if (faccessat(dataset_->lock.get(), ".", W_OK, AT_EACCESS) != 0) return {};
    return "this process could write the node's copy";
  }

  Result<> copy_put(Client& client, const fs::path& parent, Deadline& deadline) {
    const auto put = open_dataset(client, session_, source_, deadline, {});
    if (!put) return fail(put.error());
    NodeTree tree(**put);
    Result<std::vector<std::string>> names = tree.list();
    if (!names) return fail(names.error());
    auto made = os::TemporaryDirectory::create(
        parent.empty() ? os::TemporaryDirectory::default_parent() : parent, {});
    if (!made) return fail(made.error());
    const fs::path& top = private_copy_.emplace(std::move(*made)).path();
    path = top / (*put)->root.filename();
    return tree.copy(path, NodeTree::Modes::kReadOnly, deadline).map([&] {
      stamps_.emplace(top, std::move(*names), TreeStamps::Of::kPrivateCopy);
    });
  }

  std::shared_ptr<Session> session_;
  std::string source_;
  fs::path given_;  // These two are for a path.
  std::optional<SourceTree> master_;
  std::unique_ptr<Dataset::State> dataset_;  // These three are for the node's copy.
  std::optional<HeldRoom> room_;
  std::optional<LeaseGuard> guard_;
  std::optional<os::TemporaryDirectory> private_copy_;
  std::optional<TreeStamps> stamps_;
};

Result<Snapshot> Snapshot::take(Client& client, const std::string& source,
                                const SnapshotOptions& options) {
  auto state = std::make_unique<State>(client.state_->session(options.wait), source);
  return check_kind(source).and_then([&] { return state->take(client, options); }).map([&] {
    return Snapshot(std::move(state));
  });
}

Snapshot::Snapshot(std::unique_ptr<State> state) : state_(std::move(state)) {}
Snapshot::Snapshot(Snapshot&&) noexcept = default;
Snapshot& Snapshot::operator=(Snapshot&&) noexcept = default;
Snapshot::~Snapshot() = default;

const std::string& Snapshot::path() const { return state_->path; }
const std::string& Snapshot::note() const { return state_->note; }
Result<> Snapshot::check(const Wait& wait) const { return state_->check(wait); }

}  // namespace plasmid
