#include "bindings/puts.h"

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"

namespace plasmid::python {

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

}  // namespace plasmid::python
