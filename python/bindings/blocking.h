// Calls that wait: other Python threads run meanwhile, and Ctrl-C ends them.
#pragma once

#include <nanobind/nanobind.h>

#include <chrono>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bindings/event_loop.h"
#include "plasmid/client.h"

namespace plasmid::python {

// Seconds, or None for no limit.
using Timeout = std::optional<double>;

// Lets go of the GIL, at once or when told to, for the rest of its lifetime.
class Unlocked {
 public:
  explicit Unlocked(bool at_once = true) {
    if (at_once) unlock();
  }
  Unlocked(const Unlocked&) = delete;
  Unlocked& operator=(const Unlocked&) = delete;
  ~Unlocked() {
    if (thread_ != nullptr) lock();
  }

  void unlock() {
    if (thread_ == nullptr) thread_ = PyEval_SaveThread();
  }

  // Runs Python's signal handlers. If one raises, its exception stays set on this thread.
  bool signal_raised();

 private:
  void lock();

  PyThreadState* thread_ = nullptr;
};

// Raises InvalidArgument for a timeout that is negative or not a number.
Wait to_wait(Timeout timeout);

// Spreads one timeout over several blocking calls.
class Countdown {
 public:
  explicit Countdown(Timeout timeout) : timeout_(timeout) { to_wait(timeout); }

  Timeout left() const;

 private:
  Timeout timeout_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

// The names of nodes, for which the client may have to look up those of all its peers.
std::vector<std::string> names_of(const Client& client, std::span<const Address> nodes,
                                  const Countdown& countdown);

// Runs `call(wait)` without the GIL. Its result must go through unwrap() or unwrap_all(), which
// raise the exception of an interrupted call.
//
// A call that has little work of its own, and so `may_be_quick`, keeps the GIL until it has to
// wait: handing that to another thread and back costs many times what such a call does.
template <class Call>
auto blocking(Timeout timeout, Call call, bool may_be_quick = false) {
  Wait wait = to_wait(timeout);
  Unlocked unlocked(!may_be_quick);
  wait.before_waiting = [&unlocked] { unlocked.unlock(); };
  wait.interrupted = [&unlocked] { return unlocked.signal_raised(); };
  tie_to_ticket(wait);
  return call(wait);
}

// A caller that gets KeyboardInterrupt never sees the refs of the objects that its call did make,
// so it could never free them. If a signal handler raises, this frees them and raises that.
void free_if_interrupted(Client& client, std::span<const Result<Ref>> made);
void free_datasets_if_interrupted(Client& client, std::span<const std::string> names);

// For when an exception that has no `results` is on its way to the caller.
void free_unseen(Client& client, std::span<const Result<Ref>> made);

}  // namespace plasmid::python
