#include "bindings/puts.h"

#include <nanobind/stl/optional.h>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

nb::object advance_put(PausablePut& call, Timeout patience) {
  if (!call.buffers) raise({ErrorCode::kInvalidArgument, "this put has ended"});
  auto made = blocking(patience, [&](const Wait& wait) { return call.put.advance(wait); });
  if (!made) {
    raise_if_interrupted();
    return nb::none();
  }
  const std::unique_ptr<Buffers> buffers = std::move(call.buffers);
  if (!call.is_single) return hand_over(*call.client, std::move(*made), call.detached);
  return nb::cast(hand_over(*call.client, std::move(made->front()), call.detached));
}

}  // namespace

PutKeywords::PutKeywords(std::int64_t copies, bool detached, nb::handle job)
    : copies_(to_copies(copies)), detached_(detached) {
  if (!job.is_none()) job_ = to_job(job);
}

Ref hand_over(Client& client, Result<Ref> made, bool detached) {
  free_if_interrupted(client, {&made, 1});
  if (!detached) add_to_scope(client, {&made, 1});
  return unwrap(std::move(made));
}

nb::list hand_over(Client& client, std::vector<Result<Ref>> made, bool detached) {
  free_if_interrupted(client, made);
  if (!detached) add_to_scope(client, made);
  try {
    return unwrap_all(made, [](const Ref& ref) { return nb::cast(ref, nb::rv_policy::copy); });
  } catch (const nb::python_error& error) {
    if (!nb::hasattr(error.value(), "_failures")) free_unseen(client, made);
    throw;
  }
}

void bind_pausable_put(nb::module_& module) {
  nb::class_<PausablePut>(module, "PausablePut", "A put or a scatter in steps, one at a time.")
      .def_prop_ro(
          "holds_buffers", [](const PausablePut& call) { return call.has_exports; },
          "Whether it was given any buffer that its owner could close or resize.")
      .def("advance", &advance_put, "patience"_a = nb::none(),
           "Ends as the blocking call does, or gives None if a wait outlasts `patience` seconds.");
}

}  // namespace plasmid::python
