// The last resort of a read that has got StoreFull: if the object is spilled on this node, and the
// disk can take none of the primaries in its way, the worker copies it into its own memory.
#pragma once

#include <memory>
#include <optional>

#include "base/layout.h"
#include "client/session.h"
#include "plasmid/client.h"

namespace plasmid {

class SpilledCopy {
 public:
  // `watch` is the tag of the call's wire::Verify, if it has one.
  SpilledCopy(std::shared_ptr<Session> session, const Ref& ref, wire::Tag watch)
      : session_(std::move(session)), ref_(ref), watch_(watch) {}

  // A checked view, or null if the node declines. An error concerns only this wait.
  Result<std::unique_ptr<View::State>> wait(Deadline& deadline);

  // The copy has then gone, been damaged or come back into the store since the first block.
  bool was_cut_short() const { return copied_ > 0 && copied_ < Layout(ref_.size).all_blocks(); }

 private:
  std::shared_ptr<Session> session_;
  Ref ref_;
  wire::Tag watch_;
  std::shared_ptr<std::byte> bytes_;
  std::uint32_t copied_ = 0;  // Blocks. The list of checksums comes first.
  std::optional<Call> call_;  // While it is unanswered.
};

}  // namespace plasmid
