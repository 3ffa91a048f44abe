// Which task, thread and generators a call is made from. Scopes belong to these.
#pragma once

#include <nanobind/nanobind.h>

#include <vector>

namespace plasmid::python {

namespace nb = nanobind;

// The asyncio task that is running on this thread, or None.
nb::object current_task();

// This thread's contextvars.Context, which also tells greenlets apart. None if it has had no use.
nb::object current_context();

// Two generators. The manager is entering a `with` block, and has reached the other
// through `yield from`. An iterator that is written in C has no frame, so one may lie between them.
// That shows only once they are suspended.
struct Delegation {
  // The delegate is suspended, and not in the manager's `yield from`: it was only read from.
  bool is_void() const;

  nb::object manager;   // A weak reference, since its variables may keep the delegate alive.
  nb::object delegate;  // Its frame.
};

// The frames of the generators that the call is made from, innermost first, within the current
// task. One that is entering a `with` block, as contextlib makes them do, is left out: the block
// is meant to run inside it. So are its delegates. `assumed` gets those that would have come first.
std::vector<nb::object> running_generators(std::vector<Delegation>* assumed = nullptr);

// Whether the generator with this frame has yet to end, and is not among the call's callers.
bool is_suspended(nb::handle frame);

struct Stack {
  nb::object base;       // The outermost frame, which tells threads and greenlets apart.
  nb::object main_task;  // That an asyncio.Runner on this stack waits for, or None.
};
Stack whole_stack();

}  // namespace plasmid::python
