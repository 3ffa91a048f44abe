// An open dataset, as its user sees it.
#include <fmt/core.h>
#include <unistd.h>

#include "client/dataset_state.h"
#include "os/dataset_home.h"
#include "wire/manifest.h"

namespace plasmid {

Dataset::State::~State() {
  const bool was_kept = static_cast<bool>(std::exchange(lock, {}));
  call.cancel();
  if (was_kept) os::sweep_datasets(root.parent_path().parent_path());
}

Dataset::Dataset(std::unique_ptr<State> state) : state_(std::move(state)) {}
Dataset::Dataset(Dataset&&) noexcept = default;
Dataset& Dataset::operator=(Dataset&&) noexcept = default;
Dataset::~Dataset() = default;

// Once a cleaner has removed the directory, its name may be another user's. A descriptor cannot
// always serve instead, since containers cannot follow it.
std::string Dataset::path() const {
  const std::filesystem::path& root = state_->root;
  if (os::is_named(root.parent_path(), state_->lock)) return root;
  return fmt::format("/proc/{}/fd/{}/{}", getpid(), state_->lock.get(), root.filename().string());
}

std::uint64_t Dataset::entries() const { return state_->entries; }

bool Dataset::has_exactly(const std::vector<std::string>& paths) const {
  return paths.size() == state_->entries && wire::digest_of_paths(paths) == state_->digest;
}

}  // namespace plasmid
