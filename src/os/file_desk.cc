#include "os/file_desk.h"

#include <dirent.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstring>

#include "os/dataset_home.h"
#include "os/process.h"

namespace plasmid::os {
namespace {

namespace fs = std::filesystem;

enum class DeskOrder : std::uint64_t { kLease, kFill, kRead };

struct DeskRequest {
  DeskOrder order{};
  long place = 0;  // In a directory, as from telldir().
  std::array<char, PATH_MAX> path{};
};

struct DeskAnswer {
  long error = 0;
  struct stat status{};
  long next_place = 0;
  std::array<char, 8192> names{};  // Each ends with a zero. None are left if the first is empty.
};

template <class T>
struct Datagram {
  explicit Datagram(T& body) : vector{&body, sizeof body} {}

  iovec vector;
  alignas(cmsghdr) std::array<char, CMSG_SPACE((DeskClient::kMostFiles + 1) * sizeof(int))> room{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = room.data(),
                .msg_controllen = room.size()};
};

template <class T>
bool send_datagram(int socket, T body, std::span<const int> files) {
  Datagram message(body);
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_len = CMSG_LEN(files.size_bytes());
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::ranges::copy(std::as_bytes(files), reinterpret_cast<std::byte*>(CMSG_DATA(rights)));
  message.header.msg_controllen = CMSG_SPACE(files.size_bytes());
  return sendmsg(socket, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) >= 0;
}

// False, with errno, unless all of it has come.
template <class T>
bool receive_datagram(int socket, T& body, std::vector<Fd>& files) {
  Datagram message(body);
  const ssize_t size = recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  if (size < 0) return false;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    for (std::size_t at = 0; CMSG_LEN(at) < rights->cmsg_len; at += sizeof(int)) {
      int file = -1;
      std::memcpy(&file, CMSG_DATA(rights) + at, sizeof file);
      files.emplace_back(file);
    }
  }
  const bool lacks_files = (message.header.msg_flags & MSG_CTRUNC) != 0;
  errno = lacks_files ? EMFILE : ECONNRESET;
  return size == sizeof body && !lacks_files;
}

// A lease holds up writers, so none is given on a file that could be anything but a dataset's.
bool lease_if_of_dataset(const Fd& file) {
  struct stat status{};
  struct stat memory{};
  if (fstat(file.get(), &status) != 0 || stat("/dev/shm", &memory) != 0) return false;
  errno = EACCES;
  return status.st_dev == memory.st_dev && status.st_uid == geteuid() &&
         (status.st_mode & 0222) == 0 && take_read_lease(file.get());
}

bool list_some(const Fd& directory, long place, DeskAnswer& answer) {
  DIR* entries = opendir(directory.path().c_str());
  if (entries == nullptr) return false;
  seekdir(entries, place);
  for (std::size_t used = 0; used + NAME_MAX + 2 <= answer.names.size();) {
    const dirent* entry = readdir(entries);  // NOLINT(concurrency-mt-unsafe): it is not shared
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") used += name.copy(&answer.names.at(used), NAME_MAX) + 1;
  }
  answer.next_place = telldir(entries);
  closedir(entries);
  return true;
}

}  // namespace

// A writer that comes before the owner is cleared sends a signal, which must be a harmless one.
bool take_read_lease(int file) {
  return fcntl(file, F_SETSIG, SIGURG) == 0 && fcntl(file, F_SETLEASE, F_RDLCK) == 0 &&
         fcntl(file, F_SETOWN, 0) == 0;
}

bool has_read_lease(int file) { return fcntl(file, F_GETLEASE) == F_RDLCK; }

FileDesk::FileDesk(Poller& poller, std::optional<gid_t> group) : group_(group) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
  for_workers_ = Fd(ends[0]);
  requests_ = {poller, Fd(ends[1]), *this};
}

// It gives a worker no more than the modes would, if that worker had this /dev/shm.
Fd FileDesk::open_entry(const fs::path& path, bool is_to_fill) const {
  constexpr std::ptrdiff_t kNamesToHome = 4;  // The root, dev, shm, and the home itself.
  errno = EACCES;
  if (path != path.lexically_normal() || !path.has_filename()) return {};
  fs::path top;
  fs::path rest;
  for (std::ptrdiff_t count = 0; const fs::path& name : path) {
    (count++ < kNamesToHome ? top : rest) /= name;
  }
  const Result<DatasetHome> home = DatasetHome::open(top, geteuid());
  if (!home) return {};
  Fd entry = is_to_fill ? home->open_to_fill(rest)
                        : Fd(openat(home->descriptor(), rest.c_str(),
                                    O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const auto allows = [this](int file, mode_t for_user) {
    struct stat status{};
    return fstat(file, &status) == 0 && (!group_ || status.st_gid == *group_) &&
           (status.st_mode & (group_ ? for_user >> 3 : for_user)) != 0;
  };
  if (!entry) return {};
  errno = EACCES;
  const bool is_allowed =
      allows(home->descriptor(), S_IXUSR) && allows(entry.get(), is_to_fill ? S_IWUSR : S_IRUSR);
  return is_allowed ? std::move(entry) : Fd();
}

// One request in a round, so that the node's other work goes on.
void FileDesk::on_ready(bool /*readable*/, bool /*writable*/) {
  DeskRequest request;
  std::vector<Fd> files;
  if (!receive_datagram(requests_.get(), request, files) || files.empty()) return;
  request.path.back() = '\0';
  DeskAnswer answer;
  Fd entry;
  bool is_done = false;
  if (request.order == DeskOrder::kLease) {
    is_done = std::all_of(files.begin() + 1, files.end(), lease_if_of_dataset);
  } else {
    entry = open_entry(request.path.data(), request.order == DeskOrder::kFill);
    is_done = entry && fstat(entry.get(), &answer.status) == 0 &&
              (S_ISREG(answer.status.st_mode) || list_some(entry, request.place, answer));
  }
  answer.error = is_done ? 0 : errno;
  const std::array given{entry.get()};
  const bool gives_file = is_done && S_ISREG(answer.status.st_mode);
  send_datagram(files.front().get(), answer, std::span(given).first(gives_file ? 1 : 0));
}

// One request, and its answer.
struct DeskExchange {
  bool ask(const DeskClient& client, DeskOrder order, const fs::path& path,
           std::span<const int> files = {}) {
    DeskRequest request{order, answer.next_place};
    errno = ENAMETOOLONG;
    if (path.native().copy(request.path.data(), PATH_MAX) == PATH_MAX) return false;
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return false;
    const Fd ours(ends[0]);
    Fd theirs(ends[1]);
    std::vector<int> sent{theirs.get()};
    sent.insert(sent.end(), files.begin(), files.end());
    for (const Time until = now() + client.patience_; now() < until && client.goes_on_();) {
      if (theirs && send_datagram(client.desk_, request, sent)) theirs = {};
      if (theirs && !would_block()) return false;
      pollfd ready = theirs ? pollfd{client.desk_, POLLOUT} : pollfd{ours.get(), POLLIN};
      if (poll(&ready, 1, 20) != 1 || theirs) continue;
      return receive_datagram(ours.get(), answer, given) &&
             (errno = static_cast<int>(answer.error)) == 0;
    }
    errno = ETIMEDOUT;
    return false;
  }

  Fd take_file() { return given.empty() ? Fd() : std::move(given.front()); }

  DeskAnswer answer;
  std::vector<Fd> given;
};

bool DeskClient::take_read_leases(std::span<const int> files) const {
  errno = EACCES;
  return desk_ >= 0 && DeskExchange().ask(*this, DeskOrder::kLease, {}, files);
}

Fd DeskClient::open_to_fill(const fs::path& part) const {
  DeskExchange exchange;
  return exchange.ask(*this, DeskOrder::kFill, part) ? exchange.take_file() : Fd();
}

std::optional<DeskClient::Entry> DeskClient::read(const fs::path& path) const {
  Entry entry;
  DeskExchange exchange;
  auto& names = exchange.answer.names;
  do {
    if (!exchange.ask(*this, DeskOrder::kRead, path)) return std::nullopt;
    names.end()[-2] = names.back() = '\0';
    for (const char* name = names.data(); *name != '\0'; name += entry.names.back().size() + 1) {
      entry.names.emplace_back(name);
    }
  } while (names.front() != '\0');
  entry.status = exchange.answer.status;
  entry.file = exchange.take_file();
  return entry;
}

}  // namespace plasmid::os
