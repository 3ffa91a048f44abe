// What lets an event loop wait for calls, and cancel them. See plasmid/aio.py.
#pragma once

#include <nanobind/nanobind.h>

#include "plasmid/client.h"

namespace plasmid::python {

// If this thread is running a Ticket's call, ties `wait` to that ticket, which counts as blocked
// for as long as this lives.
class TicketUse {
 public:
  explicit TicketUse(Wait& wait);
  TicketUse(const TicketUse&) = delete;
  TicketUse& operator=(const TicketUse&) = delete;
  ~TicketUse();
};

// The scope of the task that this thread is making a call for, or None.
nanobind::object scope_of_ticket();

}  // namespace plasmid::python
