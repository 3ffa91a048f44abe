#include "datasets/client/file_traits.h"

#include <arpa/inet.h>
#include <sys/xattr.h>

#include <array>
#include <cstring>

#include "base/layout.h"
#include "datasets/client/source_file.h"
#include "os/fd.h"

namespace plasmid {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPosixList = "system.posix_acl_access";
constexpr const char* kNfsList = "system.nfs4_acl";

bool is_absent() { return errno == ENODATA || errno == ENOTSUP || errno == ENOENT; }

// On NFS 4 every file has a list, which mostly repeats the mode. After their count, each entry is
// three numbers and a name with its length. The first number is its type.
bool nfs_list_names_anyone(const fs::path& path, bool only_to_deny = false) {
  constexpr std::uint32_t kDeny = 1;
  std::array<char, 1024> value{};
  const ssize_t size =
      (only_to_deny ? getxattr : lgetxattr)(path.c_str(), kNfsList, value.data(), value.size());
  if (size < 0) return !is_absent();
  const std::string_view list(value.data(), size);
  for (std::size_t at = 4; at + 16 <= list.size();) {
    std::array<std::uint32_t, 4> numbers{};
    std::memcpy(numbers.data(), &list[at], sizeof numbers);
    const std::string_view name = list.substr(at + 16, ntohl(numbers[3]));
    const bool is_of_mode = name == "OWNER@" || name == "GROUP@" || name == "EVERYONE@";
    if (!is_of_mode && (!only_to_deny || ntohl(numbers[0]) == kDeny)) return true;
    at += 16 + round_up(name.size(), 4);
  }
  return false;
}

// After a version, each entry is eight bytes: a tag, the rights, and an id.
bool posix_list_withholds(const fs::path& path, unsigned rights) {
  std::array<std::uint8_t, 4096> list{};
  const ssize_t size = getxattr(path.c_str(), kPosixList, list.data(), list.size());
  if (size < 0) return !is_absent();
  for (ssize_t at = 4; at + 8 <= size; at += 8) {
    if ((list.at(at + 2) & rights) != rights) return true;
  }
  return false;
}

bool is_access_list(const fs::path& path, std::string_view name) {
  return name == kPosixList || (name == kNfsList && nfs_list_names_anyone(path));
}

template <class Matters>
bool has_attribute_that(const fs::path& path, Matters matters) {
  std::array<char, 4096> names{};
  const ssize_t size = llistxattr(path.c_str(), names.data(), names.size() - 1);
  if (size < 0) return !is_absent();
  for (ssize_t at = 0; at < size;) {
    const std::string_view name = &names[at];
    if (matters(name)) return true;
    at += std::ssize(name) + 1;
  }
  return false;
}

}  // namespace

unsigned mode_in_put(const fs::path& path, unsigned mode) {
  const unsigned read_only = S_ISDIR(mode) || (mode & 0111) != 0 ? 0555 : 0444;
  const unsigned rights = S_ISDIR(mode) ? 05 : 04;
  const bool is_public = (mode & (mode >> 3) & rights) == rights &&
                         !posix_list_withholds(path, rights) &&
                         !nfs_list_names_anyone(path, /*only_to_deny=*/true);
  return is_public ? read_only : read_only & S_IRWXG;
}

bool has_access_list(const fs::path& path) {
  return has_attribute_that(path, [&](auto name) { return is_access_list(path, name); });
}

bool has_attributes(const fs::path& path) {
  return has_attribute_that(path, [&](std::string_view name) {
    return name.starts_with("user.") || name == "system.posix_acl_default" ||
           name == "security.capability" || is_access_list(path, name);
  });
}

// NFS refuses a lease in the same way for want of a delegation.
bool is_in_use(const fs::path& path, bool is_local) {
  const os::Fd file(open(path.c_str(), kToReadMaster));
  if (!file) return true;
  struct flock lock{};
  lock.l_type = F_WRLCK;
  if (fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) return true;
  return is_local && !has_no_writer(file.get()) && errno == EAGAIN;
}

}  // namespace plasmid
