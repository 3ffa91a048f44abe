#include "transfer/search.h"

#include <algorithm>
#include <utility>

namespace plasmid {

Search::Search(const Ref& ref, const Context& context, Peers& peers)
    : id_(ref.id), context_(context), peers_(peers), owner_node_(peers.id_of(ref.owner_node)) {
  ask();
}

void Search::ask() {
  peers_.send(owner_node_, wire::Locate{{id_.owner}, 0, id_.number, limit_});
  if (!question_) question_ = Question{context_.ticks};
}

void Search::tick() {
  if (!question_) ask();
}

void Search::on_reset(PeerId peer) {
  if (peer == owner_node_ && question_) ask();
}

// Within three more ticks it has asked every holder of a large cluster. The list grows only with
// each answer, or a whole swarm would ask them all at once when a silent owner came back.
void Search::on_located(const wire::In<wire::Located>& located) {
  constexpr std::uint64_t kGrowth = 8;
  for (const Address& holder : located.items) add_lead(peers_.id_of(holder));
  if (!question_) return;
  if (located.unnamed == 0 || limit_ == wire::kMostItems) {
    if (!listed_) first_listed_at_ = context_.ticks;
    listed_ = question_;
  } else {
    limit_ = std::min(kGrowth * limit_, wire::kMostItems);
    ++partial_lists_;
  }
  question_.reset();
}

void Search::add_lead(PeerId peer) {
  if (peer == kSelf) return;
  leads_.try_emplace(peer, peers_, peer, context_.ticks, listed_ ? listed_->asked_at : 0,
                     partial_lists_);
}

// The object may have been freed or moved, or found damaged, and the owner can say which.
void Search::on_denied(PeerId peer) {
  const auto lead = leads_.find(peer);
  if (lead == leads_.end() || is_denied(peer)) return;
  lead->second.answer = Answer::kDenied;
  if (listed_) listed_->follows_denials = false;
  if (question_) {
    question_->follows_denials = false;
  } else if (listed_ && is_denied_by_all()) {
    ask();
  }
}

// A silent one may be whole by now, so it gets the time that any lead gets.
void Search::on_relay(PeerId peer) {
  const auto lead = leads_.find(peer);
  if (lead != leads_.end() && is_heard_since_found(peer, lead->second)) on_denied(peer);
}

void Search::on_claimed(PeerId peer) {
  add_lead(peer);
  leads_.at(peer).answer = Answer::kClaimed;
}

std::vector<PeerId> Search::leads() const {
  std::vector<PeerId> peers;
  peers.reserve(leads_.size());
  for (const auto& [peer, lead] : leads_) peers.push_back(peer);
  return peers;
}

bool Search::is_denied_by_all() const {
  return std::ranges::all_of(leads_, [this](const auto& entry) { return is_denied(entry.first); });
}

// A copy that was made at the last moment may have been reported only later.
bool Search::knows_every_holder(Ticks hope) const {
  return has_list_since(hope + kReportWithin) && listed_->follows_denials &&
         context_.ticks >= hope + kReportWithin + kAskAfter;
}

// Only the holders that there were when hope was lost can put off the deadline, and only by the
// time that the owner took to name them. Repairs name others for as long as the object is lost.
bool Search::has_had_its_time(PeerId peer, const Lead& lead, Ticks hope) const {
  if (lead.answer == Answer::kDenied || peers_.is_given_up(peer)) return true;
  if (lead.answer == Answer::kClaimed || is_heard_since_found(peer, lead)) return false;
  const Ticks named_at = lead.unlisted_at > hope ? first_listed_at_ : lead.found_at;
  const Ticks grace = kTimeToAnswer - lead.partial_lists;
  return context_.ticks >= std::max({hope + kSilentAfter, named_at + grace, lead.found_at + 1});
}

bool Search::has_run_out_of_leads(Ticks hope) const {
  return std::ranges::all_of(
      leads_, [&](const auto& entry) { return has_had_its_time(entry.first, entry.second, hope); });
}

}  // namespace plasmid
