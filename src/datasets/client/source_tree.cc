#include "datasets/client/source_tree.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "datasets/client/apart.h"
#include "datasets/client/file_leases.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

// By default, the kernel takes a lease from its holder 45 s after asking for it.
constexpr Duration kLongestLeaseBreak = std::chrono::seconds(60);
constexpr Duration kBetweenLooks = std::chrono::milliseconds(5);

// A child that another thread has forked keeps a file open until it starts its program.
constexpr Duration kLongestWaitForWriter = std::chrono::milliseconds(200);
constexpr Duration kBetweenLooksAtLeases = std::chrono::milliseconds(250);

tl::unexpected<Error> may_be_written(const fs::path& path) {
  std::string_view why = "its filesystem cannot tell whether anything writes it: copy it first";
  if (errno == EAGAIN) why = "a process has it open for writing: close it, or copy it first";
  if (errno == EACCES) why = "only its owner can tell whether anything writes it: copy it first";
  if (errno == EMFILE)
    why = "each such file takes a descriptor: raise `ulimit -n`, or put a copy on a disk";
  return refuse(path, fmt::format("its times could hide a change, and {}", why));
}

bool is_unlinked(const os::Fd& file) {
  struct stat status{};
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

}  // namespace

// One load's reading of the files.
class SourceTree::Loader {
 public:
  Loader(const SourceTree& tree, const Destination& to, const Step& step)
      : tree_(tree), to_(to), step_(step), desk_(to.desk_client(step)) {}

  // If the node has taken its files away, it has given up this load, and will say what to do
  // instead. The small files follow the manifest in the order of their entries.
  Result<bool> copy() {
    if (Result<bool> held = keep_writers_out(); !held || !*held) return held;
    const wire::Manifest& manifest = tree_.manifest_;
    const os::Fd pack = to_.open_part(0, step_);
    if (!pack || !os::write_all(pack.get(), manifest.encode())) return cannot_write();
    const wire::Manifest::Plan plan = manifest.plan();
    for (std::size_t i = 0; i < manifest.entries.size(); ++i) {
      if (!manifest.entries[i].has_own_bytes()) continue;
      const std::uint32_t part = plan.places[i].part;
      const os::Fd own = part == 0 ? os::Fd() : to_.open_part(part, step_);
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
  tl::unexpected<Error> write_error() const {
    return os::last_error("write to " + to_.directory.string());
  }

  Result<bool> cannot_write() const {
    if (errno != ENOENT) return write_error();
    if (to_.home == nullptr || to_.home->is_in_place()) return true;
    return fail(ErrorCode::kSystem, "the node has ended, or something has cleaned /dev/shm");
  }

  // False if the file is not the one that was scanned, or has other bytes than when last read.
  Result<bool> read(std::size_t entry, const SourceReader::Take& take) {
    const fs::path path = tree_.master_path(entry);
    const Filesystem::Kind kind = tree_.versions_[entry].kind;
    // SMB chooses its way to read when the file is opened, and only then is a FUSE server told.
    const int flags = kind == Filesystem::Kind::kOtherNetwork ? O_DIRECT : 0;
    const Result<os::Fd> fd = open_to_read(path, step_, flags);
    if (!fd) return fail(fd.error());
    struct statx status{};
    if (!look_at(fd->get(), "", AT_EMPTY_PATH, status)) return unreadable(path);
    if (status_of(status) != tree_.versions_[entry].status) return false;
    const SourceReader::File file{path, fd->get(), status, kind};
    if (auto waited = reader_.wait_for_writes(file, step_); !waited) return fail(waited.error());
    if (shows_changes(file.kind)) return reader_.read(file, take).map([] { return true; });

    std::uint64_t sum = 0;
    const auto add_and_take = [&](Bytes bytes) {
      sum = chain(sum, bytes);
      if (os::now() >= next_look_) {  // A writer waits for as long as the leases are kept.
        has_writer_ = !leases_.are_intact();
        next_look_ = os::now() + kBetweenLooksAtLeases;
      }
      return has_writer_ ? fail(ErrorCode::kCancelled, "a writer has come") : take(bytes);
    };
    const Result<> done = reader_.read(file, add_and_take);
    if (has_writer_) return false;
    return done.map([&] { return checksums_.try_emplace(entry, sum).first->second == sum; });
  }

  // Only a put copies files whose times may hide a change. A frozen writer looks just like one that
  // writes in step with the readings, so there must be none. False if a file has been replaced.
  Result<bool> keep_writers_out() {
    for (std::size_t i = 0; i < tree_.versions_.size(); ++i) {
      const Version& version = tree_.versions_[i];
      if (tree_.manifest_.entries[i].size == 0 || !hides_writers(version.kind) ||
          !tree_.manifest_.entries[i].has_own_bytes()) {
        continue;
      }
      const fs::path path = tree_.master_path(i);
      errno = EINVAL;
      if (version.kind == Filesystem::Kind::kStacked) return may_be_written(path);
      for (const Time until = os::now() + kLongestWaitForWriter;;) {
        if (auto stepped = step_(0); !stepped) return fail(stepped.error());
        os::Fd file = leases_.open(AT_FDCWD, path.c_str());
        if (!file && errno == ENOENT) return false;
        struct statx status{};
        if (file && look_at(file.get(), "", AT_EMPTY_PATH, status)) {
          if (status.stx_ino != version.inode()) return false;
          if (leases_.add(std::move(file)) && leases_.flush()) break;
        }
        if (errno != EAGAIN || os::now() >= until) return may_be_written(path);
        std::this_thread::sleep_for(kBetweenLooks);
      }
    }
    return true;
  }

  // No lease stops a device, or another client of a file server.
  Result<bool> reread() {
    for (const auto& [entry, sum] : checksums_) {
      Result<bool> is_same = read(entry, [this](Bytes /*bytes*/) { return step_(0); });
      if (!is_same || !*is_same) return is_same;
    }
    return leases_.are_intact();
  }

  const SourceTree& tree_;
  const Destination& to_;
  const Step& step_;
  os::DeskClient desk_;
  FileLeases leases_{desk_};
  Time next_look_;
  bool has_writer_ = false;
  SourceReader reader_;
  std::map<std::size_t, std::uint64_t> checksums_;  // By entry.
};

// The path may lead to a pipe by now, so the open must not block. It then fails if a file server
// has a write lease on the file, but does tell that server to give the lease up.
Result<os::Fd> SourceTree::open_to_read(const fs::path& path, const Step& step, int flags) {
  for (const Time until = os::now() + kLongestLeaseBreak;;) {
    os::Fd file(open(path.c_str(), kToReadMaster | flags));
    if (file) return file;
    if (errno != EWOULDBLOCK) return unreadable(path);
    if (os::now() >= until) return refuse(path, "another process keeps a lease on it");
    std::this_thread::sleep_for(kBetweenLooks);
    if (auto stepped = step(0); !stepped) return fail(stepped.error());
  }
}

fs::path SourceTree::master_path(std::size_t entry) const {
  const wire::Manifest::Entry& own = manifest_.entries.at(entry);
  return own.is_root() ? root_ : master_path(own.parent) / own.name;
}

SourceTree::Version SourceTree::version_at(const fs::path& path) {
  struct statx status{};
  look_at(AT_FDCWD, path.c_str(), 0, status);
  return version_of(status);
}

// Of a file on an unknown filesystem, only the size and the time of modification are believed.
Result<fs::path> SourceTree::find_change(const fs::path& path, const Step& step) const {
  const Result<SourceTree> now = scan(path, terms_, step);
  if (!now && now.error().code != ErrorCode::kInvalidArgument) return fail(now.error());
  if (!now) return path;
  const auto looks_same = [](const LeftOut& one, const LeftOut& other) {
    const Version& was = one.version;
    if (one.path != other.path || (was.mode & S_IFMT) != (other.version.mode & S_IFMT))
      return false;
    if (!S_ISREG(was.mode)) return true;
    if (was.kind <= Filesystem::Kind::kMemory) return was.status == other.version.status;
    return was.size() == other.version.size() && was.modified() == other.version.modified();
  };
  const auto [before, after] = std::ranges::mismatch(left_out_, now->left_out_, looks_same);
  if (before != left_out_.end()) return before->path;
  if (after != now->left_out_.end()) return after->path;
  if (now->key_ == key_) return find_hidden_change(step);
  for (std::size_t i = 0; i < versions_.size(); ++i) {
    fs::path file = master_path(i);
    if (S_ISREG(versions_[i].mode) && version_at(file).status != versions_[i].status) return file;
  }
  return path;
}

Result<bool> SourceTree::copy_to(const Destination& destination, const Step& step) const {
  bool is_sound = false;
  const auto work = [&](const Step& own) {
    return copy_and_compare(destination, own).map([&](bool is_same) { is_sound = is_same; });
  };
  return run_apart(destination.descriptors(), step, work).map([&] { return is_sound; });
}

// A file that cannot be read may have been removed, which is only a change.
Result<bool> SourceTree::copy_and_compare(const Destination& destination, const Step& step) const {
  Result<bool> copied = wait_until_changes_show(step).and_then(
      [&] { return Loader(*this, destination, step).copy(); });
  // The scans before and after show that all else was as it is now.
  if (Result<bool> in_place = ways_.are_in_place(step); !in_place || !*in_place) return in_place;
  const Result<SourceTree> again = scan_from(root_, terms_, step);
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
