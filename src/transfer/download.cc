#include "transfer/download.h"

namespace plasmid {
namespace {

// A fault on the wire is worth another try. The same fault this often is not.
constexpr std::uint8_t kMostMismatches = 8;

}  // namespace

void Download::on_piece(Source& source, std::uint32_t block, std::uint64_t checksum, Time vouched) {
  const Layout layout = copy_->layout();
  if (block != layout.root() && !copy_->has(layout.root())) return want_again(block);
  if (checksum != layout.expected(tools().store.bytes(*copy_), ref().checksum, block)) {
    return on_mismatch(source, block);
  }
  source.mismatches = 0;
  note_delivery(source);
  tools().store.note_progress(*copy_);
  note_vouched(vouched);
  on_block(source, block);
}

// The bytes are discarded. The holder checks its copy before it sees the next grant, so asking it
// again tells a bad copy from a bad wire.
void Download::on_mismatch(Source& source, std::uint32_t block) {
  const Failure why{ErrorCode::kObjectCorrupt, Cause::kNone, tools().peers.address(source.peer())};
  ++tools().context.errors.bad_blocks;
  tools().peers.send(source.peer(), wire::Audit{id(), block});
  want_again(block);
  audit(copy_->layout().root());  // The fault may be in this node's own list of checksums.
  if (++source.mismatches >= kMostMismatches) bar(source, why);
}

void Download::audit(std::uint32_t block) {
  const Layout layout = copy_->layout();
  if (!copy_->has(layout.root())) return;
  const auto damaged = layout.audit(tools().store.bytes(*copy_), ref().checksum, block);
  if (damaged) want_again(*damaged);
}

void Download::on_missing(Source& source, std::uint32_t block) {
  want_again(block);
  const ErrorCode code = source.mismatches > 0 ? ErrorCode::kObjectCorrupt : ErrorCode::kObjectLost;
  const PeerId peer = source.peer();
  const bool was_searching = search() != nullptr;
  lose_source(source, {code, Cause::kNoCopy, tools().peers.address(peer)});
  // The search wants to hear why the block was missing before it fails too.
  if (was_searching && search() != nullptr && search()->has_lead(peer)) ask(peer);
}

void Download::on_ended(const Failure& failure) {
  const Pin copy = std::move(copy_);  // Held until the waiters have been told.
  copy->landed.reset();
  if (failure) {
    tools().store.drop(*copy, failure.code);
  } else {
    copy->stage = Copy::Stage::kWhole;
  }
  Fetch::on_ended(failure);
}

}  // namespace plasmid
