#include "datasets/client/cover_plan.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "datasets/client/file_traits.h"
#include "os/accounts.h"
#include "os/file_times.h"
#include "wire/manifest.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Entry = wire::Manifest::Entry;
using Kind = wire::Manifest::Kind;

// Reading a file from a server costs about as much as this many more bytes.
constexpr std::uint64_t kBytesForAnOpen = 64 << 10;

// One entry, with all that is under it.
struct Subtree {
  bool is_output = false;
  bool can_be_covered = false;
  bool is_hidden = false;  // By a mount of it, or above it.
  std::size_t files = 0;   // That could each have a mount.
  std::size_t spared = 0;  // Files that would need one, of the master's own, under a whole cover.
  std::uint64_t gain = 0;
};

// `cp -p` and `gzip` give their results the owner and group that they see, if they may, and else
// the caller's own.
bool has_same_readers(const struct stat& copy, const SourceTree::Version& master) {
  const bool is_root = geteuid() == 0;
  if (is_root && (master.mode & S_IROTH) == 0 && copy.st_uid != master.owner) return false;
  if (!depends_on_group(master.mode)) return true;
  if (S_ISDIR(master.mode) && !is_root && master.group == getegid()) return true;
  return copy.st_gid == master.group && master.group != os::overflow_group();
}

// A --group node takes the right to write from group and others, which a cover does anyway.
bool looks_the_same(int tree, const std::string& copy, const Entry& entry,
                    const SourceTree::Version& master) {
  struct stat status{};
  if (fstatat(tree, copy.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) return false;
  if (entry.kind == Kind::kLink) return S_ISLNK(status.st_mode);
  const mode_t other_bits = (status.st_mode ^ entry.mode) & ALLPERMS & ~(S_IWGRP | S_IWOTH);
  if (other_bits != 0 || !has_same_readers(status, master)) return false;
  if (entry.kind == Kind::kDirectory) return S_ISDIR(status.st_mode);
  return entry.kind == Kind::kFile && S_ISREG(status.st_mode) &&
         std::cmp_equal(status.st_size, entry.size) && os::has_mtime(status, entry.modified_ns);
}

// A lock must stay the one that other processes see, and an empty file is likely to be used as one.
bool must_stay_the_masters(const SourceTree& master, std::size_t i, const std::string& path,
                           const os::FileLocks& locks) {
  const Entry& entry = master.manifest().entries[i];
  const SourceTree::Version& version = master.version(i);
  if (entry.kind == Kind::kLink) return false;
  return has_attributes(path) ||
         locks.on(path, version.device(), version.inode()) != os::FileLocks::Kind::kNone ||
         (entry.kind == Kind::kFile &&
          (entry.size == 0 || is_in_use(path, is_on_this_machine(version.kind))));
}

// A program or a library could not be run from a /dev/shm that is mounted with noexec.
bool is_code(int tree, const std::string& copy) {
  std::array<char, 4> start{};
  const os::Fd file(openat(tree, copy.c_str(), O_RDONLY | O_CLOEXEC));
  const ssize_t count = read(file.get(), start.data(), start.size());
  const std::string_view text(start.data(), std::max<ssize_t>(count, 0));
  return text.starts_with("#!") || text == "\177ELF";
}

std::vector<Subtree> survey(const Dataset::State& dataset, const Writable& writable,
                            const os::FileLocks& locks, NodeTree& watcher, const SourceStep& step) {
  const std::vector<Entry>& entries = dataset.master->manifest().entries;
  const std::vector<std::string> copies = dataset.master->manifest().paths();
  const int tree = dataset.lock.get();
  struct statvfs shm{};
  const bool runs_no_code = fstatvfs(tree, &shm) == 0 && (shm.f_flag & ST_NOEXEC) != 0;
  std::vector<Subtree> subtrees(entries.size());
  for (std::size_t i = 0; i < entries.size() && step(0); ++i) {
    const Entry& entry = entries[i];
    const std::string master = dataset.master->master_path(i);
    const auto has_it = [&](const std::string& output) { return is_within(master, output); };
    const auto is_in_it = [&](const std::string& path) { return is_within(path, master); };
    const bool is_directory = entry.kind == Kind::kDirectory;
    if (is_directory) watcher.watch(copies[i]);
    Subtree& own = subtrees[i];
    own.is_output = std::ranges::any_of(writable.outputs, has_it);
    own.can_be_covered = !own.is_output &&
                         looks_the_same(tree, copies[i], entry, dataset.master->version(i)) &&
                         !must_stay_the_masters(*dataset.master, i, master, locks) &&
                         !(is_directory && is_in_it(writable.working_directory)) &&
                         !(is_directory && std::ranges::any_of(writable.outputs, is_in_it)) &&
                         !(runs_no_code && entry.kind == Kind::kFile && is_code(tree, copies[i]));
    own.files = own.can_be_covered && entry.kind == Kind::kFile ? 1 : 0;
    own.spared = !own.can_be_covered && !own.is_output && entry.kind == Kind::kFile ? 1 : 0;
    own.gain = own.files * (entry.size + kBytesForAnOpen);
  }
  for (std::size_t i = entries.size(); i-- > 0;) {
    if (entries[i].is_root()) continue;
    const bool is_spared = entries[i].kind == Kind::kFile && subtrees[i].spared > 0;
    Subtree& parent = subtrees[entries[i].parent];
    parent.can_be_covered = parent.can_be_covered && (subtrees[i].can_be_covered || is_spared);
    parent.spared += subtrees[i].spared;
    parent.files += subtrees[i].files;
    parent.gain += subtrees[i].gain;
  }
  return subtrees;
}

// As few roots as will leave no more mounts than the limit, the fullest first. A directory further
// down is never chosen: `find -xdev` and `rsync -x` would pass over it as another filesystem.
std::vector<std::size_t> choose_whole(const std::vector<Entry>& entries,
                                      const std::vector<Subtree>& subtrees) {
  std::vector<std::size_t> chosen;
  std::size_t mounts = 0;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (!entries[i].is_root()) continue;
    mounts += subtrees[i].files;
    const std::size_t most = std::min(subtrees[i].files, wire::kMostCoveredSingly);
    if (subtrees[i].can_be_covered && subtrees[i].spared + 1 < most) chosen.push_back(i);
  }
  std::ranges::stable_sort(chosen, std::greater(), [&](auto i) { return subtrees[i].files; });
  std::size_t needed = 0;
  while (needed < chosen.size() && mounts > wire::kMostCoveredSingly) {
    mounts -= subtrees[chosen[needed++]].files - 1;
  }
  chosen.resize(needed);
  return chosen;
}

}  // namespace

// An output that is a link may be written through, or replaced.
Writable Writable::of(const std::vector<std::string>& outputs) {
  std::error_code error;
  Writable writable{.outputs = {}, .working_directory = fs::current_path(error)};
  const auto add = [&](const fs::path& real) {
    if (real.is_absolute())
      writable.outputs.push_back(real.has_filename() ? real : real.parent_path());
  };
  for (const std::string& output : outputs) {
    const fs::path path = fs::absolute(output, error);
    add(fs::weakly_canonical(path, error));
    if (fs::is_symlink(path, error))
      add(fs::canonical(path.parent_path(), error) / path.filename());
  }
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    add(fs::read_symlink(fmt::format("/proc/self/fd/{}", stream), error));
  }
  return writable;
}

CoverPlan CoverPlan::of(const Dataset::State& dataset, const Writable& writable,
                        const os::FileLocks& locks, NodeTree& tree, const SourceStep& step) {
  check(dataset.master && dataset.lock, "only a path's copy is mounted over a master copy");
  const std::vector<Entry>& entries = dataset.master->manifest().entries;
  std::vector<Subtree> subtrees = survey(dataset, writable, locks, tree, step);
  CoverPlan plan{.mounts = choose_whole(entries, subtrees), .left_out = {}};
  for (const std::size_t i : plan.mounts) subtrees[i].is_hidden = true;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    Subtree& own = subtrees[i];
    own.is_hidden = own.is_hidden || (!entry.is_root() && subtrees[entry.parent].is_hidden);
    if (own.is_hidden && !own.can_be_covered) plan.spared.push_back(i);
    if ((own.is_hidden && own.can_be_covered) || own.is_output) continue;
    const bool has_bytes = entry.kind == Kind::kFile && entry.size > 0;
    if (has_bytes && own.can_be_covered) plan.mounts.push_back(i);
    if ((has_bytes && !own.can_be_covered) || entry.kind == Kind::kOther)
      plan.left_out.push_back(i);
  }
  if (plan.mounts.size() > wire::kMostCoveredSingly) {
    std::ranges::stable_sort(plan.mounts, std::greater(), [&](auto i) { return subtrees[i].gain; });
    const auto rest = plan.mounts.begin() + wire::kMostCoveredSingly;
    plan.left_out.insert(plan.left_out.begin(), rest, plan.mounts.end());
    plan.mounts.erase(rest, plan.mounts.end());
  }
  return plan;
}

}  // namespace plasmid
