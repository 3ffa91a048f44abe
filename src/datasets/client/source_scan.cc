// How a master copy is scanned: its entries, and the key that stands for their present version.
#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sodium/crypto_generichash.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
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

constexpr std::string_view kHidesChanges =
    "it is in memory already, or in a filesystem whose times may hide a change";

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
// master allows anybody, and the node's user must not lend its rights to a set-uid program.
bool can_keep_mode(unsigned mode, bool is_for_member) {
  const unsigned needed = S_ISDIR(mode) || (mode & 0111) != 0 ? 05 : 04;
  const unsigned bits = (needed << 6) | (is_for_member ? needed << 3 : 0);
  return (mode & bits) == bits && (mode & (S_ISDIR(mode) ? S_ISUID : 07000)) == 0;
}

}  // namespace

class SourceTree::Scanner {
 public:
  Scanner(SourceTree& tree, const Step& step) : tree_(tree), step_(step) {
    crypto_generichash_init(&hash_, nullptr, 0, crypto_generichash_BYTES_MIN);
  }

  Result<> scan(const fs::path& root) {
    // A parent sorts before all that is in it. A root may bring more targets.
    for (targets_.insert(root); !targets_.empty();) {
      if (auto added = add_root(targets_.extract(targets_.begin()).value()); !added) return added;
    }
    // Only a directory that is covered whole shows its copy's times. With them in every key, each
    // lock file that came and went would make a new dataset.
    if (files_ > wire::kMostCoveredSingly) digest(bytes_of(directory_times_));
    std::array<std::uint8_t, crypto_generichash_BYTES_MIN> sum{};
    crypto_generichash_final(&hash_, sum.data(), sum.size());
    std::copy_n(sum.begin(), tree_.key_.digest.size(), tree_.key_.digest.begin());
    tree_.settled_at_ = os::now() + longest_tick_;
    return {};
  }

 private:
  // The entry that is being added.
  struct Found {
    int at;  // The open directory that has it, or AT_FDCWD for a root.
    const fs::path& path;
    fs::path name;  // From `at`.
    struct statx status{};
    os::Fd directory;
  };

  bool is_put() const { return tree_.terms_.purpose == Purpose::kPut; }
  std::vector<Entry>& entries() { return tree_.manifest_.entries; }

  void digest(Bytes bytes) {
    const std::array<std::uint64_t, 1> length{bytes.size()};
    for (const Bytes part : {bytes_of(length), bytes}) {
      crypto_generichash_update(&hash_, reinterpret_cast<const std::uint8_t*>(part.data()),
                                part.size());
    }
  }

  void digest(const std::string& text) { digest(std::as_bytes(std::span(text))); }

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

  // The way to the first root is taken only once, so nothing that happens on it can mix two
  // versions. Each link below it takes a way of its own, which may lead through others.
  bool note_way_to(const fs::path& path, const struct statx& target) {
    return tree_.ways_.follow(path, identity_of(target), [this](const os::Fd& link) {
      struct statx status{};
      look_at(link.get(), "", AT_EMPTY_PATH, status);
      note_route(status);
    });
  }

  // A link to a directory above the first root does not make all of that a part of the dataset.
  Result<> add_root(const fs::path& root) {
    if (!entries().empty() && is_within(tree_.roots_.at(0).native(), root.native())) return {};
    for (fs::path above = root; above.has_filename(); above = above.parent_path()) {
      if (roots_.contains(above)) return {};
    }
    roots_.insert(root);
    tree_.roots_.emplace(entries().size(), root);
    digest(root.native());
    return add(AT_FDCWD, root, wire::Manifest::kNoParent);
  }

  std::string name_for(const Found& found) {
    if (entries().empty() || found.at != AT_FDCWD) return found.path.filename();
    const std::string number = std::to_string(entries().size());
    return number == entries().front().name ? number + '~' : number;
  }

  Result<> add(int at, const fs::path& path, std::uint32_t parent) {
    if (auto stepped = step_(0); !stepped) return stepped;
    Found found{at, path, at == AT_FDCWD ? path : path.filename()};
    const bool is_first = entries().empty();
    const bool is_there = look_at(at, found.name.c_str(), AT_SYMLINK_NOFOLLOW, found.status);
    const bool is_link = S_ISLNK(found.status.stx_mode);
    const bool is_further = tree_.roots_.size() > 1;
    const bool is_left_out = is_there && is_further && tree_.terms_.room == 0;
    const bool is_readable = is_there && !is_left_out && reach(found);
    if (!is_readable && !is_first && !is_link && !is_left_out && has_gone()) {
      tree_.has_lost_entry_ = true;
      return {};
    }
    if (!is_readable && (is_first || is_put())) return unreadable(path);

    Entry entry{.name = name_for(found), .parent = parent, .kind = Kind::kOther};
    Version version = version_of(found.status);
    if (is_readable) {
      if (auto described = describe(found, entry, version); !described) return described;
    }
    digest(entry.name);
    digest(bytes_of(std::array<std::uint32_t, 4>{parent, static_cast<std::uint32_t>(entry.kind),
                                                 entry.mode, entry.same_as}));
    const bool is_directory = entry.kind == Kind::kDirectory;
    if (!is_directory) ++files_;
    room_so_far_ += wire::Manifest::room_for(entry);
    if (is_further && is_readable && room_so_far_ > tree_.terms_.room)
      return refuse(path, "no room");
    entries().push_back(std::move(entry));
    tree_.versions_.push_back(version);
    return is_directory ? add_children(found) : Result<>();
  }

  // Follows a put's link, and opens a directory. False, with errno, if the caller cannot read it.
  bool reach(Found& found) {
    const bool is_link = S_ISLNK(found.status.stx_mode);
    if (is_link && !is_put()) return true;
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

  Result<> leave_out(const Found& found, std::string_view why) {
    if (is_put()) return refuse(found.path, why);
    if (entries().empty()) tree_.why_no_copy_ = why;
    return {};
  }

  // Finds out what only an open file shows.
  Result<> open_and_look(Found& found, Version& version) {
    using enum Filesystem::Kind;
    if (version.kind != kOverlay && version.kind != kOtherNetwork) return {};
    const Result<os::Fd> file = open_to_read(found.path, step_);
    if (!file) {
      const bool is_lost = file.error().code == ErrorCode::kInvalidArgument && has_gone();
      tree_.has_lost_entry_ |= is_lost;
      return is_lost ? Result<>() : fail(file.error());
    }
    if (version.kind == kOverlay) {
      if (!is_on_a_disk(file->get(), found.status)) version.kind = kUnknown;
      return {};
    }
    if (!send_writes(file->get())) version.kind = kUnknown;
    tree_.has_lost_entry_ |= !look_at(file->get(), "", AT_EMPTY_PATH, found.status) ||
                             found.status.stx_ino != version.inode();
    version.status = status_of(found.status);
    return {};
  }

  // Every member of the node's group could read the copy.
  bool is_closed_to_node_group(const Found& found) const {
    const gid_t group = found.status.stx_gid;
    const bool is_nodes = group == tree_.terms_.node_group && group != overflow_group_;
    return (depends_on_group(found.status.stx_mode) && !is_nodes) || has_access_list(found.path);
  }

  Result<> describe(Found& found, Entry& entry, Version& version) {
    const unsigned mode = found.status.stx_mode;
    if (S_ISLNK(mode) && found.at != AT_FDCWD) return describe_link(found, entry);
    if (!S_ISDIR(mode) && !S_ISREG(mode)) {
      return leave_out(found, "it is neither a file nor a directory");
    }
    const Filesystem& filesystem = filesystem_of(found);
    version.kind = filesystem.kind;
    if (S_ISREG(mode)) {
      if (auto looked = open_and_look(found, version); !looked) return looked;
    }
    if (!is_put() && !shows_changes(version.kind)) return leave_out(found, kHidesChanges);
    const bool is_for_member = tree_.terms_.purpose == Purpose::kPathOfMember;
    if ((!is_put() && !can_keep_mode(mode, is_for_member)) ||
        (is_for_member && S_ISREG(mode) && is_closed_to_node_group(found))) {
      return leave_out(found, "it is set-uid or private, and the node's copy cannot have its mode");
    }
    entry.mode =
        static_cast<std::uint16_t>(is_put() ? mode_in_put(found.path, mode) : mode & 07777);
    entry.modified_ns = since_epoch(found.status.stx_mtime).count();
    entry.kind = S_ISDIR(mode) ? Kind::kDirectory : Kind::kFile;
    if (S_ISDIR(mode)) {
      directory_times_ = chain(directory_times_, bytes_of(entry.modified_ns));
      note_route(found.status);
      return {};
    }
    if (tree_.terms_.purpose == Purpose::kReadOnlyPath) entry.mode &= 0555;
    entry.size = found.status.stx_size;
    entry.same_as = earlier_name_of(found, version);
    // The filesystem's name stands for the device's number, which differs between machines.
    digest(std::as_bytes(std::span(version.status).subspan(2)));
    digest(filesystem.name);
    note_tick(found.status);
    return {};
  }

  Result<> describe_link(const Found& found, Entry& entry) {
    std::error_code error;
    entry.link = fs::read_symlink(found.path, error);
    if (error) return {};
    entry.kind = Kind::kLink;
    entry.modified_ns = since_epoch(found.status.stx_mtime).count();
    digest(entry.link);
    digest(bytes_of(entry.modified_ns));
    note_route(found.status);
    std::optional<fs::path> real = resolver_.resolve(found.path);
    struct statx target{};
    if (real && look_at(found.at, found.name.c_str(), 0, target) &&
        note_way_to(found.path, target) && is_same_file(*real, found.path)) {
      targets_.insert(std::move(*real));
    }
    return {};
  }

  const Filesystem& filesystem_of(const Found& found) {
    const auto [known, is_new] =
        filesystems_.try_emplace({found.status.stx_dev_major, found.status.stx_dev_minor});
    if (is_new) known->second = Filesystem::of(found.path, found.status);
    return known->second;
  }

  // A put's symbolic links give a file further names too. An unknown filesystem may give two files
  // one number.
  std::uint32_t earlier_name_of(const Found& found, const Version& version) {
    if (version.kind == Filesystem::Kind::kUnknown || (!is_put() && found.status.stx_nlink < 2)) {
      return wire::Manifest::kNoEntry;
    }
    const auto self = static_cast<std::uint32_t>(entries().size());
    const auto [first, is_new] = first_names_.try_emplace(version.status, self);
    return is_new ? wire::Manifest::kNoEntry : first->second;
  }

  Result<> add_children(const Found& found) {
    const FileIdentity identity = identity_of(found.status);
    if (std::ranges::count(above_, identity) > 0) {
      return refuse(found.path, "it links to a directory that it is in");
    }
    if (above_.size() == wire::kMostLevels) {
      return refuse(tree_.roots_.rbegin()->second,
                    fmt::format("it is more than {} levels deep", wire::kMostLevels));
    }
    std::optional<std::vector<std::string>> names = names_in(found.directory);
    if (!names) {
      tree_.has_lost_entry_ = true;
      return has_gone() ? Result<>() : unreadable(found.path);
    }
    if (is_put()) std::ranges::sort(*names);

    const auto self = static_cast<std::uint32_t>(entries().size() - 1);
    above_.push_back(identity);
    for (const std::string& name : *names) {
      if (auto added = add(found.directory.get(), found.path / name, self); !added) return added;
    }
    above_.pop_back();
    return {};
  }

  crypto_generichash_state hash_{};
  SourceTree& tree_;
  const Step& step_;
  const gid_t overflow_group_ = os::overflow_group();
  PathResolver resolver_;
  std::set<fs::path> roots_;
  std::set<fs::path> targets_;  // Of links. Those that are in no root become roots.
  std::vector<FileIdentity> above_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, Filesystem> filesystems_;  // By device.
  std::map<Status, std::uint32_t> first_names_;
  std::uint64_t directory_times_ = 0;
  std::uint64_t room_so_far_ = 0;
  std::size_t files_ = 0;  // All entries but the directories.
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
  return {.status = status_of(status),
          .mode = status.stx_mode,
          .owner = status.stx_uid,
          .group = status.stx_gid,
          .names = status.stx_nlink};
}

void SourceTree::refresh_names() const {
  PathResolver resolver;
  for (std::size_t i = 0; i < manifest_.entries.size(); ++i) {
    const Entry& entry = manifest_.entries[i];
    if (entry.is_root() || entry.kind == Kind::kDirectory) resolver.resolve(master_path(i));
  }
}

Result<SourceTree> SourceTree::scan(const fs::path& path, const Terms& terms, const Step& step) {
  SourceTree tree;
  const auto work = [&](const Step& own) {
    return resolve_and_scan(path, terms, own).map([&](SourceTree made) { tree = std::move(made); });
  };
  return run_apart(-1, step, work).map([&] { return std::move(tree); });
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
  tree.manifest_.label = root.string().substr(0, wire::kLongestLabel);
  tree.manifest_.user = geteuid();
  const Result<> scanned = Scanner(tree, step).scan(root);
  if (scanned) return tree;
  const bool is_refused = scanned.error().code == ErrorCode::kInvalidArgument;
  if (is_refused && tree.roots_.size() > 1 && std::exchange(terms.room, 0) > 0) {
    return scan_from(root, terms, step);
  }
  return fail(scanned.error());
}

}  // namespace plasmid
