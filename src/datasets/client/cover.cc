#include "plasmid/cover.h"

#include <fmt/core.h>

#include <thread>

#include "datasets/client/apart.h"
#include "datasets/client/cover_state.h"

namespace plasmid {
namespace {

// No forked process finds a part of it, or has its own copy replaced, as a file's rename would do.
Result<> copy_whole(const CoveredInput& put, const std::filesystem::path& to, Deadline& deadline) {
  std::error_code error;
  std::filesystem::create_directories(to.parent_path(), error);
  static std::atomic<unsigned> count = 0;
  const auto unfinished = to.parent_path() / fmt::format(".copy-{}-{}", getpid(), count++);
  Result<> copied =
      NodeTree(put.dataset.state())
          .copy(to.lexically_relative(put.place), unfinished, NodeTree::Modes::kReadOnly, deadline);
  if (!copied) return copied;
  const bool is_named = link(unfinished.c_str(), to.c_str()) == 0 ||
                        (errno != EEXIST && rename(unfinished.c_str(), to.c_str()) == 0);
  if (!is_named && !std::filesystem::exists(to, error))
    return os::last_error("make " + to.string());
  unlink(unfinished.c_str());
  return {};
}

}  // namespace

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

Result<> Cover::State::find_change(Depth depth, const SourceStep& step) {
  const int root = mounts ? mounts->root() : -1;
  for (CoveredInput& input : inputs) {
    if (!input.master) continue;
    if (auto checked = input.master->check(root, seen, step); !checked) return checked;
  }
  for (const auto& [place, put] : puts) {
    if (auto checked = put.check(root, place); !checked) return checked;
  }
  for (const auto& [place, put] : copied_out) {
    if (auto checked = put.check(-1, place); !checked) return checked;
  }
  if (seen.of_directories == true)
    return fail(ErrorCode::kInvalidArgument, "an input was renamed while the command ran");
  if (depth == Depth::kTimes) return {};
  const auto compare = [&](const ByteCheck& files, int from) -> Result<> {
    const Result<std::string> changed = files.find_changed(from, step);
    if (!changed) return fail(ErrorCode::kNodeUnreachable, changed.error().message);
    if (changed->empty()) return {};
    return copy_changed(*changed, from < 0 ? "$TMPDIR" : "/dev/shm");
  };
  return compare(bytes, root).and_then([&] { return compare(bytes_copied_out, -1); });
}

// A forked process may have made the copy, and have let its programs at it.
Result<> Cover::State::watch_copy(const CoveredInput& put, bool is_new, const SourceStep& step) {
  if (copied_out.contains(put.place)) return {};
  NodeTree tree(put.dataset.state());
  const Result<std::vector<std::string>> entries = tree.list();
  if (!entries) return fail(entries.error());
  if (!is_new && !tree.matches(put.place)) return copy_changed(put.top, put.place.native());
  std::vector<ByteCheck::Given> given;
  for (const std::string& entry : *entries) given.push_back({entry, put.place / entry});
  const auto hash = [&](const SourceStep& own) {
    return bytes_copied_out.add(put.place, std::move(given), own);
  };
  return run_apart(-1, step, hash).map([&] {
    copied_out.emplace(put.place, PutCheck::on_disk(put.place, *entries));
  });
}

// Fails only if it could not look.
Result<> Cover::State::update_verdict(Depth depth, const SourceStep& step) {
  if (verdict && scratch && !scratch->is_in_place()) {
    verdict = fail(
        ErrorCode::kSystem,
        fmt::format("something removed {} while its files were in use", scratch->path().string()));
  }
  for (const CoveredInput& input : inputs) {
    if (verdict && input.has_whole_directory) verdict = input.tree.check();
  }
  if (!verdict || (inputs.empty() && puts.empty())) return {};
  seen = {renames.of_directories.has_seen_one(), renames.of_files.has_seen_one()};
  Result<> found;
  const auto look = [&](const SourceStep& own) {
    found = find_change(depth, own);
    const bool is_unknown = !found && found.error().code == ErrorCode::kNodeUnreachable;
    return is_unknown ? fail(ErrorCode::kSystem, found.error().message) : Result<>();
  };
  return run_apart(mounts ? mounts->root() : -1, step, look).map([&] { verdict = found; });
}

void Cover::State::uncover_locked() {
  if (!verdict || !mounts || inputs.size() == puts.size()) return;
  const os::FileLocks locks;
  for (CoveredInput& input : inputs) {
    if (!verdict || !input.master) continue;
    verdict =
        input.master->newly_locked(locks, *mounts).map([&](const std::vector<std::string>& locked) {
          for (const std::string& path : locked) mounts->uncover(path);
        });
  }
}

// A child that was forked during another thread's turn does not wait for it.
Result<> Cover::State::in_turn(const Wait& wait,
                               const std::function<Result<>(const SourceStep&)>& work) {
  Deadline deadline(wait);
  const SourceStep step = steps_within(deadline);
  while (checker.exchange(getpid()) == getpid()) {
    if (auto stepped = step(0); !stepped) return stepped;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  Result<> done = work(step);
  checker = 0;
  return done;
}

Result<> Cover::check(const Wait& wait) const {
  return state_->in_turn(wait, [this](const SourceStep& step) {
    return state_->update_verdict(State::Depth::kBytes, step).and_then([this] {
      return state_->verdict;
    });
  });
}

Result<> Cover::refresh(const Wait& wait) {
  return state_->in_turn(wait, [this](const SourceStep& step) {
    state_->uncover_locked();
    Result<> looked = state_->update_verdict(State::Depth::kTimes, step);
    return looked || looked.error().code == ErrorCode::kSystem ? state_->verdict : looked;
  });
}

std::vector<pid_t> Cover::processes() const {
  return state_->mounts ? state_->mounts->processes() : std::vector<pid_t>();
}

Result<> Cover::copy_out(const std::string& path, const Wait& wait) {
  Deadline deadline(wait);
  for (const CoveredInput& put : state_->inputs) {
    if (put.place.empty()) continue;
    const std::string root = put.place / put.dataset.state().root.filename();
    if (!is_within(root, path) && !is_within(path, root)) continue;
    const std::filesystem::path to = is_within(root, path) ? root : path;
    Result<> copied = state_->in_turn(wait, [&](const SourceStep& step) {
      std::error_code error;
      const bool is_new = !std::filesystem::exists(to, error);
      return (is_new ? copy_whole(put, to, deadline) : Result<>()).and_then([&] {
        return to == root ? state_->watch_copy(put, is_new, step) : Result<>();
      });
    });
    if (!copied) return copied;
  }
  return {};
}

void Cover::release() {
  if (state_->mounts && getpid() == state_->creator) {
    std::vector<std::string> trees;
    for (const CoveredInput& input : state_->inputs) {
      if (input.has_whole_directory)
        trees.push_back(input.dataset.state().root.parent_path().filename());
    }
    std::vector<pid_t> others;  // Afterwards, one of them may be in a mount that it does not list.
    if (state_->keeper) others = state_->mounts->processes_with_copies(trees);
    const bool is_in_use = state_->mounts->unbind_all();
    if (state_->keeper && (is_in_use || !others.empty())) state_->keeper->leave_for(others);
  }
  state_->keeper.reset();
  state_->mounts.reset();
  state_->inputs.clear();
  state_->puts.clear();
  state_->bytes = {};
  state_->copied_out.clear();
  state_->bytes_copied_out = {};
  state_->renames = {};
}

}  // namespace plasmid
