// Which task and generators a call is made from. Scopes belong to these.
//
// Only what Python documents is used here, so that the answer is the same in every version. See
// journal/scopes.md.
#pragma once

#include <nanobind/nanobind.h>

#include <cstddef>
#include <vector>

namespace plasmid::python {

namespace nb = nanobind;

// A generator that is or was running. Its references are weak, since a generator that is dropped
// must be closed.
class Generator {
 public:
  explicit Generator(nb::handle generator);

  // Another object may have this address once the generator has gone.
  PyObject* address() const { return address_; }
  bool is(const Generator& other) const;

  // contextlib is entering a `with` block by `manager`, which is this generator or has called it.
  void note_manager(const Generator& manager) { manager_ = manager.weak_; }
  bool has_manager() const { return manager_.is_valid(); }
  // Whether this is that manager, or the manager waits for it in `yield from`. If so, what this
  // generator has entered is meant for the block.
  bool serves_a_block() const;

 private:
  PyObject* address_;
  nb::object weak_;
  nb::object manager_;
};

struct Caller {
  // Once, as the module is imported.
  static void prepare();
  static Caller find();

  // Whether `task` runs the coroutine that a call of asyncio.Runner.run on this stack was given.
  bool is_runners_task() const;

  nb::object base;               // The outermost frame, which tells threads and greenlets apart.
  bool is_in_loop = false;       // In a task or a callback of asyncio.
  nb::object task = nb::none();  // asyncio's, or None.
  std::vector<Generator> generators;  // All that are running on this thread, innermost first.
  std::size_t in_task = 0;            // So many come first. The others run the task, or started it.
  bool is_certain = true;             // If not, `in_task` may count some of those others.
};

}  // namespace plasmid::python
