#include "datasets/client/cover_check.h"

#include <fmt/core.h>

#include <cstring>
#include <ranges>
#include <set>

#include "base/units.h"
#include "datasets/client/file_traits.h"
#include "datasets/client/node_tree.h"
#include "os/file_times.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using Kind = wire::Manifest::Kind;
using LockKind = os::FileLocks::Kind;

tl::unexpected<Error> master_changed(const fs::path& path) {
  return fail(
      ErrorCode::kInvalidArgument,
      path.string() + " changed while the command ran, so what it has made may be out of date");
}

tl::unexpected<Error> vain_lock(const fs::path& path) {
  return fail(ErrorCode::kInvalidArgument,
              path.string() +
                  " was locked under a cover, which keeps nobody else out: name it as writable");
}

bool has_same_bytes(const fs::path& path, Filesystem::Kind kind, const os::Fd& copy,
                    const SourceStep& step) {
  const os::Fd master(open(path.c_str(), kToReadMaster));
  struct statx status{};
  if (!master || !look_at(master.get(), "", AT_EMPTY_PATH, status)) return false;
  Buffer ours;
  const auto compare = [&](Bytes theirs) -> Result<> {
    ours.resize(theirs.size());
    if (read(copy.get(), ours.data(), ours.size()) != std::ssize(ours) ||
        (!ours.empty() && std::memcmp(ours.data(), theirs.data(), ours.size()) != 0)) {
      return master_changed(path);
    }
    return step(0);
  };
  SourceReader reader;
  const SourceReader::File file{path, master.get(), status, kind};
  return reader.wait_for_writes(file, step) && reader.read(file, compare);
}

}  // namespace

tl::unexpected<Error> copy_changed(std::string_view name, std::string_view where) {
  return fail(ErrorCode::kSystem,
              fmt::format("something changed {} in {} while it was in use", name, where));
}

CopyStamp CopyStamp::of(int directory, const std::string& name) {
  struct stat status{};
  fstatat(directory, name.c_str(), &status, AT_SYMLINK_NOFOLLOW);
  return {status.st_dev,
          status.st_ino,
          {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec},
          status.st_nlink,
          {status.st_ctim.tv_sec, status.st_ctim.tv_nsec}};
}

PathCheck::PathCheck(const SourceTree& master, int tree, const std::vector<std::size_t>& mounts,
                     const std::vector<std::size_t>& spared)
    : master_(master),
      tree_(fmt::format("/proc/self/fd/{}/", tree)),
      copies_(master.manifest().paths()),
      children_(master.manifest().entries.size()) {
  std::vector<bool> is_hidden(copies_.size());
  for (const std::size_t mount : mounts) {
    is_hidden[mount] = true;
    for (fs::path above = master.master_path(mount).parent_path();
         above.has_filename() && !way_.contains(above); above = above.parent_path()) {
      way_.emplace(above, SourceTree::version_at(above));
    }
  }
  for (std::size_t i = 0; i < copies_.size(); ++i) {
    const wire::Manifest::Entry& entry = master.manifest().entries[i];
    if (!entry.is_root()) ++children_[entry.parent];
    if (!entry.is_root() && is_hidden[entry.parent]) is_hidden[i] = true;
    if (!is_hidden[i]) continue;
    if (std::ranges::binary_search(spared, i)) {
      spared_.push_back(i);
      continue;
    }
    const CopyStamp copy = CopyStamp::of(tree, copies_[i]);
    hidden_.push_back({i, {copy.device, copy.inode}, master.version(i), copy});
    const timespec time = os::timespec_of_mtime(entry.modified_ns);
    hidden_.back().copy.size_and_mtime = {static_cast<std::int64_t>(entry.size), time.tv_sec,
                                          time.tv_nsec};
  }
  std::ranges::reverse(hidden_);  // So that an error names a file, and not just its directory.
}

void PathCheck::watch(const std::vector<std::size_t>& mounts,
                      Renames<os::RenameWatch>& renames) const {
  for (const auto& [path, version] : way_) {
    if (access(path.c_str(), R_OK) == 0) renames.of_directories.add_directory(path, false);
  }
  for (const std::size_t mount : mounts) renames.of_files.add_name(master_.master_path(mount));
  for (const Hidden& each : hidden_) {
    if (S_ISDIR(each.master.mode))
      renames.of_directories.add_directory(master_.master_path(each.entry), true);
  }
}

std::vector<ByteCheck::Given> PathCheck::given() const {
  std::vector<ByteCheck::Given> all;
  all.reserve(hidden_.size());
  for (const Hidden& each : hidden_)
    all.push_back({copies_[each.entry], master_.master_path(each.entry)});
  return all;
}

Result<SourceTree::Version> PathCheck::look_again(std::size_t entry) const {
  const SourceTree::Version now = master_.present_version(entry);
  if (now.mode != 0 || errno == ENOENT || errno == ENOTDIR || errno == ESTALE) return now;
  return fail(ErrorCode::kNodeUnreachable,
              os::last_error("check " + master_.master_path(entry).string()).value().message);
}

Result<> PathCheck::check(int root, Renames<std::optional<bool>> seen, const SourceStep& step) {
  seen_ = seen;
  master_.refresh_names();
  for (const std::size_t file : spared_) {
    const Result<SourceTree::Version> now = look_again(file);
    if (!now) return fail(now.error());
    if (now->inode() != master_.version(file).inode()) {
      return master_changed(master_.master_path(file));
    }
  }
  for (Hidden& hidden : hidden_) {
    if (auto stepped = step(0); !stepped) return stepped;
    const wire::Manifest::Entry& entry = master_.manifest().entries[hidden.entry];
    if (entry.kind == Kind::kFile) {
      if (auto checked = check_file(hidden, root, step); !checked) return checked;
      continue;
    }
    const Result<SourceTree::Version> now = look_again(hidden.entry);
    if (!now) return fail(now.error());
    if (now->status == hidden.master.status) continue;
    const fs::path path = master_.master_path(hidden.entry);
    std::error_code error;
    if (!now->looks_like(master_.version(hidden.entry)) || has_attributes(path) ||
        may_have_been_away(path, hidden.master, *now) ||
        (entry.kind == Kind::kLink ? fs::read_symlink(path, error) != entry.link
                                   : !has_same_entries(hidden.entry))) {
      return master_changed(path);
    }
    hidden.master = *now;
  }
  return check_way();
}

// A rename takes a mount along, and programs find whatever takes its place. Once it is undone, all
// that shows is a new ctime, as after a `chmod`. So it takes a rename that was seen, or where
// none could be, a parent that was written at that very time.
bool PathCheck::may_have_been_away(const fs::path& path, const SourceTree::Version& then,
                                   const SourceTree::Version& now) const {
  constexpr Duration kLongestRename = std::chrono::milliseconds(20);
  if (now.changed() == then.changed() || now.mode == 0) return false;
  if (seen_.of_directories == true) return true;
  const std::optional<bool> was_seen = S_ISDIR(now.mode) ? seen_.of_directories : seen_.of_files;
  if (was_seen == false) return false;
  const SourceTree::Version parent = SourceTree::version_at(path.parent_path());
  if (was_seen) return parent.changed() >= now.changed() - kLongestRename;
  return now.looks_like(then) && now.names == then.names &&
         std::chrono::abs(parent.modified() - now.changed()) <= kLongestRename;
}

Result<> PathCheck::check_way() {
  for (auto& [path, then] : std::views::reverse(way_)) {
    const SourceTree::Version now = SourceTree::version_at(path);
    if (may_have_been_away(path, std::exchange(then, now), now)) return master_changed(path);
  }
  return {};
}

// `rsync -a` puts a directory's time back. Each entry that it had is checked by itself.
bool PathCheck::has_same_entries(std::size_t directory) const {
  std::size_t count = 0;
  std::error_code error;
  for (fs::directory_iterator next(master_.master_path(directory), error);
       !error && next != end(next); next.increment(error)) {
    ++count;
  }
  return !error && count == children_[directory];
}

// The copy is looked up through its mount, since the node may have given its name to a new file.
// A master that is replaced takes the mount with it, and the name is then all that is left.
// A new hard link or the node's mending changes a ctime and no result, so the bytes then decide.
Result<> PathCheck::check_file(Hidden& file, int root, const SourceStep& step) const {
  const fs::path path = master_.master_path(file.entry);
  const SourceTree::Version& then = master_.version(file.entry);
  if (then.kind == Filesystem::Kind::kOtherNetwork) {
    send_writes(os::Fd(open(path.c_str(), kToReadMaster)).get());
  }
  const CopyStamp copy = CopyStamp::of(root, path.relative_path());
  const Result<SourceTree::Version> now = look_again(file.entry);
  if (!now) return fail(now.error());
  const bool is_master_touched = now->status != file.master.status;
  const bool shows_master = copy.device == now->device();
  if (!is_master_touched && (shows_master || copy == file.copy)) return {};
  const bool has_lost_mount = shows_master && !file.was_locked;
  if (has_lost_mount || !now->looks_like(then) || has_attributes(path) ||
      may_have_been_away(path, file.master, *now)) {
    return master_changed(path);
  }
  const std::string way =
      shows_master ? tree_ + copies_[file.entry] : path.relative_path().string();
  const os::Fd shown(openat(root, way.c_str(), kToReadMaster));
  if (copy.size_and_mtime != file.copy.size_and_mtime ||
      !has_same_bytes(path, then.kind, shown, step)) {
    return is_master_touched ? master_changed(path) : copy_changed(copies_[file.entry]);
  }
  file.master = *now;
  file.copy = copy;
  return {};
}

Result<std::vector<std::string>> PathCheck::newly_locked(const os::FileLocks& locks,
                                                         const os::MountNamespace& cover) {
  std::vector<std::string> locked;
  for (Hidden& hidden : hidden_) {
    const SourceTree::Version& master = hidden.master;
    const auto [device, inode] = hidden.mounted;
    const pid_t excluder = locks.excluder_of(device, inode);
    if (excluder == 0 && !locks.may_have(master.inode())) continue;
    const fs::path path = master_.master_path(hidden.entry);
    const LockKind outside = locks.on(path, master.device(), master.inode());
    const auto [weaker, stronger] = std::minmax({outside, locks.on({}, device, inode)});
    if ((weaker != LockKind::kNone && stronger == LockKind::kExclusive) ||
        (excluder != 0 && std::ranges::count(cover.processes(), excluder) > 0)) {
      return vain_lock(path);
    }
    if (outside != LockKind::kNone && !std::exchange(hidden.was_locked, true))
      locked.push_back(path);
  }
  return locked;
}

PutCheck::PutCheck(int directory, const std::vector<std::string>& names, bool is_in_memory)
    : is_in_memory_(is_in_memory) {
  for (const std::string& name : names) entries_.emplace_back(name, CopyStamp::of(directory, name));
}

// Something may have written to a file since the node hashed it.
Result<PutCheck> PutCheck::in_memory(int directory, const std::vector<std::string>& names) {
  PutCheck made(directory, names, true);
  for (const std::string& name : names) {
    struct stat status{};
    fstatat(directory, name.c_str(), &status, 0);
    if (!name.ends_with('/') && !is_finished_file(status)) return copy_changed(name);
  }
  return made;
}

PutCheck PutCheck::on_disk(const std::string& directory, const std::vector<std::string>& names) {
  return {os::Fd(open(directory.c_str(), O_PATH | O_CLOEXEC)).get(), names, false};
}

std::uint64_t PutCheck::bytes() const {
  std::set<ino_t> counted;
  std::uint64_t sum = 0;
  for (const auto& [name, stamp] : entries_) {
    if (!name.ends_with('/') && counted.insert(stamp.inode).second) sum += stamp.size_and_mtime[0];
  }
  return sum;
}

// A ctime also changes when a cleaner takes a mounted file's name, or a program links to a copy.
Result<> PutCheck::check(int root, const std::string& place) const {
  const std::string way = root < 0 ? place : '.' + place;
  const os::Fd directory(openat(root, way.c_str(), O_PATH | O_CLOEXEC));
  for (const auto& [name, then] : entries_) {
    const CopyStamp now = CopyStamp::of(directory.get(), name);
    const bool is_written = now.size_and_mtime != then.size_and_mtime ||
                            (is_in_memory_ && now.names == then.names && now.ctime != then.ctime);
    if (now.inode != then.inode || (is_written && !name.ends_with('/'))) {
      return is_in_memory_ ? copy_changed(name) : copy_changed(name, place);
    }
  }
  return {};
}

}  // namespace plasmid
