// An open dataset, as its user sees it.
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <thread>

#include "datasets/client/buckets.h"
#include "datasets/client/dataset_state.h"
#include "datasets/client/node_tree.h"
#include "os/accounts.h"
#include "os/dataset_home.h"
#include "os/read_only_view.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

// The copies on disk of puts that were never closed. A later open of the same put takes one over,
// so that a loop leaves only one.
class LeftCopies {
 public:
  // Never destroyed, since other threads may still use it while the process exits.
  static LeftCopies& all() {
    static auto* const copies = [] {
      std::atexit([] { all().remove_all(); });
      return new LeftCopies;
    }();
    return *copies;
  }

  void add(const Dataset::State& dataset, os::TemporaryDirectory copy) {
    const std::scoped_lock lock(mutex_);
    copies_.emplace(std::pair(dataset.copy_name.owner, dataset.name), copy.path());
    std::move(copy).leave();
  }

  // The newest. Empty if there is none.
  fs::path find(const Dataset::State& dataset) {
    const std::scoped_lock lock(mutex_);
    const auto [first, end] = copies_.equal_range({getpid(), dataset.name});
    if (first == end || !os::inode_if_own(std::prev(end)->second)) return {};
    return std::prev(end)->second;
  }

 private:
  // A child may have been forked while another thread had the mutex.
  void remove_all() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    for (const auto& [key, path] : copies_) {
      if (key.first == getpid() && os::inode_if_own(path)) os::remove_tree(path);
    }
  }

  std::mutex mutex_;
  std::multimap<std::pair<pid_t, wire::DatasetKey>, fs::path> copies_;
};

int tree_to_open(const Dataset::State& dataset) {
  return (dataset.view ? dataset.view : dataset.lock).get();
}

Dataset::State& indexed(Dataset::State& dataset) {
  std::call_once(dataset.is_indexed, [&] {
    if (dataset.lock && !dataset.is_only_read && !dataset.stand_in)
      dataset.view = os::read_only_view(dataset.lock.get(), dataset.root.parent_path().filename());
    if (dataset.given.empty()) {
      dataset.listing = NodeTree(dataset).list().value_or(std::vector<std::string>());
      std::ranges::sort(dataset.listing);
    } else if (dataset.master && dataset.lock) {
      dataset.path_files.emplace(*dataset.master);
    } else {
      dataset.path_files.emplace(dataset.given);
    }
  });
  return dataset;
}

int open_in_put(const Dataset::State& dataset, const std::string& copy) {
  const int file = openat(tree_to_open(dataset), copy.c_str(), O_RDONLY | O_CLOEXEC);
  struct stat status{};
  if (file >= 0 && fstat(file, &status) == 0 && is_finished_file(status)) return file;
  if (file >= 0) close(file);
  if (file < 0 && errno != ENOENT) return -1;
  const std::vector<std::string>& listing = dataset.listing;
  errno = listing.empty() || std::ranges::binary_search(listing, copy) ? ESTALE : ENOENT;
  return -1;
}

// Processes that share the directory take turns, so that only the first makes the copy.
Result<> copy_once(const fs::path& whole, Deadline& deadline,
                   const std::function<Result<>(const fs::path&)>& fill) {
  const fs::path partial = whole.parent_path() / "partial";
  const os::Fd turn(
      open((whole.parent_path() / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  while (flock(turn.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (const auto ended = deadline.check()) return fail(gave_up(*ended, whole));
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  Result<> copied;
  if (access(whole.c_str(), F_OK) != 0) {
    os::remove_tree(partial);
    mkdir(partial.c_str(), 0700);
    copied = fill(partial);
    if (copied && rename(partial.c_str(), whole.c_str()) != 0)
      copied = os::last_error("make " + whole.string());
    if (!copied) os::remove_tree(partial);
  }
  flock(turn.get(), LOCK_UN);  // A child that was forked meanwhile has the descriptor too.
  return copied;
}

// REQUIRES: the dataset's mutex.
Result<fs::path> own_directory(Dataset::State& dataset) {
  if (dataset.own_copy && dataset.own_copy->is_in_place()) return dataset.own_copy->path();
  return os::TemporaryDirectory::create(os::TemporaryDirectory::default_parent(), dataset.copy_name)
      .map([&](os::TemporaryDirectory made) {
        return dataset.own_copy.emplace(std::move(made)).path();
      });
}

// Gives `file` itself, unless it is the node's and could be opened again for writing.
int safe_to_hand_on(Dataset::State& dataset, int file) {
  struct stat status{};
  struct stat tree{};
  if (file < 0 || dataset.view || !dataset.lock || dataset.is_only_read || dataset.stand_in ||
      fstat(file, &status) != 0 || fstat(dataset.lock.get(), &tree) != 0 ||
      status.st_dev != tree.st_dev || !S_ISREG(status.st_mode) ||
      faccessat(AT_FDCWD, ("/proc/self/fd/" + std::to_string(file)).c_str(), W_OK, AT_EACCESS) !=
          0) {
    return file;
  }
  const os::Fd original(file);
  const Wait wait;
  Deadline deadline(wait);
  const auto fill = [&](const fs::path& partial) {
    return copy_file(original, status, partial / "file", deadline);
  };
  const std::scoped_lock lock(dataset.making);
  const Result<fs::path> own = own_directory(dataset);
  const fs::path whole = own.value_or("") / std::to_string(status.st_ino);
  if (own && copy_once(whole, deadline, fill))
    return open((whole / "file").c_str(), O_RDONLY | O_CLOEXEC);
  errno = EIO;
  return -1;
}

}  // namespace

Dataset::State::~State() {
  const bool was_kept = static_cast<bool>(std::exchange(lock, {}));
  call.cancel();
  if (was_kept && !own_copy) {
    os::TemporaryDirectory::remove(os::TemporaryDirectory::default_parent(), copy_name);
  }
  if (own_copy && leaves_copy) LeftCopies::all().add(*this, std::move(*own_copy));
  if (was_kept) os::sweep_datasets(root.parent_path().parent_path());
}

Dataset::Dataset(std::unique_ptr<State> state) : state_(std::move(state)) {}
Dataset::Dataset(Dataset&&) noexcept = default;
Dataset& Dataset::operator=(Dataset&&) noexcept = default;
Dataset::~Dataset() = default;

Result<std::string> Dataset::make_path(const Wait& wait) const {
  if (!state_->given.empty()) return state_->given;
  const std::scoped_lock lock(state_->making);
  if (!state_->own_copy || !state_->own_copy->is_in_place()) {
    if (const fs::path left = LeftCopies::all().find(*state_);
        !left.empty() && (left == state_->left_copy || NodeTree(*state_).matches(left / "put"))) {
      state_->left_copy = left;
      return (left / "put" / state_->root.filename()).string();
    }
  }
  const Result<fs::path> own = own_directory(*state_);
  if (!own) return fail(own.error());
  Deadline deadline(wait);
  const std::string root = state_->root.filename();
  const auto fill = [&](const fs::path& partial) {
    return NodeTree(*state_).copy(partial / root, NodeTree::Modes::kReadOnly, deadline);
  };
  return copy_once(*own / "put", deadline, fill).map([&] {
    return (*own / "put" / root).string();
  });
}

std::string Dataset::path() const {
  const Result<std::string> made = make_path();
  return made ? *made : "/dev/null/" + made.error().message;
}

Result<> Dataset::copy_to(const std::string& path, const Wait& wait) const {
  if (!state_->given.empty()) return fail(ErrorCode::kInvalidArgument, "only a put is copied");
  Deadline deadline(wait);
  if (s3::is_url(path)) return upload_put(*state_, path, deadline);
  if (is_mistaken_url(path)) return refuse(path, "a copy goes to a path, or to s3://BUCKET/KEY");
  return NodeTree(*state_).copy(path, NodeTree::Modes::kAsNew, deadline);
}

int Dataset::open(const std::string& name) const {
  fs::path normal = fs::path(name).lexically_normal();
  if (normal == ".") normal.clear();
  if (normal.is_absolute() || std::ranges::count(normal, "..") > 0) {
    errno = EINVAL;
    return -1;
  }
  State& dataset = indexed(*state_);
  const fs::path root = dataset.root.filename();
  return safe_to_hand_on(
      dataset, dataset.path_files ? dataset.path_files->open(tree_to_open(dataset), normal)
                                  : open_in_put(dataset, normal.empty() ? root : root / normal));
}

Result<std::vector<std::string>> Dataset::files() const {
  const bool is_put = state_->given.empty();
  auto names = is_put ? NodeTree(*state_).list() : indexed(*state_).path_files->files();
  if (names && is_put) {
    std::erase_if(*names, [](const std::string& path) { return path.ends_with('/'); });
    for (std::string& path : *names) path.erase(0, state_->root.filename().native().size() + 1);
  }
  if (names) std::ranges::sort(*names);
  return names;
}

}  // namespace plasmid
