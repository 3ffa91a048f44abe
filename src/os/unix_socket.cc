#include "os/unix_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <grp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <vector>

#include "base/units.h"

namespace plasmid::os {
namespace {

// The socket is made under this longer name, and renamed when it is ready.
constexpr std::string_view kUnreadySuffix = "~";
constexpr std::size_t kLongestPath = sizeof(sockaddr_un::sun_path) - 1 - kUnreadySuffix.size();

Fd open_unix() { return Fd(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

// Calls bind() or connect().
template <class Call>
bool at_path(Call call, const Fd& socket, const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) {
    errno = ENAMETOOLONG;
    return false;
  }
  path.copy(address.sun_path, path.size());
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

std::optional<std::pair<dev_t, ino_t>> identity_of(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return std::nullopt;
  return std::pair(status.st_dev, status.st_ino);
}

// A socket keeps the name that it was bound to, so that name can carry a number of seconds. A small
// one has three decimals.
std::string unready_name(const std::string& path, Duration patience) {
  std::string plain = path + std::string(kUnreadySuffix);
  const auto millis = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  std::string telling = millis < 10'000
                            ? fmt::format("{}{}.{:03}", plain, millis / 1000, millis % 1000)
                            : fmt::format("{}{}", plain, (millis + 999) / 1000);
  if (telling.size() >= sizeof(sockaddr_un::sun_path)) return plain;
  return telling;
}

struct FdMessage {
  explicit FdMessage(Bytes bytes) : vector{const_cast<std::byte*>(bytes.data()), bytes.size()} {}

  iovec vector;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

std::optional<gid_t> find_group(const std::string& name) {
  if (name.empty()) return std::nullopt;
  const group* entry = getgrnam(name.c_str());  // NOLINT(concurrency-mt-unsafe): at start only
  if (entry != nullptr) return entry->gr_gid;
  gid_t number = 0;  // As for chown, a name comes first. A pod's group often has none.
  const char* end = name.c_str() + name.size();
  const auto [rest, error] = std::from_chars(name.c_str(), end, number);
  const bool is_number = error == std::errc() && rest == end && number != ~gid_t{0};
  return is_number ? std::optional(number) : std::nullopt;
}

Fd connect_unix(const std::string& path) {
  Fd fd = open_unix();
  return fd && at_path(connect, fd, path) ? std::move(fd) : Fd();
}

Duration patience_asked_by_peer(int socket) {
  sockaddr_un address{};
  socklen_t length = sizeof address - 1;
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&address), &length) != 0) return {};
  const std::string_view name = address.sun_path;
  const std::size_t suffix = name.rfind(kUnreadySuffix);
  if (suffix == std::string_view::npos) return {};
  const std::string_view digits = name.substr(suffix + kUnreadySuffix.size());
  const char* begin = std::to_address(digits.begin());
  const char* end = std::to_address(digits.end());
  std::uint32_t seconds = 0;
  std::uint32_t millis = 0;
  const char* point = std::from_chars(begin, end, seconds).ptr;
  if (point != end) std::from_chars(point + 1, end, millis);
  return std::chrono::seconds(seconds) + std::chrono::milliseconds(millis);
}

Fd claim_name(const std::string& name) {
  Fd fd = open_unix();
  return fd && at_path(bind, fd, '\0' + name) ? std::move(fd) : Fd();
}

Result<> SocketFile::check_length(const std::string& path) {
  if (!path.empty() && path.size() <= kLongestPath) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("cannot use --socket {}: choose a path of 1 to {} bytes", path, kLongestPath));
}

Result<> SocketFile::check_path(const std::string& path, const std::string& group) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::kInvalidArgument, fmt::format("cannot use --socket {}: {}", path, why));
  };
  if (auto fits = check_length(path); !fits) return fits;
  const auto directory = std::filesystem::path(path).parent_path() / ".";
  if (access(directory.c_str(), W_OK) != 0) {
    return refuse(
        "its directory does not exist or cannot be written; create it, or choose another");
  }
  struct stat status{};
  if (lstat(path.c_str(), &status) == 0 && !S_ISSOCK(status.st_mode)) {
    return refuse("a file that is not a socket is there; choose another path");
  }
  if (connect_unix(path) || errno == EAGAIN || errno == EACCES) {
    return refuse("it is in use by another node; stop that one, or choose another path");
  }
  if (!group.empty() && !find_group(group)) {
    return fail(ErrorCode::kInvalidArgument, fmt::format("--group {} does not exist", group));
  }
  return {};
}

void SocketFile::remove() {
  if (created_ && identity_of(path_) == created_) unlink(path_.c_str());
  created_.reset();
}

Result<Fd> SocketFile::listen(const std::string& group, Duration patience) {
  if (auto usable = check_path(path_, group); !usable) return fail(usable.error());
  const std::string unready = unready_name(path_, patience);
  if (std::error_code ignored; std::filesystem::is_socket(unready, ignored))
    unlink(unready.c_str());
  Fd fd = open_unix();
  if (!fd || !at_path(bind, fd, unready)) return last_error("create the socket " + path_);
  const gid_t group_id = find_group(group).value_or(getegid());
  created_ = identity_of(unready);
  // Neither follows a link, which anyone who can write to the directory could put there meanwhile.
  const bool listens = lchown(unready.c_str(), geteuid(), group_id) == 0 &&
                       lchmod(unready.c_str(), group.empty() ? 0600 : 0660) == 0 &&
                       ::listen(fd.get(), SOMAXCONN) == 0 &&
                       rename(unready.c_str(), path_.c_str()) == 0;
  if (listens) return fd;
  auto error = last_error("listen on " + path_);
  unlink(unready.c_str());
  return error;
}

ucred credentials_of(int socket) {
  ucred credentials{.pid = 0, .uid = static_cast<uid_t>(-1), .gid = static_cast<gid_t>(-1)};
  socklen_t length = sizeof credentials;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length);
  return credentials;
}

bool peer_is_in_group(int socket, gid_t group) {
  socklen_t length = 0;
  getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, nullptr, &length);  // Fails, and says how many.
  std::vector<gid_t> groups(length / sizeof(gid_t));
  if (getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, groups.data(), &length) != 0) groups.clear();
  groups.push_back(credentials_of(socket).gid);
  return std::ranges::find(groups, group) != groups.end();
}

ssize_t send_with_fd(int socket, Bytes bytes, int fd) {
  FdMessage message(bytes);
  cmsghdr* header = CMSG_FIRSTHDR(&message.header);
  header->cmsg_len = CMSG_LEN(sizeof fd);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &fd, sizeof fd);
  return sendmsg(socket, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT);
}

ssize_t receive_with_fd(int socket, MutableBytes room, Fd& fd) {
  FdMessage message(room);
  message.header.msg_controllen = CMSG_LEN(sizeof(int));  // Any more are closed.
  const ssize_t count = recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC);
  const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  if (header != nullptr && header->cmsg_type == SCM_RIGHTS &&
      header->cmsg_len == CMSG_LEN(sizeof(int))) {
    int received = -1;
    std::memcpy(&received, CMSG_DATA(header), sizeof received);
    fd = Fd(received);
  }
  return count;
}

std::size_t unread_bytes(int socket) {
  int count = 0;
  return ioctl(socket, FIONREAD, &count) == 0 ? static_cast<std::size_t>(count) : SIZE_MAX;
}

// The last segment may overshoot the limit.
std::size_t most_buffered_bytes(int socket) {
  int limit = 0;
  socklen_t length = sizeof limit;
  if (getsockopt(socket, SOL_SOCKET, SO_SNDBUF, &limit, &length) != 0) return SIZE_MAX;
  return 2 * static_cast<std::size_t>(limit);
}

Fd make_page_for_hatches() {
  Fd file(memfd_create("plasmid-hatches", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const bool is_made =
      file && fallocate(file.get(), 0, 0, Hatch::kBoth.length) == 0 &&
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) == 0;
  return is_made ? std::move(file) : Fd();
}

bool SendQueue::send(int socket) {
  if (size() == 0) return true;
  if (hatch_.pass(Bytes(buffer_).subspan(sent_))) {
    sent_ = buffer_.size();
  } else {
    const ssize_t count = ::send(socket, &buffer_[sent_], size(), MSG_NOSIGNAL);
    if (count < 0) return would_block();
    hatch_.note_on_socket(count);
    sent_ += count;
  }
  // Unsent bytes are moved to the front only once they are the smaller part, which keeps the
  // copying linear.
  if (sent_ < size()) return true;
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(sent_));
  if (buffer_.empty()) recycle(buffer_, 256 * kKiB);
  sent_ = 0;
  return true;
}

}  // namespace plasmid::os
