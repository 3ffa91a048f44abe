#include "os/writer_watch.h"

#include <poll.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <vector>

#include "os/process.h"
#include "os/unix_socket.h"

namespace plasmid::os {
namespace {

constexpr const char* kSocketName = "watch";
constexpr Duration kBetweenTries = std::chrono::milliseconds(2);

Fd lock_homes(Time until) {
  Fd lock = DatasetHome::lock_all();
  while (!lock && errno == EWOULDBLOCK && now() < until) {
    std::this_thread::sleep_for(kBetweenTries);
    lock = DatasetHome::lock_all();
  }
  return lock;
}

// Whoever has the instance can make its watches deaf, so nodes of different groups share none.
std::vector<Fd> call_other_nodes(const DatasetHome& own) {
  std::vector<Fd> sockets;
  for (const std::filesystem::path& path : DatasetHome::list()) {
    const Result<DatasetHome> home = DatasetHome::open(path, geteuid());
    if (!home || !home->admits_the_same_as(own)) continue;
    Fd socket = connect_unix(home->own_path() / kSocketName);
    if (socket) sockets.push_back(std::move(socket));
  }
  return sockets;
}

}  // namespace

// A writer that comes during the lease sends a signal, which must be a harmless one.
bool has_no_writer(int file) {
  if (fcntl(file, F_SETSIG, SIGURG) != 0 || fcntl(file, F_SETLEASE, F_RDLCK) != 0) return false;
  fcntl(file, F_SETLEASE, F_UNLCK);
  return true;
}

// The lock keeps two nodes from each making an instance.
std::optional<std::pair<WriterWatch, Fd>> WriterWatch::join(const DatasetHome& home, Time until) {
  const Fd lock = lock_homes(until);
  if (!lock) return std::nullopt;
  const std::vector<Fd> others = call_other_nodes(home);
  std::optional<WriterWatch> watch =
      others.empty() ? WriterWatch(Fd(inotify_init1(IN_CLOEXEC)), unpredictable<std::uint64_t>())
                     : first_offer(others, until);
  if (!watch || !watch->inotify_) return std::nullopt;
  Fd listening = listen_unix(home.own_path() / kSocketName);
  if (!listening) return std::nullopt;
  return std::pair(std::move(*watch), std::move(listening));
}

std::optional<WriterWatch> WriterWatch::borrow(const DatasetHome& home, Time until) {
  const Fd socket = connect_unix(home.own_path() / kSocketName);
  return socket ? first_offer({&socket, 1}, until) : std::nullopt;
}

std::optional<WriterWatch> WriterWatch::first_offer(std::span<const Fd> sockets, Time until) {
  std::vector<pollfd> awaited;
  for (const Fd& socket : sockets) awaited.push_back({.fd = socket.get(), .events = POLLIN});
  for (Time time = now(); !awaited.empty() && time < until; time = now()) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(until - time);
    poll(awaited.data(), awaited.size(), static_cast<int>(left.count()));
    const auto ready = std::ranges::find_if(awaited, &pollfd::revents);
    if (ready == awaited.end()) continue;
    std::uint64_t instance = 0;
    Fd inotify;
    const MutableBytes room = std::as_writable_bytes(std::span(&instance, 1));
    if (receive_with_fd(ready->fd, room, inotify) == std::ssize(room) && inotify) {
      return WriterWatch(std::move(inotify), instance);
    }
    awaited.erase(ready);
  }
  return std::nullopt;
}

bool WriterWatch::is_offered_in(const DatasetHome& home) {
  return home.is_in_place() && access((home.own_path() / kSocketName).c_str(), F_OK) == 0;
}

void WriterWatch::offer(int caller) const {
  send_with_fd(caller, bytes_of(instance_), inotify_.get());
}

// The lease comes first: the kernel reports a writer's close before it stops counting that writer.
// It does not count the maker of a memfd, which has no links. Without IN_MASK_ADD, the watch would
// be deaf for a moment while its mask is replaced.
std::optional<WriterWatch::Epoch> WriterWatch::epoch_of(int file) const {
  struct stat status{};
  if (fstat(file, &status) != 0 || status.st_nlink == 0 || !has_no_writer(file)) {
    return std::nullopt;
  }
  const std::string path = "/proc/thread-self/fd/" + std::to_string(file);
  const int watch =
      inotify_add_watch(inotify_.get(), path.c_str(), IN_CLOSE_WRITE | IN_ONESHOT | IN_MASK_ADD);
  if (watch < 0) return std::nullopt;
  return Epoch{instance_, static_cast<std::uint64_t>(watch)};
}

}  // namespace plasmid::os
