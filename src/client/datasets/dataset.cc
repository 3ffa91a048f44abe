// An open dataset, as its user sees it.
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "client/datasets/dataset_state.h"
#include "client/datasets/node_tree.h"
#include "os/dataset_home.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

Dataset::State& indexed(Dataset::State& dataset) {
  std::call_once(dataset.is_indexed, [&] {
    if (dataset.given.empty()) {
      dataset.listing = NodeTree(dataset).list().value_or(std::vector<std::string>());
      std::ranges::sort(dataset.listing);
    } else if (dataset.master && dataset.lock) {
      dataset.snapshot.emplace(*dataset.master, dataset.lock.get());
    } else {
      dataset.snapshot.emplace(dataset.given);
    }
  });
  return dataset;
}

// A file that the node is making again is writable until it is whole.
int open_in_put(Dataset::State& dataset, const fs::path& name) {
  const std::string copy = name.empty() ? dataset.root.filename() : dataset.root.filename() / name;
  const int file = openat(dataset.lock.get(), copy.c_str(), O_RDONLY | O_CLOEXEC);
  struct stat status{};
  if (file >= 0 && fstat(file, &status) == 0 && (status.st_mode & S_IWUSR) == 0) return file;
  if (file >= 0) close(file);
  if (file < 0 && errno != ENOENT) return -1;
  const std::vector<std::string>& listing = indexed(dataset).listing;
  errno = listing.empty() || std::ranges::binary_search(listing, copy) ? ESTALE : ENOENT;
  return -1;
}

// Processes that share the directory take turns, so that only the first makes the copy.
Result<> copy_once(const Dataset::State& dataset, const fs::path& whole, Deadline& deadline) {
  const fs::path partial = whole.parent_path() / "partial";
  const os::Fd turn(
      open((whole.parent_path() / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  while (flock(turn.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (const auto ended = deadline.check()) return fail(gave_up(*ended, whole));
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  Result<> copied;
  if (access(whole.c_str(), F_OK) != 0) {
    const std::string root = dataset.root.filename();
    os::remove_tree(partial);
    mkdir(partial.c_str(), 0700);
    copied = NodeTree(dataset).copy(root, partial / root, NodeTree::Modes::kReadOnly, deadline);
    if (copied && rename(partial.c_str(), whole.c_str()) != 0)
      copied = os::last_error("make " + whole.string());
    if (!copied) os::remove_tree(partial);
  }
  flock(turn.get(), LOCK_UN);  // A child that was forked meanwhile has the descriptor too.
  return copied;
}

}  // namespace

Dataset::State::~State() {
  const bool was_kept = static_cast<bool>(std::exchange(lock, {}));
  call.cancel();
  if (was_kept && given.empty() && !own_copy) {
    os::TemporaryDirectory::remove(os::TemporaryDirectory::default_parent(), copy_name);
  }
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
    auto made =
        os::TemporaryDirectory::create(os::TemporaryDirectory::default_parent(), state_->copy_name);
    if (!made) return fail(made.error());
    state_->own_copy.emplace(std::move(*made));
  }
  Deadline deadline(wait);
  const fs::path whole = state_->own_copy->path() / "put";
  return copy_once(*state_, whole, deadline).map([&] {
    return (whole / state_->root.filename()).string();
  });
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
  const fs::path normal = fs::path(name).lexically_normal();
  if (normal.is_absolute() || std::ranges::count(normal, "..") > 0) {
    errno = EINVAL;
    return -1;
  }
  if (state_->given.empty()) return open_in_put(*state_, normal);
  return indexed(*state_).snapshot->open(name);
}

Result<std::vector<std::string>> Dataset::files() const {
  const bool is_put = state_->given.empty();
  auto names = is_put ? NodeTree(*state_).list() : indexed(*state_).snapshot->files();
  if (names && is_put) {
    std::erase_if(*names, [](const std::string& path) { return path.ends_with('/'); });
    for (std::string& path : *names) path.erase(0, state_->root.filename().native().size() + 1);
  }
  if (names) std::ranges::sort(*names);
  return names;
}

}  // namespace plasmid
