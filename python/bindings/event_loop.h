// What lets an event loop wait for calls, and cancel them. See plasmid/aio.py.
#pragma once

#include <nanobind/nanobind.h>

#include "plasmid/client.h"

namespace plasmid::python {

// If this thread is running a Ticket's call, ties `wait` to that ticket.
void tie_to_ticket(Wait& wait);

// The scope of the task that this thread is making a call for, or None.
nanobind::object scope_of_ticket();

}  // namespace plasmid::python
