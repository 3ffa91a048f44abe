#include "client/source_tree.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sodium/crypto_generichash.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/units.h"
#include "os/fd.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;
using std::chrono::seconds;

// A filesystem gives all changes within one tick of its clock the same time. These are the longest
// ticks of those that keep fractions of a second, and of those that do not.
constexpr Duration kFineTick = milliseconds(20);
constexpr Duration kCoarseTick = seconds(2);
// The file server's clock is taken to be no further behind this machine's.
constexpr Duration kMostSkew = std::chrono::minutes(5);

// By default, the kernel takes a lease from its holder 45 s after asking for it.
constexpr Duration kLongestLeaseBreak = seconds(60);
constexpr Duration kBetweenOpens = milliseconds(5);

constexpr std::uint64_t kCopiedAtOnce = kMiB;

// Bytes that are hashed one after another may never have been there together. Two scans that agree
// rule that out, unless a writer keeps going back to earlier bytes. Nothing can hold such a writer
// still, but each further scan makes it several times less likely to go unseen.
constexpr int kScansUnderAWriter = 16;
// Every open of another user's files in tmpfs pays this, so large ones get fewer scans.
constexpr Duration kLongestConfirmation = seconds(1);

Duration since_epoch(const statx_timestamp& time) {
  constexpr std::int64_t kFurthest = std::chrono::floor<seconds>(Duration::max()).count() - 1;
  return seconds(std::clamp<std::int64_t>(time.tv_sec, -kFurthest, kFurthest)) +
         Duration(time.tv_nsec);
}

bool look_at(int directory, const char* path, int flags, struct statx& status) {
  return statx(directory, path, flags | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) == 0;
}

std::array<std::uint64_t, 6> version_of(const struct statx& status) {
  return {status.stx_dev_major,
          status.stx_dev_minor,
          status.stx_ino,
          status.stx_size,
          static_cast<std::uint64_t>(since_epoch(status.stx_mtime).count()),
          static_cast<std::uint64_t>(since_epoch(status.stx_ctime).count())};
}

bool is_unlinked(const os::Fd& file) {
  struct stat status{};
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

tl::unexpected<Error> refuse(const fs::path& path, std::string_view why) {
  return fail(ErrorCode::kInvalidArgument, fmt::format("{}: {}", path.string(), why));
}

tl::unexpected<Error> unreadable(const fs::path& path) {
  return refuse(path, std::generic_category().message(errno));
}

// The path may lead to a pipe by now, so the open must not block. It then fails if a file server
// has a write lease on the file, but does tell that server to give the lease up.
Result<os::Fd> open_to_read(const fs::path& path, const SourceTree::Step& step) {
  for (const Time until = os::now() + kLongestLeaseBreak;;) {
    os::Fd file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
    if (file) return file;
    if (errno != EWOULDBLOCK) return unreadable(path);
    if (os::now() >= until) return refuse(path, "another process keeps a lease on it");
    std::this_thread::sleep_for(kBetweenOpens);
    if (auto stepped = step(0); !stepped) return fail(stepped.error());
  }
}

// The last name stays as it was given, even if it is a link, since tools look at its suffix.
Result<fs::path> resolve(const std::string& given) {
  std::error_code error;
  fs::path path = fs::absolute(given, error);
  if (!path.has_filename()) path = path.parent_path();
  const bool is_named = path.has_filename() && path.filename() != "." && path.filename() != "..";
  if (!error && is_named) path = fs::canonical(path.parent_path(), error) / path.filename();
  if (!error && !is_named) path = fs::canonical(path, error);
  if (error) return refuse(given, error.message());
  if (!path.has_filename()) return refuse(given, "it is the whole filesystem");
  return path;
}

Result<std::vector<std::string>> sorted_names_in(const os::Fd& directory, const fs::path& path) {
  std::vector<std::string> names;
  Buffer entries(32 * kKiB);
  // glibc 2.28, which the wheel supports, has no function for this call.
  while (const ssize_t size =
             syscall(SYS_getdents64, directory.get(), entries.data(), entries.size())) {
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return unreadable(path);
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + at);
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
      at += entry->d_reclen;
    }
  }
  std::ranges::sort(names);
  return names;
}

// Some network filesystems do not support sendfile.
ssize_t copy_some(int from, int to, std::size_t most) {
  const ssize_t sent = sendfile(to, from, nullptr, most);
  if (sent >= 0 || errno != EINVAL) return sent;
  Buffer bytes(most);
  const ssize_t count = read(from, bytes.data(), most);
  return count <= 0 || os::write_all(to, Bytes(bytes).first(count)) ? count : -1;
}

Result<> copy_file(const fs::path& from, const os::Fd& file, std::uint64_t size, int to,
                   const SourceTree::Step& step) {
  while (size > 0) {
    const ssize_t count = copy_some(file.get(), to, std::min(size, kCopiedAtOnce));
    if (count < 0 && errno != EINTR) return unreadable(from);
    if (count == 0) break;
    if (count < 0) continue;
    size -= count;
    if (auto stepped = step(count); !stepped) return stepped;
  }
  char beyond = 0;
  if (size == 0 && read(file.get(), &beyond, 1) == 0) return {};
  return refuse(from, "it is not as long as `stat` says");
}

// False if the bytes are not those of the scan's checksum. A second scan would miss a change that
// has been undone.
Result<bool> copy_version(const fs::path& from, const os::Fd& file, std::uint64_t size,
                          std::optional<std::uint64_t> checksum, int to,
                          const SourceTree::Step& step) {
  if (!checksum) return copy_file(from, file, size, to, step).map([] { return true; });
  return copy_with_checksum(file.get(), size, to, step).map([&](std::uint64_t copied) {
    return copied == checksum;
  });
}

}  // namespace

class SourceTree::Scanner {
 public:
  Scanner(SourceTree& tree, const Step& step) : tree_(tree), step_(step) {
    crypto_generichash_init(&hash_, nullptr, 0, crypto_generichash_BYTES_MIN);
  }

  Result<> scan() {
    digest(std::as_bytes(std::span(tree_.path_.native())));
    if (auto added = add(AT_FDCWD, tree_.path_, 0); !added) return added;
    std::array<std::uint8_t, crypto_generichash_BYTES_MIN> sum{};
    crypto_generichash_final(&hash_, sum.data(), sum.size());
    std::copy_n(sum.begin(), tree_.key_.digest.size(), tree_.key_.digest.begin());
    tree_.settled_at_ = os::now() + longest_tick_;
    return {};
  }

 private:
  void digest(Bytes bytes) {
    const std::array<std::uint64_t, 1> length{bytes.size()};
    for (const Bytes part : {bytes_of(length), bytes}) {
      crypto_generichash_update(&hash_, reinterpret_cast<const std::uint8_t*>(part.data()),
                                part.size());
    }
  }

  void note_route(const struct statx& status) {
    const std::array sums{tree_.route_, checksum_of(bytes_of(version_of(status)))};
    tree_.route_ = checksum_of(bytes_of(sums));
    note_tick(status);
  }

  void note_tick(const struct statx& status) {
    const Duration changed = since_epoch(status.stx_ctime);
    if (changed > std::chrono::system_clock::now().time_since_epoch() - kMostSkew) {
      const bool is_coarse = status.stx_ctime.tv_nsec == 0;
      longest_tick_ = std::max(longest_tick_, is_coarse ? kCoarseTick : kFineTick);
    }
  }

  // A link may lead through others, outside the tree.
  bool note_way_to(const fs::path& path, const struct statx& target) {
    return tree_.ways_.follow(path, identity_of(target), [this](const os::Fd& link) {
      struct statx status{};
      look_at(link.get(), "", AT_EMPTY_PATH, status);
      note_route(status);
    });
  }

  // `at` is the open directory that has the entry, or AT_FDCWD for the root.
  Result<> add(int at, const fs::path& path, std::uint32_t parent) {
    if (auto stepped = step_(0); !stepped) return stepped;
    const fs::path name = at == AT_FDCWD ? path : path.filename();
    struct statx status{};
    if (!look_at(at, name.c_str(), AT_SYMLINK_NOFOLLOW, status)) return unreadable(path);
    const bool is_link = S_ISLNK(status.stx_mode);
    if ((is_link && !look_at(at, name.c_str(), 0, status)) ||
        faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0) {
      return unreadable(path);
    }
    const bool is_directory = S_ISDIR(status.stx_mode);
    const os::Fd directory(
        is_directory ? openat(at, name.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC) : -1);
    if (is_directory && !(directory && look_at(directory.get(), "", AT_EMPTY_PATH, status))) {
      return unreadable(path);
    }
    // The way to the root is taken only once, so nothing that happens on it can mix two versions.
    // Each link below the root takes a way of its own.
    if (is_link && at != AT_FDCWD && !note_way_to(path, status)) return unreadable(path);
    if (!is_directory && !S_ISREG(status.stx_mode)) {
      return refuse(path, "it is neither a file nor a directory");
    }
    const wire::Manifest::Entry& entry = tree_.manifest_.entries.emplace_back(wire::Manifest::Entry{
        path.filename(), parent, is_directory, (status.stx_mode & 0111) != 0,
        is_directory ? 0 : status.stx_size, since_epoch(status.stx_mtime).count()});
    digest(bytes_of(parent));
    digest(std::as_bytes(std::span(entry.name)));
    Version& version = tree_.versions_.emplace_back(Version{.status = version_of(status)});
    if (!is_directory) return add_file(path, status, version);
    digest({});
    note_route(status);
    return add_children(directory, path, identity_of(status));
  }

  // The filesystem's name stands for the device's number, which differs between machines.
  Result<> add_file(const fs::path& path, const struct statx& status, Version& version) {
    const auto [known, is_new] =
        filesystems_.try_emplace({status.stx_dev_major, status.stx_dev_minor});
    if (is_new) known->second = Filesystem::of(path, status);
    version.kind = known->second.kind;
    digest(std::as_bytes(std::span(version.status).subspan(2)));
    digest(std::as_bytes(std::span(known->second.name)));
    note_tick(status);
    if (version.kind == Filesystem::Kind::kMemory) return add_proof(path, status);
    if (version.kind != Filesystem::Kind::kOverlay) return {};
    // A mapping holds the file below the overlay, so a lease or a watch on this one may miss it.
    return open_to_read(path, step_).and_then([&](const os::Fd& file) {
      if (!may_be_in_memory(file.get(), status)) return Result<>();
      return add_checksum(file, status.stx_size);
    });
  }

  // For a file whose times prove nothing: its epoch if it has one, and otherwise its checksum.
  Result<> add_proof(const fs::path& path, const struct statx& status) {
    Watch& watch = *tree_.watch_;
    if (watch.find) {
      Result<std::optional<os::WriterWatch>> found = std::exchange(watch.find, nullptr)();
      if (!found) return fail(found.error());
      watch.found = std::move(*found);
    }
    const Result<os::Fd> file = open_to_read(path, step_);
    if (!file) return fail(file.error());
    struct statx opened{};
    if (!look_at(file->get(), "", AT_EMPTY_PATH, opened)) return unreadable(path);
    // The path may lead to another file by now. A load would notice its checksum, but not its
    // epoch.
    const bool is_watched = watch.found && identity_of(opened) == identity_of(status);
    if (const auto epoch = is_watched ? watch.found->epoch_of(file->get()) : std::nullopt) {
      digest(bytes_of(*epoch));
      return {};
    }
    return add_checksum(*file, status.stx_size);
  }

  Result<> add_checksum(const os::Fd& file, std::uint64_t size) {
    if (!os::has_no_writer(file.get())) tree_.may_have_hidden_writer_ = true;
    return checksum_of_file(file.get(), size, step_).map([this](std::uint64_t sum) {
      digest(bytes_of(sum));
      tree_.versions_.back().checksum = sum;
    });
  }

  Result<> add_children(const os::Fd& directory, const fs::path& path,
                        const FileIdentity& identity) {
    if (std::ranges::count(above_, identity) > 0) {
      return refuse(path, "it links to a directory that it is in");
    }
    if (above_.size() == wire::kMostLevels) {
      return refuse(tree_.path_, fmt::format("it is more than {} levels deep", wire::kMostLevels));
    }
    const Result<std::vector<std::string>> names = sorted_names_in(directory, path);
    if (!names) return fail(names.error());

    const auto self = static_cast<std::uint32_t>(tree_.manifest_.entries.size() - 1);
    above_.push_back(identity);
    for (const std::string& name : *names) {
      if (auto added = add(directory.get(), path / name, self); !added) return added;
    }
    above_.pop_back();
    return {};
  }

  crypto_generichash_state hash_{};
  SourceTree& tree_;
  const Step& step_;
  std::vector<FileIdentity> above_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, Filesystem> filesystems_;  // By device.
  Duration longest_tick_{};
};

Result<SourceTree> SourceTree::scan(const std::string& path, const Step& step,
                                    FindWatch find_watch) {
  return scan(path, step, std::make_shared<Watch>(Watch{.find = std::move(find_watch)}));
}

Result<SourceTree> SourceTree::scan(const std::string& path, const Step& step,
                                    std::shared_ptr<Watch> watch) {
  Result<fs::path> resolved = resolve(path);
  if (!resolved) return fail(resolved.error());
  SourceTree tree;
  tree.watch_ = std::move(watch);
  std::error_code ignored;
  tree.given_ = fs::absolute(path, ignored);
  tree.path_ = std::move(*resolved);
  tree.manifest_.label = tree.path_.string().substr(0, wire::kLongestLabel);
  tree.manifest_.user = geteuid();
  return Scanner(tree, step).scan().map([&] { return std::move(tree); });
}

Result<bool> SourceTree::confirm(const Step& step) const {
  if (ways_.is_torn()) return false;
  const Time until = os::now() + kLongestConfirmation;
  for (int left = may_have_hidden_writer_ ? kScansUnderAWriter : 0; left > 0; --left) {
    const Result<SourceTree> again = scan(path_, step, watch_);
    if (!again) return fail(again.error());
    if (again->key_ != key_) return false;
    if (os::now() >= until) break;
  }
  return true;
}

// A file that cannot be read may have been removed, which is only a change.
Result<bool> SourceTree::copy_to(const os::DatasetHome& home, const fs::path& directory,
                                 const Step& step) const {
  if (ways_.is_torn()) return false;
  Result<bool> copied =
      wait_until_changes_show(step).and_then([&] { return copy_files(home, directory, step); });
  // The scans before and after show that all else was as it is now.
  if (Result<bool> in_place = ways_.are_in_place(step); !in_place || !*in_place) return in_place;
  for (int left = may_have_hidden_writer_ ? kScansUnderAWriter : 1; left > 0; --left) {
    const Result<SourceTree> again = scan(path_, step, watch_);
    if (!again) return fail(again.error());
    if (again->key_ != key_ || again->route_ != route_) return false;
  }
  return copied;
}

// A second change in the same tick as the last would leave the key as it is. So nothing is read
// until that tick is over, and from then on every change shows.
Result<> SourceTree::wait_until_changes_show(const Step& step) const {
  while (os::now() < settled_at_) {
    std::this_thread::sleep_until(std::min(settled_at_, os::now() + kFineTick));
    if (auto stepped = step(0); !stepped) return stepped;
  }
  return {};
}

// If the node has taken its files away, it has given up this load, and will say what to do instead.
// The small files follow the manifest in the order of their entries.
Result<bool> SourceTree::copy_files(const os::DatasetHome& home, const fs::path& directory,
                                    const Step& step) const {
  const auto open_part = [&](std::uint32_t part) {
    return home.open_to_fill(directory / std::to_string(part));
  };
  const auto cannot_write = [&]() -> Result<bool> {
    if (errno != ENOENT) return os::last_error("write to " + (home.path() / directory).string());
    if (home.is_in_place()) return true;
    return fail(ErrorCode::kSystem, "the node has ended, or something has cleaned /dev/shm");
  };
  const os::Fd pack = open_part(0);
  if (!pack || !os::write_all(pack.get(), manifest_.encode())) return cannot_write();
  bool is_given_up = false;
  const Step step_if_wanted = [&](std::uint64_t bytes) -> Result<> {
    if (auto stepped = step(bytes); !stepped) return stepped;
    is_given_up = is_unlinked(pack);
    return is_given_up ? fail(ErrorCode::kCancelled, "the load was given up") : Result<>();
  };
  const wire::Manifest::Plan plan = manifest_.plan();
  const std::vector<std::string> paths = manifest_.paths();
  WriteBarrier barrier;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (manifest_.entries[i].is_directory) continue;
    const std::uint32_t part = plan.places[i].part;
    const os::Fd own = part == 0 ? os::Fd() : open_part(part);
    if (part != 0 && !own) return cannot_write();
    const fs::path from = path_.parent_path() / paths[i];
    const Result<os::Fd> file = open_to_read(from, step);
    if (!file) return fail(file.error());
    struct statx status{};
    if (!look_at(file->get(), "", AT_EMPTY_PATH, status)) return unreadable(from);
    if (version_of(status) != versions_[i].status) return false;
    const int to = part == 0 ? pack.get() : own.get();
    Result<bool> is_same = barrier.pass(file->get(), status, versions_[i].kind, step).and_then([&] {
      return copy_version(from, *file, status.stx_size, versions_[i].checksum, to, step_if_wanted);
    });
    if (is_given_up) {
      // If it was a cleaner that unlinked the pack, the node must not take this load for whole.
      const Buffer unsound = wire::Manifest().encode();
      if (pwrite(pack.get(), unsound.data(), unsound.size(), 0) > 0) errno = ENOENT;
      return cannot_write();
    }
    if (!is_same || !*is_same) return is_same;
  }
  return true;
}

}  // namespace plasmid
