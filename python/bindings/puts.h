// What the calls that make objects share, and the put that plasmid.aio makes in steps.
#pragma once

#include <nanobind/nanobind.h>

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "bindings/buffers.h"
#include "plasmid/client.h"

namespace plasmid::python {

// A number out of range becomes one that the client refuses, with the range.
inline std::uint32_t to_copies(std::int64_t copies) {
  return std::in_range<std::uint32_t>(copies) ? static_cast<std::uint32_t>(copies) : 0;
}

// The keywords of a put. Making one needs the GIL, and using it does not.
class PutKeywords {
 public:
  PutKeywords(std::int64_t copies, bool detached, nb::handle job);

  PutOptions with(const Wait& wait) const { return {wait, copies_, detached_, job_}; }
  // Whether the objects outlast their maker, and so its scopes.
  bool detaches() const { return detached_ || job_; }

 private:
  std::uint32_t copies_;
  bool detached_;
  std::optional<Job> job_;
};

// Every object made reaches the caller and its scope, as a value or in an error's `results`, or is
// freed.
Ref hand_over(Client& client, Result<Ref> made, bool detached);
nb::list hand_over(Client& client, std::vector<Result<Ref>> made, bool detached);

struct PausablePut {
  Client* client;
  std::unique_ptr<Buffers> buffers;  // Until the end, so that their owners can then resize them.
  PendingPut put;
  bool detached;
  bool is_single;
  bool has_exports = buffers->has_exports();
};

void bind_pausable_put(nb::module_& module);

}  // namespace plasmid::python
