#include "transfer/search.h"

#include <algorithm>
#include <utility>

namespace plasmid {

Search::Search(const Ref& ref, Peers& peers, Ticks already_waited)
    : id_(ref.id), peers_(peers), owner_node_(peers.id_of(ref.owner_node)), age_(already_waited) {
  ask();
}

void Search::ask() {
  peers_.send(owner_node_, wire::Locate{{id_.owner}, 0, id_.number, limit_});
  asked_at_ = asked_at_.value_or(age_);
}

void Search::tick() {
  ++age_;
  if (!asked_at_) ask();
}

void Search::on_reset(PeerId peer) {
  if (peer == owner_node_ && asked_at_) ask();
}

// Within three more ticks it has asked every holder of a large cluster. The list grows only with
// each answer, or a whole swarm would ask them all at once when a silent owner came back.
void Search::on_located(const wire::In<wire::Located>& located) {
  constexpr std::uint64_t kGrowth = 8;
  for (const Address& holder : located.items) add_lead(peers_.id_of(holder));
  is_damaged_ = located.fate == wire::Fate::kDamaged;
  if (!asked_at_) return;
  if (located.unnamed == 0 || limit_ == wire::kMostItems) {
    listed_at_ = asked_at_;
  } else {
    limit_ = std::min(kGrowth * limit_, wire::kMostItems);
    ++partial_lists_;
  }
  asked_at_.reset();
}

// Time that the owner took to name it is not held against it.
void Search::add_lead(PeerId peer) {
  if (peer == kSelf) return;
  leads_.try_emplace(peer, peers_, peer, age_, std::min(age_, kDoubtAfter + partial_lists_));
}

void Search::on_denied(PeerId peer) {
  const auto lead = leads_.find(peer);
  if (lead != leads_.end() && !std::exchange(lead->second.denied, true)) denied_at_ = age_;
}

void Search::on_claimed(PeerId peer) {
  add_lead(peer);
  Lead& lead = leads_.at(peer);
  lead.denied = false;
  lead.head_start = 0;  // It has outlived the first holder.
}

std::vector<PeerId> Search::leads() const {
  std::vector<PeerId> peers;
  peers.reserve(leads_.size());
  for (const auto& [peer, lead] : leads_) peers.push_back(peer);
  return peers;
}

// A copy that was made just before the search may have been reported only after it began.
bool Search::knows_every_holder() const {
  return listed_at_ >= kReportWithin && age_ >= kReportWithin + kAskAfter && !may_yet_learn_why();
}

// A holder that denies it may have been told to drop it, or found it damaged, only a moment ago.
// The owner can say which once the holder has reported, but the deadline does not wait for that.
bool Search::may_yet_learn_why() const {
  if (!denied_at_ || is_damaged_) return false;
  const Ticks reported_by = *denied_at_ + kReportWithin;
  return listed_at_ <= reported_by && age_ < std::min(reported_by + kAskAfter, kSilentAfter);
}

bool Search::has_had_its_time(PeerId peer, const Lead& lead) const {
  const Ticks known_for = age_ - lead.found_at;
  const bool has_answered = peers_.silence(peer) < known_for;
  return peers_.is_given_up(peer) || (!has_answered && known_for + lead.head_start >= kSilentAfter);
}

bool Search::is_denied_by_all() const {
  return std::ranges::all_of(leads_, [](const auto& entry) { return entry.second.denied; });
}

bool Search::has_run_out_of_leads() const {
  return std::ranges::all_of(leads_, [this](const auto& entry) {
    return entry.second.denied || has_had_its_time(entry.first, entry.second);
  });
}

}  // namespace plasmid
