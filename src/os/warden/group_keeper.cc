#include "os/warden/group_keeper.h"

#include <fmt/core.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <set>

#include "os/process.h"
#include "os/processes.h"

namespace plasmid::os {

struct GroupKeeper::File {
  // Its status is zeros if there is no such file.
  explicit File(Fd opened) : fd(std::move(opened)) { fstat(fd.get(), &status); }
  explicit File(const std::string& name) : File(Fd(open(name.c_str(), O_PATH | O_CLOEXEC))) {}

  std::filesystem::path path() const {
    std::error_code error;
    return std::filesystem::read_symlink(fd.path(), error);
  }

  // Empty if it has none of that name.
  std::string attribute(const std::string& name) const {
    std::string value(XATTR_SIZE_MAX, '\0');
    const ssize_t size = getxattr(fd.path().c_str(), name.c_str(), value.data(), value.size());
    return value.substr(0, std::max<ssize_t>(size, 0));
  }

  // For a covered file, that of its master copy. A put's file has none to keep.
  gid_t true_group() const {
    struct statfs about{};
    fstatfs(fd.get(), &about);
    if (about.f_type != TMPFS_MAGIC || (about.f_flags & ST_RDONLY) == 0) return status.st_gid;
    const File master(path());
    return master.fd && master.status.st_mtime == status.st_mtime ? master.status.st_gid
                                                                  : ~gid_t{0};
  }

  Fd fd;
  struct stat status{};
};

namespace {

using SeenFile = GroupKeeper::File;

// The program may have been about to close its result to others.
tl::unexpected<Error> cannot_tell(std::string_view what, const SeenFile& made) {
  chmod(made.fd.path().c_str(), made.status.st_mode & S_IRWXU);
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("its user namespace hides which {} {} is to have", what, made.path().string()));
}

// The other regular files that the caller has open for reading.
std::vector<SeenFile> read_beside(const TrappedCall& call, const SeenFile& made) {
  std::vector<SeenFile> found;
  for (const int number : numbers_in(call.proc("fd"))) {
    const std::string link = call.proc("fd/" + std::to_string(number));
    struct stat access{};
    if (number <= STDERR_FILENO || lstat(link.c_str(), &access) != 0 ||
        (access.st_mode & S_IRUSR) == 0)
      continue;
    SeenFile file(link);
    if (S_ISREG(file.status.st_mode) && S_ISREG(made.status.st_mode) &&
        (file.status.st_ino != made.status.st_ino || file.status.st_dev != made.status.st_dev)) {
      found.push_back(std::move(file));
    }
  }
  return found;
}

// Files that are sure to include the original, or else none.
std::vector<SeenFile> possible_originals(const TrappedCall& call, const SeenFile& made) {
  const std::string program = process_name(call.caller());
  if (program == "cp" || program == "mv" || program == "sed" || program == "xz") {
    return read_beside(call, made);
  }
  std::vector<SeenFile> found;
  if (program == "gzip") {  // It has closed its original by now.
    std::filesystem::path path = made.path();
    SeenFile file(path.extension() == ".gz" ? path.replace_extension() : path += ".gz");
    if (file.fd) found.push_back(std::move(file));
  }
  return found;
}

// These ask for no group if the result seems to have it, and all hidden groups look alike.
bool copies_with_groups(const TrappedCall& call) {
  const std::string program = process_name(call.caller());
  if (program != "cp") return program == "mv";
  bool keeps = false;
  std::ifstream words(call.proc("cmdline"));
  for (std::string word; std::getline(words, word, '\0') && word != "--";) {
    const bool is_of_groups = word.find("ownership") != std::string::npos || word.ends_with("=all");
    if (word.starts_with("--no-preserve") && is_of_groups) return false;
    keeps |= word.starts_with("--")
                 ? word == "--archive" || word == "--preserve" || is_of_groups
                 : word.starts_with('-') && word.find_first_of("ap") != std::string::npos;
  }
  return keeps;
}

// As the kernel gives it: a version, and then the entries.
class AccessList {
 public:
  explicit AccessList(const std::string& bytes) : entries_(bytes.size() / sizeof(Entry)) {
    if (bytes.size() % sizeof(Entry) != 4) entries_.clear();
    if (!entries_.empty()) std::memcpy(entries_.data(), &bytes[4], bytes.size() - 4);
  }

  bool names_the_hidden() const {
    return std::ranges::any_of(entries_,
                               [](Entry each) { return each.is_named() && each.id == ~0U; });
  }

  bool looks_like(const AccessList& other) const {
    return std::ranges::equal(entries_, other.entries_, [](Entry one, Entry another) {
      return one.tag == another.tag && one.rights == another.rights;
    });
  }

  std::size_t size() const { return entries_.size(); }
  mode_t mode() const {
    return (rights_of(ACL_USER_OBJ) << 6) | (rights_of(ACL_MASK, rights_of(ACL_GROUP_OBJ)) << 3) |
           rights_of(ACL_OTHER);
  }

  // With the mode alone, the file's group has all the rights of the mask.
  mode_t gained_by_group() const { return (mode() >> 3) & 07 & ~rights_of(ACL_GROUP_OBJ); }
  bool lets_everybody_read() const {
    return std::ranges::all_of(entries_, [](Entry each) { return (each.rights & ACL_READ) != 0; });
  }

 private:
  struct Entry {
    bool is_named() const { return tag == ACL_USER || tag == ACL_GROUP; }

    std::uint16_t tag;
    std::uint16_t rights;
    std::uint32_t id;
  };

  mode_t rights_of(int tag, mode_t otherwise = 0) const {
    const auto found = std::ranges::find(entries_, tag, &Entry::tag);
    return found == entries_.end() ? otherwise : found->rights;
  }

  std::vector<Entry> entries_;
};

}  // namespace

GroupKeeper::Ruling GroupKeeper::judge(const TrappedCall& call) const {
  const File made(call.target());
  if (!made.fd || made.status.st_uid != geteuid()) return std::nullopt;
  if (call.kind() == TrappedCall::Kind::kSetAttribute) return set_attribute(call, made);
  const auto hidden = static_cast<gid_t>(call.argument());
  if (hidden == primary_) return std::nullopt;
  if (hidden != geteuid() && hidden == static_cast<uid_t>(call.argument(1))) return EPERM;
  return keep_group(call, made).map([](bool is_given) {
    return std::optional(is_given ? 0 : EPERM);
  });
}

// Whether it has given another. To go without is safe if the file has the user's own group, or the
// only other that it could have been given.
Result<bool> GroupKeeper::keep_group(const TrappedCall& call, const File& made) const {
  const gid_t present = made.status.st_gid;
  std::set<gid_t> groups;
  for (const File& original : possible_originals(call, made)) {
    const gid_t group = original.true_group();
    groups.insert(group == primary_ || std::ranges::count(further_, group) > 0 ? group : present);
  }
  if (groups.size() == 1) {
    return *groups.begin() != present &&
           fchownat(made.fd.get(), "", static_cast<uid_t>(-1), *groups.begin(), AT_EMPTY_PATH) == 0;
  }
  if ((present == primary_ && is_private_) || S_ISLNK(made.status.st_mode) ||
      std::ranges::count(further_, present) == std::ssize(further_)) {
    return false;
  }
  return cannot_tell("group", made);
}

GroupKeeper::Ruling GroupKeeper::set_attribute(const TrappedCall& call, const File& made) const {
  const std::string name = call.text_at(call.argument(2));
  if (!name.starts_with("system.posix_acl_") || call.argument() > XATTR_SIZE_MAX) {
    return std::nullopt;
  }
  const AccessList list(call.bytes_at(call.argument(1), call.argument()));
  const bool has_hidden_group = made.status.st_gid != primary_;
  if (has_hidden_group && (((list.mode() >> 3) ^ list.mode()) & 07) != 0 &&
      copies_with_groups(call)) {
    if (auto kept = keep_group(call, made); !kept) return fail(kept.error());
  }
  if (!list.names_the_hidden()) return std::nullopt;
  std::set<std::string> lists;
  for (const File& original : possible_originals(call, made)) {
    if (const std::string its = original.attribute(name); AccessList(its).looks_like(list))
      lists.insert(its);
  }
  if (lists.size() == 1) {
    const std::string& its = *lists.begin();
    return setxattr(made.fd.path().c_str(), name.c_str(), its.data(), its.size(), 0) == 0 ? 0
                                                                                          : errno;
  }
  const bool has_inherited_it = AccessList(made.attribute(name)).size() == list.size();
  const bool changes_nothing = list.lets_everybody_read() &&
                               (list.gained_by_group() == 0 || (!has_hidden_group && is_private_));
  if (has_inherited_it || changes_nothing) return std::nullopt;
  return cannot_tell("access list", made);
}

}  // namespace plasmid::os
