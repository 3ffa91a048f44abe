// What lets an event loop wait for calls, and cancel them. See plasmid/aio.py.
#pragma once

#include "plasmid/client.h"

namespace plasmid::python {

// If this thread is running a Ticket's call, ties `wait` to that ticket.
void attach_ticket(Wait& wait);

}  // namespace plasmid::python
