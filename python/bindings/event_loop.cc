#include "bindings/event_loop.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/vector.h>

#include <atomic>
#include <cstdint>
#include <utility>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "bindings/queue.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

struct Ticket {
  Ticket(const Queue& queue, Queue::Number number, nb::object of_task)
      : ready(queue.completions().ready(number)), scope(std::move(of_task)) {}

  std::function<void()> ready;
  nb::object scope;
  bool is_muted = false;
  std::atomic<bool> cancelled = false;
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

}  // namespace

void tie_to_ticket(Wait& wait) {
  Ticket* ticket = current_ticket;
  if (ticket == nullptr) return;
  if (ticket->is_muted) {
    wait.timeout_ends_verifying = true;
    return;
  }
  wait.interrupted = [ticket] { return ticket->cancelled.load(); };
  wait.ready = ticket->ready;
  wait.caller_watches_node = true;
}

nb::object scope_of_ticket() {
  return current_ticket != nullptr ? current_ticket->scope : nb::none();
}

void bind_event_loop(nb::module_& module) {
  nb::class_<Queue> queue(module, "Queue", "The completion queue of one event loop.");
  queue.def(nb::init<nb::object>(), "store"_a)
      .def("fileno", [](const Queue& self) { return self.completions().descriptor(); })
      .def("take", &Queue::take, "The numbers that were reported since the last time.")
      .def("finish", &Queue::finish, "number"_a, "scope"_a.none(),
           "Returns or raises what the call did. Its objects go to the scope.")
      .def("give_up", &Queue::give_up, "number"_a,
           "Cancels and undoes the call. False if it still runs, and will be reported.")
      .def("leave", &Queue::leave, "number"_a, "Lets the call run on, with nobody to finish it.");
  bind_queued_calls(queue);

  nb::class_<Ticket>(module, "Ticket", "Ties the store's calls to an event loop.")
      .def(nb::init<const Queue&, Queue::Number, nb::object>(), "queue"_a, "number"_a,
           "scope"_a = nb::none())
      .def("run", &run, "call"_a,
           "Returns call(). A wait in it that raises Timeout is reported when it would not.")
      .def(
          "mute", [](Ticket& ticket) { ticket.is_muted = true; },
          "Later waits in run() ask for no ring, and count their node's silence themselves.")
      .def(
          "cancel", [](Ticket& ticket) { ticket.cancelled = true; },
          "From any thread, makes the waits in run() raise Cancelled.");

  nb::class_<PendingGet>(module, "PendingGet", "A get_many in progress. Dropping it gives up.")
      .def("wait", &wait_for_views, "timeout"_a = nb::none());

  nb::class_<PendingFree>(module, "PendingFree", "A free in progress. It goes on if dropped.")
      .def("wait", &wait_until_freed, "timeout"_a = nb::none());
}

}  // namespace plasmid::python
