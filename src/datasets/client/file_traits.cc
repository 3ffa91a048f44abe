#include "datasets/client/file_traits.h"

#include <arpa/inet.h>
#include <sys/xattr.h>

#include <array>
#include <cstring>

#include "base/layout.h"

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
  const ssize_t size = getxattr(path.c_str(), kNfsList, value.data(), value.size());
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

}  // namespace

bool has_access_list(const fs::path& path) {
  std::array<char, 4096> names{};
  const ssize_t size = listxattr(path.c_str(), names.data(), names.size() - 1);
  if (size < 0) return !is_absent();
  for (ssize_t at = 0; at < size;) {
    const std::string_view name = &names[at];
    if (name == kPosixList || (name == kNfsList && nfs_list_names_anyone(path))) return true;
    at += std::ssize(name) + 1;
  }
  return false;
}

bool is_public(const fs::path& path, unsigned mode) {
  const unsigned rights = S_ISDIR(mode) ? 05 : 04;
  return (mode & (mode >> 3) & rights) == rights && !posix_list_withholds(path, rights) &&
         !nfs_list_names_anyone(path, /*only_to_deny=*/true);
}

}  // namespace plasmid
