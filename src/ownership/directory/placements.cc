#include "ownership/directory/placements.h"

#include "base/units.h"
#include "wire/worker_messages.h"

namespace plasmid {
namespace {

// A placement is answered as a whole, so this is how much can be copied and not yet count.
constexpr std::uint64_t kLargestPlacement = 32 * kMiB;
// What a flow may have under way, whatever the others have.
constexpr std::size_t kFewestOfFlow = 64;

}  // namespace

// A flow takes at most half of what the others leave, and all of one source's two thirds.
bool Placements::has_room(const Flow& flow) const {
  const auto line = lines_.find(flow);
  const std::size_t own = line == lines_.end() ? 0 : line->second.placing;
  return own < kFewestOfFlow || std::max(own, placing_from_.at(flow.from) / 2) + placing_ < most_;
}

wire::Tag Placements::add(const Flow& flow, const Ref& ref) {
  Batch& batch = batches_[flow];
  if (batch.refs.empty()) placements_.emplace(batch.tag = next_tag_++, Placement{flow});
  const wire::Tag tag = batch.tag;
  placements_.at(tag).numbers.push_back(ref.id.number);
  ++lines_[flow].placing;
  ++placing_from_[flow.from];
  ++placing_;
  batch.refs.push_back(ref);
  if (flow.keep != wire::Keep::kPromoted) batch.bytes += ref.size;
  if (batch.refs.size() == wire::kMostItems || batch.bytes >= kLargestPlacement) send(flow, batch);
  return tag;
}

void Placements::send() {
  for (auto& [flow, batch] : std::exchange(batches_, {})) send(flow, batch);
}

void Placements::send(const Flow& flow, Batch& batch) {
  if (batch.refs.empty()) return;
  if (told_of_loss_ && told_of_loss_->insert(flow.to).second && !follows_loss_) {
    wire::append(outbox_, wire::HolderLost{holders_.route_to(flow.to)});
  }
  wire::append(
      outbox_,
      wire::Place{batch.tag, flow.keep, holders_.address(flow.to), follows_loss_, flow.is_for_put},
      batch.refs);
  batch = {};
}

const Placement* Placements::find(wire::Tag tag) const {
  const auto found = placements_.find(tag);
  return found == placements_.end() ? nullptr : &found->second;
}

Placement Placements::take(wire::Tag tag) {
  Placement placement = std::move(placements_.at(tag));
  placements_.erase(tag);
  Line& line = lines_.at(placement);
  line.placing -= placement.numbers.size();
  placing_from_[placement.from] -= placement.numbers.size();
  placing_ -= placement.numbers.size();
  if (line.has_parked()) {
    eased_.insert(placement);
  } else if (line.placing == 0) {
    lines_.erase(placement);
  }
  if (lines_.empty()) placing_from_ = decltype(placing_from_)();
  return placement;
}

std::map<wire::Tag, Placement> Placements::cancel_if(
    const std::function<bool(const Placement&)>& is_void) {
  std::map<wire::Tag, Placement> cancelled;
  for (auto next = placements_.begin(); next != placements_.end();) {
    const wire::Tag tag = next->first;
    if (!is_void((next++)->second)) continue;
    wire::append(outbox_, wire::Cancel{tag});
    cancelled.emplace(tag, take(tag));
  }
  return cancelled;
}

std::vector<HolderIndex> Placements::destinations() const {
  std::vector<HolderIndex> holders;
  for (const auto& [flow, line] : lines_) {
    if (line.placing > 0) holders.push_back(flow.to);
  }
  return holders;
}

void Placements::park(const Flow& flow, const Parked& object) {
  lines_.at(flow).parked[object.is_swept ? 1 : 0].push_back(object.number);
  ++parked_;
}

std::optional<Placements::Parked> Placements::unpark() {
  while (!eased_.empty() && !has_room(*eased_.begin())) eased_.erase(eased_.begin());
  if (eased_.empty()) return std::nullopt;
  const Flow flow = *eased_.begin();
  Line& line = lines_.at(flow);
  const bool is_swept = line.parked[0].empty() || (!line.was_swept && !line.parked[1].empty());
  auto& numbers = line.parked[is_swept ? 1 : 0];
  const Parked object{numbers.front(), is_swept};
  numbers.pop_front();
  line.was_swept = is_swept;
  --parked_;
  if (line.has_parked()) return object;
  eased_.erase(flow);
  if (line.placing == 0) lines_.erase(flow);
  return object;
}

}  // namespace plasmid
