// A worker's socket to its node: connecting it, and sleeping on it.
#pragma once

#include <memory>
#include <string>

#include "base/hatch.h"
#include "base/time.h"
#include "client/deadline.h"
#include "client/peer_list.h"
#include "os/fd.h"
#include "os/mapping.h"
#include "wire/worker_messages.h"

namespace plasmid {

// A new connection, and the contents of the node's Welcome.
struct Greeting {
  os::Fd socket;
  os::Fd store_lock;  // These two are as in os/store_file.h.
  os::Fd store_file;
  os::Fd file_desk{};          // See os/file_desk.h. Empty unless this worker may need it.
  bool has_other_shm = false;  // Its /dev/shm is not the node's.
  os::Mapping hatches{};       // Empty if either side could not spare the page.
  std::uint64_t size = 0;      // The bytes that have been read from the socket.
  wire::Welcome welcome{};
  std::string node;
  std::shared_ptr<const PeerList> peers;
  uid_t user = 0;           // The node's.
  gid_t group = ~gid_t{0};  // Its socket's, which is its --group if it has one.
};

Result<Greeting> greet_node(const std::string& socket_path, Deadline& deadline);

// Two threads may sleep on a session's socket at once: the session's own thread, and one caller.
// Those two sleeps need no lock. Every other call REQUIRES the session's lock.
class SessionSocket {
 public:
  static Result<SessionSocket> open(os::Fd socket);

  int fd() const { return fd_.get(); }
  bool is_readable() const;
  // From the node. It is open only while a caller spins.
  Hatch& hatch() { return hatch_; }

  // Sleeps until the socket is broken or ready for what is watched, or until the alarm.
  void sleep_as_thread() const;
  void watch(bool reading, bool writing);
  // Sets the alarm, unless it is already set for an earlier time.
  void wake_thread_by(Time time);
  void clear_alarm_if_past(Time now);

  // Sleeps until the socket is readable, wake_caller() is called, or `until` has come.
  void sleep_as_caller(Time until) const;
  void wake_caller() const;

 private:
  os::Fd fd_;
  Hatch hatch_;
  os::Fd epoll_;
  os::Fd timer_;
  os::Fd wake_;
  Time alarm_ = kNever;
  bool reading_ = true;
  bool writing_ = false;
};

}  // namespace plasmid
