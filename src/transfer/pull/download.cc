#include "transfer/pull/download.h"

#include "ownership/holder/shares.h"

namespace plasmid {

Failure denial_of(wire::Holds holds, const Address& holder) {
  switch (holds) {
    case wire::Holds::kFreed:
      return {ErrorCode::kObjectFreed};
    case wire::Holds::kDamaged:
      return {ErrorCode::kObjectCorrupt, Cause::kNone, holder};
    case wire::Holds::kUnreadable:
      return {ErrorCode::kObjectLost, Cause::kDiskFailed, holder};
    default:
      return {ErrorCode::kObjectLost, Cause::kNoCopy, holder};
  }
}

Download::Download(Tools& tools, const Ref& ref, Pin copy, Lane lane)
    : Want(lane),
      tools_(tools),
      copy_(std::move(copy)),
      missing_blocks_(Layout(ref.size).all_blocks()),
      is_referable_(!is_offered(lane)) {
  copy_->begin_arrival();
}

// The grants are revoked first, so that nothing lands in memory that has been given back.
Download::~Download() {
  cancel();
  leave_swarm();
  if (is_complete()) return;
  copy_->abandon_arrival();
  tools_.store.drop(*copy_, failure_);
}

void Download::Tools::note_sound(Want& from, const Landed& piece, Copy& copy,
                                 std::uint64_t length) const {
  from.mismatches = 0;
  receiver.note_sound_piece(from.peer(), length);
  store.note_progress(copy);
  shares.note_piece(copy.id.owner, copy, from.peer(), piece.vouched);
}

void Download::take_over(PeerId holder, Swarm::Member& other, Granted* grant) {
  has_started_ = true;
  if (other.swarm() != nullptr) return replace(other);
  aim_at(holder, tools_.peers.links());
  grant != nullptr ? take_grant(*grant) : tools_.receiver.queue(*this);
}

void Download::take_from(PeerId holder) {
  setback_.reset();  // The fetch would blame this holder for what the last one said.
  if (std::exchange(has_started_, true) || swarm() != nullptr) is_referable_ = false;
  if (swarm() != nullptr) return tools_.swarms.turn_to(*swarm(), holder);
  if (is_popular_ || !copy_->layout().is_small()) {
    return tools_.swarms.start(std::array<Swarm::Member*, 1>{this}, holder, lane());
  }
  aim_at(holder, tools_.peers.links());
  tools_.receiver.queue(*this);
}

void Download::insist_on(PeerId holder) {
  if (swarm() == nullptr || swarm()->holder() == holder) return;
  if (std::exchange(has_insisted_, true)) go_alone();
  take_from(holder);
}

void Download::let_holder_go() { cancel(); }

void Download::pause() {
  cancel();
  if (swarm() != nullptr && !swarm()->is_fed() && tools_.swarms.is_in_the_way(*swarm())) {
    leave_swarm();
  }
}

void Download::go_alone() {
  if (swarm() != nullptr && swarm()->is_shared()) leave_swarm();
}

void Download::note_popularity() {
  if (!copy_->layout().is_small()) return;
  is_popular_ = true;
  change_lane(Lane::kSmallReads);
}

Range Download::range_of(std::uint32_t block) const {
  const bool is_referable = is_referable_ && block == copy_->layout().root();
  return {id(), block, copy_->extent_of(block), is_referable};
}

std::optional<Range> Download::choose() {
  if (is_in_flight() || is_complete()) return std::nullopt;
  return range_of(0);
}

void Download::on_piece(const Landed& piece) {
  const bool is_spilled = piece.missing == wire::Holds::kDelayed && lane() == Lane::kPastDisk;
  if (is_spilled) change_lane(Lane::kSmallReads);
  if (is_spilled || piece.missing == wire::Holds::kReferred) return tools_.receiver.queue(*this);
  if (piece.missing) return on_refused(*this, *piece.missing, piece.granted_at);
  if (land(*this, piece)) return;
  if (is_faulty()) return on_refused(*this, wire::Holds::kDamaged, piece.granted_at);
  tools_.receiver.queue(*this);
}

// After a mismatch, the holder checks its copy before it sees the next grant. So asking it again
// tells a bad copy from a bad wire.
bool Download::land(Want& from, const Landed& piece) {
  const Layout layout = copy_->layout();
  if (piece.block != layout.root() && !copy_->has(layout.root())) return false;
  if (piece.checksum != layout.expected(tools_.store.bytes(*copy_), copy_->checksum, piece.block)) {
    ++tools_.context.errors.bad_blocks;
    from.note_mismatch(piece.granted_at, tools_.context.now);
    is_referable_ = false;
    tools_.peers.send(from.peer(), wire::Audit{id(), piece.block});
    // The fault may be in this node's own list of checksums.
    if (copy_->has(layout.root())) audit(layout.root());
    return false;
  }
  tools_.note_sound(from, piece, *copy_, layout.extent(piece.block).length);
  copy_->mark_landed(piece.block, piece.granted_at);
  if (--missing_blocks_ > 0) return true;
  copy_->mark_whole();
  enlist(tools_.changed, *this);
  return true;
}

void Download::audit(std::uint32_t block) {
  const Layout layout = copy_->layout();
  if (copy_->landed() == nullptr || !copy_->has(layout.root())) return;
  const auto damaged = layout.audit(tools_.store.bytes(*copy_), copy_->checksum, block);
  if (!damaged) return;
  copy_->mark_damaged(*damaged);
  ++missing_blocks_;
  want_again(*damaged);
}

Download::Setback Download::Setback::of(const Want& want, wire::Holds holds, const Address& holder,
                                        Time asked) {
  if (holds == wire::Holds::kDelayed) return {Kind::kDelayed};
  const bool is_useless =
      want.is_faulty() || holds == wire::Holds::kUnreadable || holds == wire::Holds::kOtherSize;
  // A holder that has just sent a bad block has dropped its copy for that reason.
  if (want.mismatches > 0 && holds != wire::Holds::kFreed) holds = wire::Holds::kDamaged;
  return {is_useless ? Kind::kUseless : Kind::kDenied, denial_of(holds, holder), asked};
}

void Download::on_refused(const Want& by, wire::Holds holds, Time asked) {
  report(Setback::of(by, holds, tools_.peers.address(by.peer()), asked));
}

void Download::report(const Setback& setback) {
  setback_ = setback;
  enlist(tools_.changed, *this);
}

}  // namespace plasmid
