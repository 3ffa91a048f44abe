#include "client/node_socket.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>

#include "base/timeouts.h"
#include "os/accounts.h"
#include "os/paths.h"
#include "os/process.h"
#include "os/tcp.h"
#include "os/unix_socket.h"
#include "wire/codec.h"

namespace plasmid {
namespace {

// A node that is busy with a crowd of new workers gives the later ones no sign of life, so even a
// short --timeout allows this long, unless the node is seen not to run at all.
constexpr Duration kLeastPatience = std::chrono::seconds(10);

// The wait for a node's first answer.
class Patience {
 public:
  explicit Patience(int socket)
      : node_(os::credentials_of(socket).pid), asked_(os::patience_asked_by_peer(socket)) {
    ticker_.run_if(asked_ > Duration() && asked_ < kLeastPatience, os::now());
  }

  Time wake_at() const { return std::min(give_up_, ticker_.deadline()); }

  bool has_run_out(Time now) {
    if (ticker_.take_tick(now)) halted_ = os::is_halted(node_) ? halted_ + 1 : 0;
    return now >= give_up_ || halted_ >= kGiveUpAfter;
  }

 private:
  pid_t node_;
  Duration asked_;  // The length of kGiveUpAfter ticks.
  Time give_up_ = os::now() + std::max(kLeastPatience, asked_);
  Ticker ticker_{asked_ / Duration::rep{kGiveUpAfter} * Duration::rep{kTicksPerTimeout}};
  Ticks halted_ = 0;
};

tl::unexpected<Error> unreachable(const std::string& path, std::string_view why) {
  return fail(ErrorCode::kNodeUnreachable, fmt::format("cannot reach a node at {}: {}", path, why));
}

std::string why_refused(std::string_view path) {
  if (errno == ENOENT && path.find(':') != path.npos && path.find('/') == path.npos) {
    return "a worker connects to the --socket path of the node on its own machine, not to a port";
  }
  if (errno == ENOENT || errno == ECONNREFUSED) {
    return "none is running there; start one with `plasmid node --socket PATH ...` or `plasmid up`";
  }
  if (errno == EACCES) return "it belongs to another user; its --group can admit you";
  return os::last_error("connect").value().message;
}

Result<> take_greeting(Bytes bytes, const std::string& path, Greeting& greeting) {
  const wire::Message message = wire::take_message(bytes).value();
  if (const auto rejected = message.as<wire::Rejected>()) {
    return fail(static_cast<ErrorCode>(rejected->code),
                {rejected->items.begin(), rejected->items.end()});
  }
  const auto welcome = message.as<wire::Welcome>();
  if (!welcome || !welcome->protocols.overlap({})) {
    return unreachable(path, explain(Cause::kWrongVersion));
  }
  greeting.welcome = *welcome;
  greeting.node.assign(welcome->items.begin(), std::ranges::find(welcome->items, '\n'));
  greeting.peers = std::make_shared<PeerList>(welcome->items);
  if (!greeting.store_file) return unreachable(path, "this process is out of descriptors");
  return {};
}

// Anyone can make a directory of his own under /tmp, so root makes an exception only for a node
// that it has started itself.
bool could_be_planted(const std::string& path, const ucred& node) {
  namespace fs = std::filesystem;
  if (!os::is_in_public_directory(path)) return false;
  if (geteuid() != 0) return true;
  std::error_code ignored;  // The permissions are then unknown, which has every bit.
  const fs::path directory = fs::absolute(path, ignored).parent_path();
  const fs::perms allowed = fs::status(directory, ignored).permissions();
  if ((allowed & fs::perms::others_write) != fs::perms::none) return true;
  return !os::was_started_here(node);
}

// Refuses a socket that another user could have planted, since a worker hands its node its data and
// unpickles what it gets back.
// In a user namespace, `socket` may be replaced by a connection whose file has been checked.
Result<> check_node_user(os::Fd& socket, const std::string& path) {
  const ucred node = os::credentials_of(socket.get());
  const uid_t user = node.uid;
  const bool is_hidden = os::stands_for_many_users(user);
  if ((user == geteuid() && !is_hidden) || user == 0 || !could_be_planted(path, node)) return {};
  if (os::Fd known = is_hidden ? os::connect_if_own(path) : os::Fd()) {
    socket = std::move(known);
    return {};
  }
  // The variable lets a worker use another user's node in a public directory such as /tmp (no gain
  // was measured). Unset by default, because that user could then run code in the worker. Set it
  // only for a user who is trusted. See journal/bugs/node-root-trusted-any-socket.md.
  const char* trusted = std::getenv("PLASMID_NODE_UID");
  if (trusted != nullptr && trusted == std::to_string(user)) return {};
  const std::string_view whom = is_hidden ? "every user outside this user namespace" : "that user";
  return unreachable(path,
                     fmt::format("it is another user's, in a directory where anyone could have "
                                 "put it; if you trust {}, set PLASMID_NODE_UID={}",
                                 whom, user));
}

void keep_desk_if_needed(Greeting& greeting) {
  struct stat store{};
  struct stat ours{};
  fstat(greeting.store_file.get(), &store);
  greeting.has_other_shm = stat("/dev/shm", &ours) != 0 || ours.st_dev != store.st_dev;
  const bool is_owner = greeting.user == geteuid() && !os::stands_for_many_users(greeting.user);
  if (is_owner && !greeting.has_other_shm) greeting.file_desk = {};
}

bool control(const os::Fd& epoll, int operation, const os::Fd& fd, std::uint32_t events) {
  epoll_event event{.events = events};
  return epoll_ctl(epoll.get(), operation, fd.get(), &event) == 0;
}

}  // namespace

Result<Greeting> greet_node(const std::string& socket_path, Deadline& deadline) {
  os::occupy_standard_descriptors();
  Greeting greeting{os::connect_unix(socket_path)};
  if (!greeting.socket) return unreachable(socket_path, why_refused(socket_path));
  if (auto trusted = check_node_user(greeting.socket, socket_path); !trusted)
    return fail(trusted.error());
  greeting.user = os::credentials_of(greeting.socket.get()).uid;
  if (struct stat file{}; stat(socket_path.c_str(), &file) == 0) greeting.group = file.st_gid;
  Patience patience(greeting.socket.get());
  // Only the first message is read. Others may follow at once, and those are the session's.
  Buffer first(sizeof(wire::Prefix));
  os::Fd page;
  const std::array files{&greeting.store_lock, &greeting.store_file, &greeting.file_desk, &page};
  for (std::size_t filled = 0; filled < first.size();) {
    pollfd readable{.fd = greeting.socket.get(), .events = POLLIN};
    if (os::this_fiber() == nullptr) {
      poll(&readable, 1, os::milliseconds_until(std::min(patience.wake_at(), deadline.wake_at())));
    } else if (!os::is_readable(readable.fd)) {
      os::sleep_until(os::now() + std::chrono::milliseconds(2));
    }
    os::Fd& next = *files.at(std::min(filled, files.size() - 1));
    const ssize_t count =
        os::receive_with_fd(readable.fd, MutableBytes(first).subspan(filled), next);
    if (count > 0) {
      filled += count;
      if (filled != sizeof(wire::Prefix)) continue;
      const auto prefix = load<wire::Prefix>(first);
      if (prefix.length > wire::kLargestWorkerMessage) {
        return unreachable(socket_path, explain(Cause::kWrongVersion));
      }
      first.resize(prefix.message_size());
      continue;
    }
    if (count == 0 || !os::would_block()) {
      return unreachable(socket_path, "it refused this worker; its log says why");
    }
    if (auto ended = deadline.check()) return fail(gave_up(*ended, socket_path));
    if (patience.has_run_out(os::now())) return unreachable(socket_path, explain(Cause::kSilent));
  }
  greeting.size = first.size();
  keep_desk_if_needed(greeting);
  auto hatches = os::Mapping::map(page.get(), Hatch::kBoth, os::Mapping::Access::kWrite);
  if (page && hatches) greeting.hatches = std::move(*hatches);
  return take_greeting(first, socket_path, greeting).map([&] { return std::move(greeting); });
}

Result<SessionSocket> SessionSocket::open(os::Fd socket) {
  SessionSocket opened;
  opened.fd_ = std::move(socket);
  opened.epoll_ = os::Fd(epoll_create1(EPOLL_CLOEXEC));
  opened.timer_ = os::Fd(timerfd_create(Clock::kId, TFD_CLOEXEC));
  opened.wake_ = os::Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (opened.epoll_ && opened.timer_ && opened.wake_ &&
      control(opened.epoll_, EPOLL_CTL_ADD, opened.fd_, EPOLLIN) &&
      control(opened.epoll_, EPOLL_CTL_ADD, opened.timer_, EPOLLIN)) {
    return opened;
  }
  return os::last_error("open a connection to the node");
}

bool SessionSocket::is_readable() const { return os::is_readable(fd_.get()); }

void SessionSocket::sleep_as_thread() const {
  epoll_event ignored{};
  epoll_wait(epoll_.get(), &ignored, 1, -1);
}

void SessionSocket::watch(bool reading, bool writing) {
  if (reading == reading_ && writing == writing_) return;
  reading_ = reading;
  writing_ = writing;
  control(epoll_, EPOLL_CTL_MOD, fd_, (reading ? EPOLLIN : 0U) | (writing ? EPOLLOUT : 0U));
}

void SessionSocket::wake_thread_by(Time time) {
  if (time >= alarm_) return;
  alarm_ = time;
  // A time of zero would disarm the timer.
  const Duration since_boot = std::max(time.time_since_epoch(), Duration(1));
  const auto seconds = std::chrono::floor<std::chrono::seconds>(since_boot);
  const itimerspec setting{.it_value = {seconds.count(), (since_boot - seconds).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void SessionSocket::clear_alarm_if_past(Time now) {
  if (now < alarm_) return;
  alarm_ = kNever;
  const itimerspec never{};
  timerfd_settime(timer_.get(), 0, &never, nullptr);
}

void SessionSocket::sleep_as_caller(Time until) const {
  std::array<pollfd, 2> polled{{{fd_.get(), POLLIN}, {wake_.get(), POLLIN}}};
  poll(polled.data(), polled.size(), os::milliseconds_until(until));
  if (eventfd_t count = 0; polled[1].revents != 0) eventfd_read(wake_.get(), &count);
}

void SessionSocket::wake_caller() const { eventfd_write(wake_.get(), 1); }

}  // namespace plasmid
