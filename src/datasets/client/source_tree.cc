#include "datasets/client/source_tree.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "datasets/client/apart.h"
#include "os/process.h"
#include "os/processes.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

// By default, the kernel takes a lease from its holder 45 s after asking for it.
constexpr Duration kLongestLeaseBreak = std::chrono::seconds(60);
constexpr Duration kBetweenLooks = std::chrono::milliseconds(5);

// Bytes that are read one after another may never have been there together. Two readings that agree
// rule that out, unless a writer keeps going back to earlier bytes. If that writer cannot be seen,
// each further reading still makes a mixture several times less likely.
constexpr int kReadingsUnderAWriter = 16;
constexpr Duration kLongestRereading = std::chrono::seconds(1);

bool is_unlinked(const os::Fd& file) {
  struct stat status{};
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace

// One load's reading of the files.
class SourceTree::Loader {
 public:
  Loader(const SourceTree& tree, const os::DatasetHome& home, const fs::path& directory,
         const Step& step)
      : tree_(tree), home_(home), directory_(directory), step_(step) {}

  // If the node has taken its files away, it has given up this load, and will say what to do
  // instead. The small files follow the manifest in the order of their entries.
  Result<bool> copy() {
    const wire::Manifest& manifest = tree_.manifest_;
    const os::Fd pack = open_part(0);
    if (!pack || !os::write_all(pack.get(), manifest.encode())) return cannot_write();
    const wire::Manifest::Plan plan = manifest.plan();
    for (std::size_t i = 0; i < manifest.entries.size(); ++i) {
      if (!manifest.entries[i].has_own_bytes()) continue;
      const std::uint32_t part = plan.places[i].part;
      const os::Fd own = part == 0 ? os::Fd() : open_part(part);
      if (part != 0 && !own) return cannot_write();
      bool is_given_up = false;
      Result<bool> is_same = read(i, [&](Bytes bytes) -> Result<> {
        is_given_up = is_unlinked(pack);
        if (is_given_up) return fail(ErrorCode::kCancelled, "the load was given up");
        if (!os::write_all(part == 0 ? pack.get() : own.get(), bytes)) return write_error();
        return step_(bytes.size());
      });
      if (is_given_up) {
        // If it was a cleaner that unlinked the pack, the node must not take this load for whole.
        const Buffer unsound = wire::Manifest().encode();
        if (pwrite(pack.get(), unsound.data(), unsound.size(), 0) > 0) errno = ENOENT;
        return cannot_write();
      }
      if (!is_same || !*is_same) return is_same;
    }
    return reread();
  }

 private:
  os::Fd open_part(std::uint32_t part) const {
    return home_.open_to_fill(directory_ / std::to_string(part));
  }

  tl::unexpected<Error> write_error() const {
    return os::last_error("write to " + (home_.path() / directory_).string());
  }

  Result<bool> cannot_write() const {
    if (errno != ENOENT) return write_error();
    if (home_.is_in_place()) return true;
    return fail(ErrorCode::kSystem, "the node has ended, or something has cleaned /dev/shm");
  }

  // False if the file is not the one that was scanned, or has other bytes than when last read.
  Result<bool> read(std::size_t entry, const SourceReader::Take& take) {
    const fs::path path = tree_.master_path(entry);
    const Result<os::Fd> fd = open_to_read(path, step_);
    if (!fd) return fail(fd.error());
    struct statx status{};
    if (!look_at(fd->get(), "", AT_EMPTY_PATH, status)) return unreadable(path);
    if (status_of(status) != tree_.versions_[entry].status) return false;
    const SourceReader::File file{path, fd->get(), status, tree_.versions_[entry].kind};
    if (auto waited = reader_.wait_for_writes(file, step_); !waited) return fail(waited.error());
    if (shows_changes(file.kind)) return reader_.read(file, take).map([] { return true; });

    may_have_writer_ |= file.kind != Filesystem::Kind::kMemory || !has_no_writer(file.fd);
    std::uint64_t sum = 0;
    const auto add_and_take = [&](Bytes bytes) {
      sum = chain(sum, bytes);
      return take(bytes);
    };
    return reader_.read(file, add_and_take).map([&] {
      return checksums_.try_emplace(entry, sum).first->second == sum;
    });
  }

  Result<bool> read_all_again() {
    for (const auto& [entry, sum] : checksums_) {
      Result<bool> is_same = read(entry, [this](Bytes /*bytes*/) { return step_(0); });
      if (!is_same || !*is_same) return is_same;
    }
    return true;
  }

  // Only a put copies files whose times may hide a change. It is a write through a mapping that
  // they hide, so a reading is of one moment if no process that has one ran during it.
  Result<bool> reread() {
    Result<bool> is_same = read_all_again();
    if (!is_same || !*is_same || !may_have_writer_) return is_same;
    std::set<std::pair<dev_t, ino_t>> files;
    for (const auto& [entry, sum] : checksums_) {
      files.emplace(tree_.versions_[entry].device(), tree_.versions_[entry].inode());
    }
    const std::vector<pid_t> writers = os::processes_mapping(files);
    const Time until = os::now() + kLongestRereading;
    bool have_rested = false;
    for (int done = 0;
         done == 0 || ((done < kReadingsUnderAWriter || !have_rested) && os::now() < until);
         ++done) {
      const std::optional<std::string> turns = os::turns_of(writers);
      if (is_same = read_all_again(); !is_same || !*is_same) return is_same;
      have_rested |= turns && turns == os::turns_of(writers);
    }
    if (have_rested) return std::ranges::includes(writers, os::processes_mapping(files));
    return refuse(
        tree_.master_path(0),
        fmt::format("it may be changing: pid {} has it mapped for writing, and keeps running",
                    fmt::join(writers, " or ")));
  }

  const SourceTree& tree_;
  const os::DatasetHome& home_;
  const fs::path& directory_;
  const Step& step_;
  SourceReader reader_;
  std::map<std::size_t, std::uint64_t> checksums_;  // By entry.
  bool may_have_writer_ = false;
};

// The path may lead to a pipe by now, so the open must not block. It then fails if a file server
// has a write lease on the file, but does tell that server to give the lease up.
Result<os::Fd> SourceTree::open_to_read(const fs::path& path, const Step& step) {
  for (const Time until = os::now() + kLongestLeaseBreak;;) {
    os::Fd file(open(path.c_str(), kToReadMaster));
    if (file) return file;
    if (errno != EWOULDBLOCK) return unreadable(path);
    if (os::now() >= until) return refuse(path, "another process keeps a lease on it");
    std::this_thread::sleep_for(kBetweenLooks);
    if (auto stepped = step(0); !stepped) return fail(stepped.error());
  }
}

fs::path SourceTree::master_path(std::size_t entry) const {
  const wire::Manifest::Entry& own = manifest_.entries.at(entry);
  return own.is_root() ? roots_.at(entry) : master_path(own.parent) / own.name;
}

bool SourceTree::Version::looks_like(const Version& other) const {
  return std::tie(status[3], status[4], mode, owner, group) ==
         std::tie(other.status[3], other.status[4], other.mode, other.owner, other.group);
}

SourceTree::Version SourceTree::version_at(const fs::path& path) {
  struct statx status{};
  look_at(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, status);
  return version_of(status);
}

SourceTree::Version SourceTree::present_version(std::size_t entry) const {
  struct statx status{};
  const int flags = terms_.purpose == Purpose::kPut ? 0 : AT_SYMLINK_NOFOLLOW;
  const bool is_there = look_at(AT_FDCWD, master_path(entry).c_str(), flags, status);
  return is_there ? version_of(status) : Version();
}

Result<bool> SourceTree::copy_to(const os::DatasetHome& home, const fs::path& directory,
                                 const Step& step) const {
  bool is_sound = false;
  const auto work = [&](const Step& own) {
    return copy_and_compare(home, directory, own).map([&](bool is_same) { is_sound = is_same; });
  };
  return run_apart(home.descriptor(), step, work).map([&] { return is_sound; });
}

// A file that cannot be read may have been removed, which is only a change.
Result<bool> SourceTree::copy_and_compare(const os::DatasetHome& home, const fs::path& directory,
                                          const Step& step) const {
  Result<bool> copied = wait_until_changes_show(step).and_then(
      [&] { return Loader(*this, home, directory, step).copy(); });
  // The scans before and after show that all else was as it is now.
  if (Result<bool> in_place = ways_.are_in_place(step); !in_place || !*in_place) return in_place;
  const Result<SourceTree> again = scan_from(roots_.at(0), terms_, step);
  if (!again) return fail(again.error());
  return again->key_ == key_ && again->route_ == route_ ? copied : false;
}

// A second change in the same tick as the last would leave the key as it is. So nothing is read
// until that tick is over, and from then on every change shows.
Result<> SourceTree::wait_until_changes_show(const Step& step) const {
  while (os::now() < settled_at_) {
    std::this_thread::sleep_until(std::min(settled_at_, os::now() + kBetweenLooks));
    if (auto stepped = step(0); !stepped) return stepped;
  }
  return {};
}

}  // namespace plasmid
