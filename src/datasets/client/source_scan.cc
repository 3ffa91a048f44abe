// How a master copy is scanned: its entries, and the key that stands for their present version.
#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "base/units.h"
#include "datasets/client/apart.h"
#include "datasets/client/file_traits.h"
#include "datasets/client/source_tree.h"
#include "os/accounts.h"
#include "os/paths.h"
#include "os/process.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;
using std::chrono::seconds;
using Entry = wire::Manifest::Entry;
using Kind = wire::Manifest::Kind;

// A filesystem gives all changes within one tick of its clock the same time. These are the longest
// ticks of those that keep fractions of a second, and of those that do not.
constexpr Duration kFineTick = std::chrono::milliseconds(20);
constexpr Duration kCoarseTick = seconds(2);
// The file server's clock is taken to be no further behind this machine's.
constexpr Duration kMostSkew = std::chrono::minutes(5);

constexpr const char* kIsLoop = "it links to a directory that it is in";
// A link may lead to a whole filesystem of such files.
constexpr std::size_t kMostLeftOut = 20'000;

Duration since_epoch(const statx_timestamp& time) {
  constexpr std::int64_t kFurthest = std::chrono::floor<seconds>(Duration::max()).count() - 1;
  return seconds(std::clamp<std::int64_t>(time.tv_sec, -kFurthest, kFurthest)) +
         Duration(time.tv_nsec);
}

// As realpath(). An NFS client trusts the names that it has cached for a directory until it next
// asks for that directory's times, which can be 60 s. So each directory on the way is asked for.
class PathResolver {
 public:
  // Nothing, with errno, if the path leads nowhere.
  std::optional<fs::path> resolve(const fs::path& absolute) {
    links_ = 0;
    return resolve_from({}, absolute);
  }

 private:
  std::optional<fs::path> resolve_from(fs::path from, const fs::path& path) {
    for (const fs::path& name : path) {
      if (name.empty() || name == ".") continue;
      std::optional<fs::path> next = name == ".." ? from.parent_path() : enter(from / name);
      if (!next) return std::nullopt;
      from = std::move(*next);
    }
    return from;
  }

  std::optional<fs::path> enter(const fs::path& path) {
    if (directories_.contains(path.native())) return path;
    struct statx status{};
    if (!look_at(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, status)) return std::nullopt;
    if (S_ISDIR(status.stx_mode)) directories_.insert(path);
    if (!S_ISLNK(status.stx_mode)) return path;
    std::error_code error;
    const fs::path text = fs::read_symlink(path, error);
    if (!error && ++links_ <= os::kMostLinks) return resolve_from(path.parent_path(), text);
    errno = error ? error.value() : ELOOP;
    return std::nullopt;
  }

  std::set<std::string> directories_;
  int links_ = 0;
};

// The text of a link in /proc need not be the way to its target.
bool is_same_file(const fs::path& real, const fs::path& given) {
  std::error_code error;
  return fs::equivalent(real, given, error);
}

// Nothing if the path has no real name. A link that is switched between the two looks makes it seem
// so, but not every time.
std::optional<fs::path> real_name_of(const fs::path& given) {
  constexpr int kMostLooks = 100;
  for (int look = 0; look < kMostLooks; ++look) {
    std::optional<fs::path> real = PathResolver().resolve(given);
    if (real && is_same_file(*real, given)) return real;
    if (faccessat(AT_FDCWD, given.c_str(), F_OK, AT_EACCESS) != 0) break;
  }
  return std::nullopt;
}

// Whether errno says that an entry has been removed or replaced since it was listed.
bool has_gone() { return errno == ENOENT || errno == ESTALE || errno == ENOTDIR; }

// In the directory's own order. Nothing, with errno, if it cannot be listed.
std::optional<std::vector<std::string>> names_in(const os::Fd& directory) {
  std::vector<std::string> names;
  Buffer entries(32 * kKiB);
  // glibc 2.28, which the wheel supports, has no function for this call.
  while (const ssize_t size =
             syscall(SYS_getdents64, directory.get(), entries.data(), entries.size())) {
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return std::nullopt;
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + at);
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
      at += entry->d_reclen;
    }
  }
  return names;
}

// The copy has the master's mode but the node's user and group. Neither may be denied what the
// master allows anybody.
bool can_keep_mode(unsigned mode, bool is_for_member) {
  const unsigned needed = S_ISDIR(mode) || (mode & 0111) != 0 ? 05 : 04;
  const unsigned bits = (needed << 6) | (is_for_member ? needed << 3 : 0);
  return (mode & bits) == bits && (mode & S_ISUID) == 0;
}

}  // namespace

class SourceTree::Scanner {
 public:
  Scanner(SourceTree& tree, const Step& step) : tree_(tree), step_(step) {}

  Result<> scan(const fs::path& root) {
    for (fs::path above = root; above.has_filename();) {
      struct statx status{};
      above = above.parent_path();
      if (look_at(AT_FDCWD, above.c_str(), 0, status)) above_root_.push_back(identity_of(status));
    }
    digest_.add(root.native());
    if (auto added = add(AT_FDCWD, root, wire::Manifest::kNoParent, 0); !added) return added;
    if (!has_file_ && !tree_.left_out_.empty()) give_up(tree_.left_out_.front());
    tree_.key_ = digest_.key();
    digest_.add(bytes_of(directory_times_));
    tree_.dated_key_ = digest_.key();
    tree_.settled_at_ = os::now() + longest_tick_;
    return {};
  }

 private:
  // The parent of all that is in a directory which is left out.
  static constexpr std::uint32_t kLeftOut = wire::Manifest::kNoParent - 1;

  // The entry that is being added.
  struct Found {
    int at;  // The open directory that has it, or AT_FDCWD for the root.
    const fs::path& path;
    fs::path name;  // From `at`.
    struct statx status{};
    os::Fd directory;
    Filesystem::Kind kind = Filesystem::Kind::kUnknown;
  };

  bool is_put() const { return tree_.terms_.purpose == Purpose::kPut; }
  std::vector<Entry>& entries() { return tree_.manifest_.entries; }

  void note_route(const struct statx& status) {
    tree_.route_ = chain(tree_.route_, bytes_of(status_of(status)));
    note_tick(status);
  }

  // A local filesystem has this machine's clock, so its tick is known to be over once it has
  // passed.
  void note_tick(const struct statx& status) {
    const Duration tick = status.stx_ctime.tv_nsec == 0 ? kCoarseTick : kFineTick;
    const auto known = filesystems_.find({status.stx_dev_major, status.stx_dev_minor});
    const bool is_local = known != filesystems_.end() && is_on_this_machine(known->second.kind);
    const Duration now = std::chrono::system_clock::now().time_since_epoch();
    if (since_epoch(status.stx_ctime) > now - (is_local ? tick : kMostSkew)) {
      longest_tick_ = std::max(longest_tick_, tick);
    }
  }

  // The way to the root is taken only once, so nothing that happens on it can mix two
  // versions. Each link below it takes a way of its own, which may lead through others.
  bool note_way_to(const fs::path& path, const struct statx& target) {
    return tree_.ways_.follow(path, identity_of(target), [this](const os::Fd& link) {
      struct statx status{};
      look_at(link.get(), "", AT_EMPTY_PATH, status);
      note_route(status);
    });
  }

  void give_up(const LeftOut& cause) {
    if (tree_.why_no_copy_.empty()) tree_.why_no_copy_ = cause.path.string() + ": " + cause.why;
  }

  Result<> leave_out(const Found& found, std::string why, int error = 0) {
    if (is_put()) return refuse(found.path, why);
    Version version = version_of(found.status);
    version.kind = found.kind;
    if (S_ISREG(version.mode)) note_tick(found.status);
    tree_.left_out_.push_back({found.path, version, std::move(why), error});
    if (!tree_.terms_.is_whole)
      tree_.left_out_.back().real = resolver_.resolve(found.path).value_or(found.path);
    if (loops_ > 0) ++left_out_in_loops_;
    if (tree_.left_out_.size() == kMostLeftOut) give_up(tree_.left_out_.front());
    return {};
  }

  Result<> add(int at, const fs::path& path, std::uint32_t parent, std::size_t level) {
    if (auto stepped = step_(0); !stepped) return stepped;
    Found found{at, path, at == AT_FDCWD ? path : path.filename()};
    const bool is_there = look_at(at, found.name.c_str(), AT_SYMLINK_NOFOLLOW, found.status);
    const bool is_link = S_ISLNK(found.status.stx_mode);
    if (!is_there || !reach(found)) {
      if (level == 0) return unreadable(path);
      const int error = errno;
      if (is_link || !has_gone())
        return leave_out(found, std::generic_category().message(error), error);
      tree_.has_lost_entry_ = true;
      return {};
    }
    const bool is_directory = S_ISDIR(found.status.stx_mode);
    if (!is_directory && !S_ISREG(found.status.stx_mode)) {
      return leave_out(found, "it is neither a file nor a directory");
    }
    if (is_directory && std::ranges::count(above_, identity_of(found.status)) > 0) {
      return leave_out(found, kIsLoop);
    }
    if (auto looked = find_kind(found); !looked) return looked;
    const std::optional<unsigned> mode = parent == kLeftOut ? std::nullopt : mode_of_copy(found);
    const char* why_not = why_not_copied(found, is_link);
    if (why_not == nullptr && !mode) why_not = "it is set-uid or private, and no copy can be so";
    std::uint32_t self = kLeftOut;
    if (why_not == nullptr) {
      has_link_ |= is_link && !is_put();
      self = add_entry(found, parent, mode.value_or(0));
    } else {
      if (auto left = leave_out(found, why_not); !left) return left;
      tree_.left_out_.back().is_listed = is_directory;
      if (level == 0) give_up(tree_.left_out_.front());
    }
    if (!is_directory) return {};
    const int is_loop = why_not == kIsLoop ? 1 : 0;
    loops_ += is_loop;
    return add_children(found, self, level + 1).map([&] { loops_ -= is_loop; });
  }

  // A link to a directory above the root may lead to all the machine's files.
  bool has_enough() const {
    if (tree_.terms_.is_whole) return loops_ > 0 && left_out_in_loops_ >= kMostLeftOut;
    return !tree_.why_no_copy_.empty() || tree_.outgrows_room_;
  }

  const char* why_not_copied(const Found& found, bool is_link) const {
    if (std::ranges::count(above_root_, identity_of(found.status)) > 0) return kIsLoop;
    if (is_put()) return nullptr;
    if (is_link && tree_.terms_.room == 0) return "the store has no room for what links lead to";
    if (found.directory || shows_changes(found.kind)) return nullptr;
    return "it is in memory already, or where its times may hide a change";
  }

  // Follows a link, and opens a directory. False, with errno, if the caller cannot read it.
  bool reach(Found& found) {
    const bool is_link = S_ISLNK(found.status.stx_mode);
    if (is_link) resolver_.resolve(found.path);  // For the names that NFS has cached.
    if ((is_link && !look_at(found.at, found.name.c_str(), 0, found.status)) ||
        faccessat(AT_FDCWD, found.path.c_str(), R_OK, AT_EACCESS) != 0) {
      return false;
    }
    if (S_ISDIR(found.status.stx_mode)) {
      found.directory =
          os::Fd(openat(found.at, found.name.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (!found.directory || !look_at(found.directory.get(), "", AT_EMPTY_PATH, found.status)) {
        return false;
      }
    }
    return !is_link || found.at == AT_FDCWD || note_way_to(found.path, found.status);
  }

  // Some of that shows only in an open file.
  Result<> find_kind(Found& found) {
    using enum Filesystem::Kind;
    found.kind = filesystem_of(found).kind;
    if (found.directory || (found.kind != kOverlay && found.kind != kOtherNetwork)) return {};
    const Result<os::Fd> file = open_to_read(found.path, step_);
    if (!file) {
      const bool is_lost = file.error().code == ErrorCode::kInvalidArgument && has_gone();
      tree_.has_lost_entry_ |= is_lost;
      return is_lost ? Result<>() : fail(file.error());
    }
    if (found.kind == kOverlay) {
      // An image's times are whole seconds, and its maker's choice. Only a key depends on them.
      const bool has_times = is_put() || found.status.stx_ctime.tv_nsec != 0;
      if (!has_times || !is_on_a_disk(file->get())) found.kind = kStacked;
      return {};
    }
    if (!send_writes(file->get())) found.kind = kUnknown;
    const ino_t inode = found.status.stx_ino;
    tree_.has_lost_entry_ |=
        !look_at(file->get(), "", AT_EMPTY_PATH, found.status) || found.status.stx_ino != inode;
    return {};
  }

  // Neither the copy, nor what `cp -p` makes of it, may be open to anyone whom the master shuts
  // out. Nothing if the caller could then not read it.
  std::optional<unsigned> mode_of_copy(const Found& found) const {
    const unsigned mode = found.status.stx_mode;
    if (is_put()) {
      const unsigned read_only = S_ISDIR(mode) || (mode & 0111) != 0 ? 0555 : 0444;
      return is_public(found.path, mode) ? read_only : read_only & S_IRWXG;
    }
    const gid_t group = found.status.stx_gid;
    const bool has_nodes_group = group == tree_.terms_.node_group && group != overflow_group_;
    const bool has_same_readers = has_access_list(found.path)
                                      ? is_public(found.path, mode)
                                      : has_nodes_group || !depends_on_group(mode);
    const unsigned kept = has_same_readers ? mode : mode & ~(S_IRWXG | S_IRWXO);
    if (!can_keep_mode(kept, tree_.terms_.purpose == Purpose::kPathOfMember)) return std::nullopt;
    return kept & (S_ISDIR(mode) ? 03555 : 0555);
  }

  std::uint32_t add_entry(const Found& found, std::uint32_t parent, unsigned mode) {
    Version version = version_of(found.status);
    version.kind = found.kind;
    Entry entry{.name = found.path.filename(),
                .parent = parent,
                .kind = found.directory ? Kind::kDirectory : Kind::kFile,
                .mode = static_cast<std::uint16_t>(mode),
                .modified_ns = version.modified().count()};
    if (found.directory) {
      directory_times_ = chain(directory_times_, bytes_of(entry.modified_ns));
      note_route(found.status);
    } else {
      has_file_ = true;
      entry.size = version.size();
      entry.same_as = earlier_name_of(version);
      // The filesystem's name stands for the device's number, which differs between machines.
      digest_.add(std::as_bytes(std::span(version.status).subspan(2)));
      digest_.add(filesystem_of(found).name);
      note_tick(found.status);
    }
    digest_.add(entry.name);
    digest_.add(bytes_of(std::array<std::uint32_t, 4>{
        parent, static_cast<std::uint32_t>(entry.kind), entry.mode, entry.same_as}));
    room_so_far_ += wire::Manifest::room_for(entry);
    tree_.outgrows_room_ = has_link_ && room_so_far_ > tree_.terms_.room;
    entries().push_back(std::move(entry));
    tree_.versions_.push_back(version);
    return static_cast<std::uint32_t>(entries().size() - 1);
  }

  const Filesystem& filesystem_of(const Found& found) {
    const auto [known, is_new] =
        filesystems_.try_emplace({found.status.stx_dev_major, found.status.stx_dev_minor});
    if (is_new) known->second = Filesystem::of(found.path, found.status);
    return known->second;
  }

  // Symbolic links give a file further names too. An unknown filesystem may give two files one
  // number.
  std::uint32_t earlier_name_of(const Version& version) {
    if (version.kind > Filesystem::Kind::kMemory) return wire::Manifest::kNoEntry;
    const auto self = static_cast<std::uint32_t>(entries().size());
    const auto [first, is_new] = first_names_.try_emplace(version.status, self);
    return is_new ? wire::Manifest::kNoEntry : first->second;
  }

  Result<> add_children(const Found& found, std::uint32_t self, std::size_t level) {
    if (level > wire::kMostLevels) {
      const std::string why = fmt::format("it is more than {} levels deep", wire::kMostLevels);
      if (!has_link_ && self != kLeftOut) return refuse(tree_.root_, why);
      give_up({tree_.root_, {}, why});
      return {};
    }
    std::optional<std::vector<std::string>> names = names_in(found.directory);
    if (!names) {
      tree_.has_lost_entry_ = true;
      return has_gone() ? Result<>() : unreadable(found.path);
    }
    if (is_put()) std::ranges::sort(*names);

    above_.push_back(identity_of(found.status));
    for (const std::string& name : *names) {
      if (has_enough()) break;
      if (auto added = add(found.directory.get(), found.path / name, self, level); !added)
        return added;
    }
    above_.pop_back();
    return {};
  }

  KeyDigest digest_;
  SourceTree& tree_;
  const Step& step_;
  const gid_t overflow_group_ = os::overflow_group();
  PathResolver resolver_;
  std::vector<FileIdentity> above_;  // From the root down.
  std::vector<FileIdentity> above_root_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, Filesystem> filesystems_;  // By device.
  std::map<Status, std::uint32_t> first_names_;
  std::uint64_t directory_times_ = 0;
  std::uint64_t room_so_far_ = 0;
  int loops_ = 0;  // Those that the entry is under.
  std::size_t left_out_in_loops_ = 0;
  bool has_file_ = false;  // That is copied.
  bool has_link_ = false;  // In a path, and copied.
  Duration longest_tick_{};
};

SourceTree::Status SourceTree::status_of(const struct statx& status) {
  return {status.stx_dev_major,
          status.stx_dev_minor,
          status.stx_ino,
          status.stx_size,
          static_cast<std::uint64_t>(since_epoch(status.stx_mtime).count()),
          static_cast<std::uint64_t>(since_epoch(status.stx_ctime).count())};
}

SourceTree::Version SourceTree::version_of(const struct statx& status) {
  return {.status = status_of(status), .mode = status.stx_mode};
}

Result<SourceTree> SourceTree::scan(const fs::path& path, const Terms& terms, const Step& step) {
  SourceTree tree;
  const auto work = [&](const Step& own) {
    return resolve_and_scan(path, terms, own).map([&](SourceTree made) { tree = std::move(made); });
  };
  return run_apart({}, step, work).map([&] { return std::move(tree); });
}

// A put's last name stays as it was given, even if it is a link, since tools look at its suffix. So
// does the last name of a path that has no real one, such as a pipe's in /dev/fd.
Result<SourceTree> SourceTree::resolve_and_scan(const fs::path& path, const Terms& terms,
                                                const Step& step) {
  std::error_code error;
  fs::path given = fs::absolute(path, error);
  if (error) return refuse(path, error.message());
  std::optional<fs::path> root = real_name_of(given);
  if (faccessat(AT_FDCWD, given.c_str(), R_OK, AT_EACCESS) != 0) return unreadable(path);
  if (!given.has_filename()) given = given.parent_path();
  const bool is_named = given.has_filename() && given.filename() != "." && given.filename() != "..";
  if (is_named && (!root || terms.purpose == Purpose::kPut)) {
    const fs::path parent = given.parent_path();
    root = PathResolver().resolve(parent).value_or(parent) / given.filename();
  }
  if (!root) return refuse(path, "it has no name that stays the same");
  if (!root->has_filename()) return refuse(path, "it is the whole filesystem");
  return scan_from(*root, terms, step);
}

Result<SourceTree> SourceTree::scan_from(const fs::path& root, Terms terms, const Step& step) {
  check(root.is_absolute(), "a scan starts from an absolute path");
  SourceTree tree;
  tree.terms_ = terms;
  tree.root_ = root;
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);  // No later change gets an earlier time.
  tree.began_at_ = seconds(now.tv_sec) + Duration(now.tv_nsec);
  tree.manifest_.label = root.string().substr(0, wire::kLongestLabel);
  tree.manifest_.user = geteuid();
  if (auto scanned = Scanner(tree, step).scan(root); !scanned) return fail(scanned.error());
  if (!tree.outgrows_room_) return tree;
  terms.room = 0;
  return scan_from(root, terms, step);
}

}  // namespace plasmid
