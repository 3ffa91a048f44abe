#include "requests/long_calls.h"

#include <algorithm>

#include "requests/worker.h"

namespace plasmid {

void Watchlist::add_node(const Address& node) {
  if (nodes_.size() == wire::kMostNodes) return;
  const PeerId peer = transfer_.peers().id_of(node);
  nodes_.try_emplace(peer, transfer_.detector(), Party{peer});
}

// An owner's pong proves its node alive too. Probing both would double the pongs that a broadcast's
// source has to send.
void Watchlist::add_object(const Ref& ref) {
  has_objects_of_jobs_ = has_objects_of_jobs_ || ref.is_of_job();
  if (ref.is_of_job()) return add_node(ref.home);
  if (ref.home != ref.owner_node) add_node(ref.home);
  const std::pair key(ref.id.owner, ref.owner_node);
  if (owners_.contains(key)) return;
  const Party owner{transfer_.peers().id_of(ref.owner_node), ref.id.owner};
  owners_.try_emplace(key, transfer_.detector(), owner);
}

const Detector::Watch& Watchlist::probe(PeerId node) {
  const auto [entry, is_new] = others_.try_emplace(node, transfer_.detector(), Party{node});
  if (is_new) transfer_.detector().probe_now({node});
  return entry->second;
}

void Watchlist::on_standing_still() {
  const Roster& roster = transfer_.roster();
  if (!has_objects_of_jobs_ || roster.membership().is_overloaded()) return;
  const auto is_late = [this](const auto& at) {
    return transfer_.detector().overdue(at.second) > 1;
  };
  if (!transfer_.fetcher().is_searching() && std::ranges::none_of(nodes_, is_late) &&
      std::ranges::none_of(owners_, is_late)) {
    return;
  }
  for (const Address& member : roster.nodes()) {
    if (roster.is_absent(member)) continue;
    const Party party{transfer_.peers().id_of(member)};
    if (others_.try_emplace(party.node, transfer_.detector(), party).second)
      transfer_.detector().probe_now(party, Detector::kMostLate);
  }
}

const Detector::Watch& Watchlist::owner_of(const Ref& ref) const {
  return owners_.at({ref.id.owner, ref.owner_node});
}

bool Watchlist::has_failed(const Detector::Watch& party) const {
  return transfer_.detector().has_failed(party, since_);
}

bool Watchlist::has_failed_owner() const {
  return std::ranges::any_of(owners_,
                             [this](const auto& owner) { return has_failed(owner.second); });
}

bool Watchlist::has_trouble() const {
  return std::ranges::any_of(
      nodes_, [this](const auto& node) { return transfer_.detector().overdue(node.second) > 0; });
}

void Watchlist::take_failed_nodes(std::vector<PeerId>& failed) {
  boost::unordered::erase_if(nodes_, [&](const auto& entry) {
    const bool has_failed = transfer_.detector().has_timed_out(entry.first, since_);
    if (has_failed) failed.push_back(entry.first);
    return has_failed;
  });
}

Verify::Verify(Worker& worker, wire::Tag tag, std::span<const Ref> refs) : Request(worker, tag) {
  if (error_if_too_many_nodes(refs)) return;  // The Get that follows is rejected.
  for (const Ref& ref : refs) watchlist_.add_object(ref);
}

Time Verify::start_of_call(Worker& worker, wire::Tag tag) {
  const auto* verify = tag != 0 ? worker.find_request<Verify>(tag) : nullptr;
  return verify != nullptr ? verify->watchlist_.since() : worker.tools().context.now;
}

const Verify::Claimed* Verify::find_claimed(Worker& worker, wire::Tag tag, const ObjectId& id) {
  auto* verify = tag != 0 ? worker.find_request<Verify>(tag) : nullptr;
  return verify != nullptr ? find_in(verify->claimed_, id) : nullptr;
}

Verify::Claimed Verify::take_claimed(Worker& worker, wire::Tag tag, const ObjectId& id) {
  if (find_claimed(worker, tag, id) == nullptr) return {};
  Map<ObjectId, Claimed>& all = worker.find_request<Verify>(tag)->claimed_;
  Claimed claimed = std::move(all.at(id));
  all.erase(id);
  return claimed;
}

}  // namespace plasmid
