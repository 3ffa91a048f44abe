#include "os/warden/group_keeper.h"

#include <fmt/core.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <sys/xattr.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <set>

namespace plasmid::os {
namespace {

constexpr std::size_t kMostRememberedThreads = 4096;
constexpr auto kSameUser = static_cast<uid_t>(-1);
constexpr mode_t kReading = 05;

// The rights that the group has and others lack, or the reverse.
mode_t left_to_group(mode_t mode) { return ((mode >> 3) ^ mode) & 07; }

tl::unexpected<Error> cannot_tell(std::string_view what, const SeenFile& made) {
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("its user namespace hides which {} {} is to have", what, made.path()));
}

bool give_group(const SeenFile& made, gid_t group) {
  return group == made.status.st_gid ||
         fchownat(made.fd.get(), "", kSameUser, group, AT_EMPTY_PATH) == 0;
}

// A program may have any file open while it sets the mode of another.
bool is_akin(const SeenFile& made, const SeenFile& original) {
  const auto name_of = [](const SeenFile& file) {
    return std::filesystem::path(file.path()).filename().string();
  };
  return made.status.st_size == original.status.st_size ||
         name_of(made).find(name_of(original)) != std::string::npos;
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

GroupKeeper::Ruling GroupKeeper::judge(const TrappedCall& call) {
  const SeenFile made(call.target());
  if (!made.fd || made.status.st_uid != geteuid()) return std::nullopt;
  if (asked_.size() > kMostRememberedThreads) {
    std::erase_if(asked_, [](const auto& each) { return kill(each.first, 0) != 0; });
  }
  Asked& asked = asked_[call.caller()];
  if (asked.file != made.identity()) asked = {made.identity()};
  if (call.kind() == TrappedCall::Kind::kSetGroup) return set_group(call, made, asked);
  if (call.kind() == TrappedCall::Kind::kSetAttribute) return set_attribute(call, made, asked);
  return set_mode(call, made, static_cast<mode_t>(call.argument()), asked).map([] {
    return std::optional<int>();
  });
}

std::optional<gid_t> GroupKeeper::group_from(const std::vector<SeenFile>& originals,
                                             const SeenFile& made) const {
  std::set<std::optional<gid_t>> groups;
  for (const SeenFile& original : originals) {
    const std::optional<gid_t> group = original.true_group();
    const bool is_denied = group && group != primary_ && std::ranges::count(further_, *group) == 0;
    groups.insert(is_denied ? made.status.st_gid : group);
  }
  return groups.size() == 1 ? *groups.begin() : std::nullopt;
}

// If the kernel has it, it fails. rsync takes that for an error, since it seems to be in the group.
GroupKeeper::Ruling GroupKeeper::set_group(const TrappedCall& call, const SeenFile& made,
                                           Asked& asked) const {
  const auto user = static_cast<uid_t>(call.argument(1));
  if (static_cast<gid_t>(call.argument()) == primary_) return std::nullopt;
  if (user != geteuid() && user == static_cast<uid_t>(call.argument()))
    return EPERM;  // Hidden too.
  asked.group = true;
  const mode_t mode = made.status.st_mode;
  if (asked.mode && left_to_group(mode) != 0) {
    return set_mode(call, made, mode, asked).map([] { return std::optional(0); });
  }
  const Fits fits = [&](const SeenFile& file) {
    return is_hidden(file) &&
           (left_to_group(mode) == 0 || (mode & ~file.status.st_mode & 077) == 0);
  };
  const bool is_from_rsync = is_rsync(call);
  const std::optional<gid_t> group = group_from(
      (is_from_rsync || S_ISDIR(mode) ? named_originals : open_originals)(call, made, fits), made);
  // To hear of a success, `cp -p` would keep a set-gid bit.
  if (group && give_group(made, *group) && (is_from_rsync || group != made.status.st_gid)) return 0;
  return is_from_rsync && left_to_group(mode) == 0 ? 0 : EPERM;
}

// Two hidden groups look alike, so a program may not have asked for the one that it wants.
Result<> GroupKeeper::set_mode(const TrappedCall& call, const SeenFile& made, mode_t mode,
                               Asked& asked) const {
  asked.mode = true;
  if (left_to_group(mode) == 0 || (!asked.group && !has_shared_group(made))) return {};
  if (!asked.group && is_hidden(made)) {
    const std::optional<bool> would_ask = keeps_groups(call);
    if (would_ask == false) return {};
    asked.group = would_ask.has_value();
  }
  const Fits fits = [&](const SeenFile& file) {
    return ((file.status.st_mode ^ mode) & 0777) == 0 && (is_hidden(file) || !asked.group);
  };
  std::vector<SeenFile> originals = open_originals(call, made, fits);
  const auto is_seen = [this](const SeenFile& file) { return !is_hidden(file); };
  if (!asked.group && !is_hidden(made)) {
    // A covered file may show the primary group in place of its master's.
    const std::optional<gid_t> group = group_from(originals, made);
    if (group && std::ranges::all_of(originals, is_seen)) give_group(made, *group);
    return {};
  }
  if (!asked.group) {
    std::erase_if(originals, [&](const SeenFile& file) { return !is_akin(made, file); });
  }
  if (originals.empty() && !asked.group && !is_rsync(call)) return {};
  if (originals.empty()) originals = named_originals(call, made, fits);
  if (!originals.empty() && std::ranges::all_of(originals, is_seen)) return {};
  const std::optional<gid_t> group = group_from(originals, made);
  if (group == made.status.st_gid || (group && asked.group && give_group(made, *group))) return {};
  const bool has_same_readers = (left_to_group(mode) & kReading) == 0;
  if (further_.empty() || (has_same_readers && (!asked.group || !has_shared_group(made))))
    return {};
  return cannot_tell("group", made);
}

GroupKeeper::Ruling GroupKeeper::set_attribute(const TrappedCall& call, const SeenFile& made,
                                               Asked& asked) const {
  const std::string name = call.text_at(call.argument(2));
  if (!name.starts_with("system.posix_acl_") || call.argument() > XATTR_SIZE_MAX)
    return std::nullopt;
  const AccessList list(call.bytes_at(call.argument(1), call.argument()));
  if (name.ends_with("_access")) {
    if (auto may = set_mode(call, made, list.mode(), asked); !may) return fail(may.error());
  }
  if (!list.names_the_hidden()) return std::nullopt;
  const Fits fits = [&](const SeenFile& file) {
    return AccessList(file.attribute(name)).looks_like(list);
  };
  std::vector<SeenFile> originals = open_originals(call, made, fits);
  if (originals.empty()) originals = named_originals(call, made, fits);
  std::set<std::string> lists;
  for (const SeenFile& original : originals) lists.insert(original.attribute(name));
  if (lists.size() == 1) {
    const std::string& value = *lists.begin();
    return setxattr(made.fd.path().c_str(), name.c_str(), value.data(), value.size(), 0) == 0
               ? 0
               : errno;
  }
  const bool has_inherited_it =
      lists.empty() && AccessList(made.attribute(name)).size() == list.size();
  const bool changes_nothing =
      list.lets_everybody_read() && (list.gained_by_group() == 0 || !has_shared_group(made));
  if (has_inherited_it || changes_nothing) return std::nullopt;
  return cannot_tell("access list", made);
}

}  // namespace plasmid::os
