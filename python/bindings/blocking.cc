#include "bindings/blocking.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <tuple>
#include <vector>

#include "bindings/errors.h"

namespace plasmid::python {
namespace {

// A longer timeout is as good as none, and would overflow a deadline in nanoseconds.
constexpr double kLongestSeconds = 1e9;

// Ctrl-C stays prompt even if the node is not.
constexpr std::chrono::milliseconds kCleanupTime{500};

bool has_handler_raised() { return PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0; }

}  // namespace

void Unlocked::lock() { PyEval_RestoreThread(thread_); }

bool Unlocked::signal_raised() {
  // Only the main thread runs handlers. glibc 2.28, the wheel's floor, has no gettid().
  if (::syscall(SYS_gettid) != ::getpid()) return false;
  lock();
  const bool raised = has_handler_raised();
  thread_ = PyEval_SaveThread();
  return raised;
}

Wait to_wait(Timeout timeout) {
  if (!timeout || *timeout > kLongestSeconds) return {};
  if (std::isnan(*timeout) || *timeout < 0) {
    raise({ErrorCode::kInvalidArgument,
           fmt::format("timeout is {}: give zero or more seconds, or None", *timeout)});
  }
  return {.timeout =
              std::chrono::ceil<std::chrono::nanoseconds>(std::chrono::duration<double>(*timeout))};
}

Timeout Countdown::left() const {
  if (!timeout_) return std::nullopt;
  const std::chrono::duration<double> spent = std::chrono::steady_clock::now() - began_;
  return std::max(*timeout_ - spent.count(), 0.0);
}

std::vector<std::string> names_of(const Client& client, std::span<const Address> nodes,
                                  const Countdown& countdown) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const Address& node : nodes) {
    const auto name = [&](const Wait& wait) { return client.name_of(node, wait); };
    names.push_back(blocking(countdown.left(), name, true));
    raise_if_interrupted();
  }
  return names;
}

void free_if_interrupted(Client& client, std::span<const Result<Ref>> made) {
  if (!has_handler_raised()) return;
  free_unseen(client, made);
  throw nb::python_error();
}

void free_datasets_if_interrupted(Client& client, std::span<const std::string> names) {
  if (!has_handler_raised()) return;
  {
    const Unlocked unlocked;
    // The node carries on with a free that its caller has stopped waiting for.
    for (const std::string& name : names) {
      std::ignore = client.free_dataset(name, {.timeout = kCleanupTime});
    }
  }
  throw nb::python_error();
}

void free_unseen(Client& client, std::span<const Result<Ref>> made) {
  std::vector<Ref> refs;
  for (const Result<Ref>& result : made) {
    if (result) refs.push_back(*result);
  }
  const Unlocked unlocked;
  // The owner is in this process, so only a dead node fails this, and the objects end with it.
  std::ignore = client.free(refs, {.timeout = kCleanupTime});
}

}  // namespace plasmid::python
