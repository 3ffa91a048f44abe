#include "bindings/event_loop.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/vector.h>
#include <sys/eventfd.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "os/fd.h"
#include "os/process.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

// Carries numbers from the client's thread, which must never wait for the GIL, to an event loop.
class Bell {
 public:
  Bell() {
    if (!state_->event) raise(os::last_error("open an eventfd").value());
  }

  int fileno() const { return state_->event.get(); }

  void ring(std::uint64_t number) const {
    const std::lock_guard lock(state_->mutex);
    if (state_->rung.empty()) eventfd_write(fileno(), 1);
    state_->rung.push_back(number);
  }

  std::vector<std::uint64_t> take() const {
    const std::lock_guard lock(state_->mutex);
    eventfd_t count = 0;
    eventfd_read(fileno(), &count);
    return std::exchange(state_->rung, {});
  }

 private:
  struct State {
    os::Fd event{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
    std::mutex mutex;
    std::vector<std::uint64_t> rung;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();  // A call may outlive the loop.
};

struct Ticket {
  Ticket(Bell to_ring, std::uint64_t own, nb::object of_task)
      : bell(std::move(to_ring)), number(own), scope(std::move(of_task)) {}

  Bell bell;
  std::uint64_t number;
  nb::object scope;
  bool is_muted = false;
  std::atomic<bool> cancelled = false;
  std::atomic<Time> blocked_since = kNever;
};

thread_local Ticket* current_ticket = nullptr;

nb::object run(Ticket& ticket, const nb::callable& call) {
  Ticket* outer = std::exchange(current_ticket, &ticket);
  PyObject* result = PyObject_CallNoArgs(call.ptr());
  current_ticket = outer;
  return result_of(result);
}

nb::list wait_for_views(PendingGet& gather, Timeout timeout) {
  auto views = unwrap(blocking(timeout, [&](const Wait& wait) { return gather.wait(wait); }));
  return unwrap_all(views, to_memoryview);
}

void wait_until_freed(PendingFree& pending, Timeout timeout) {
  unwrap(blocking(timeout, [&](const Wait& wait) { return pending.wait(wait); }, true));
}

void wait_until_located(PendingLocations& pending, Timeout timeout) {
  unwrap(blocking(timeout, [&](const Wait& wait) { return pending.wait(wait); }, true));
}

double seconds_blocked(const Ticket& ticket) {
  const Time since = ticket.blocked_since;
  return since == kNever ? 0 : std::chrono::duration<double>(os::now() - since).count();
}

}  // namespace

TicketUse::~TicketUse() {
  if (current_ticket != nullptr) current_ticket->blocked_since = kNever;
}

TicketUse::TicketUse(Wait& wait) {
  Ticket* ticket = current_ticket;
  if (ticket == nullptr) return;
  if (ticket->is_muted) {
    wait.timeout_ends_verifying = true;
    return;
  }
  ticket->blocked_since = os::now();
  wait.interrupted = [ticket] { return ticket->cancelled.load(); };
  wait.ready = [bell = ticket->bell, number = ticket->number] { bell.ring(number); };
  wait.caller_watches_node = true;
}

nb::object scope_of_ticket() {
  return current_ticket != nullptr ? current_ticket->scope : nb::none();
}

void bind_event_loop(nb::module_& module) {
  nb::class_<Bell>(module, "Bell", "A descriptor that is readable while tickets have rung.")
      .def(nb::init<>())
      .def("fileno", &Bell::fileno)
      .def("take", &Bell::take, "The numbers of the tickets that have rung since the last time.");

  nb::class_<Ticket>(module, "Ticket", "Ties the store's calls to an event loop.")
      .def(nb::init<Bell, std::uint64_t, nb::object>(), "bell"_a, "number"_a,
           "scope"_a = nb::none())
      .def("run", &run, "call"_a,
           "Returns call(). A wait in it that raises Timeout rings the bell when it would not.")
      .def(
          "mute", [](Ticket& ticket) { ticket.is_muted = true; },
          "Later waits in run() ask for no ring, and count their node's silence themselves.")
      .def("seconds_blocked", &seconds_blocked,
           "How long run() has been in its current blocking call of the store, or 0.")
      .def(
          "cancel", [](Ticket& ticket) { ticket.cancelled = true; },
          "From any thread, makes the waits in run() raise Cancelled.");

  nb::class_<PendingGet>(module, "PendingGet", "A get_many in progress. Dropping it gives up.")
      .def("wait", &wait_for_views, "timeout"_a = nb::none());

  nb::class_<PendingFree>(module, "PendingFree", "A free in progress. It goes on if dropped.")
      .def("wait", &wait_until_freed, "timeout"_a = nb::none());

  nb::class_<PendingLocations>(module, "PendingLocations", "A call of locations in progress.")
      .def("wait", &wait_until_located, "timeout"_a = nb::none());
}

}  // namespace plasmid::python
