#include "datasets/core/inquests.h"

namespace plasmid::datasets {
namespace {

// In a beat. A crowd must not cost one each.
constexpr std::size_t kMostInquestsOfKey = 4;
constexpr std::size_t kCachedLeads = 4;

}  // namespace

void Inquests::on_ask(const Address& from, const wire::AskForLeads& question) {
  Inquest& inquest = inquests_[question.key];
  const bool begins = inquest.askers.empty() && inquest.repeats < kMostInquestsOfKey;
  if (begins) {
    const std::vector<Address>& all = site_.members();
    inquest = {site_.beats(), inquest.repeats + 1, digest_of(all), {all.begin(), all.end()}};
    for (const Address& node : all) site_.send(node, wire::DatasetPoll{question.key});
  }
  inquest.askers[from] = {question.key, question.number, inquest.members};
  if (inquest.awaited.empty()) answer(inquest);
}

void Inquests::on_status(const Address& from, const Status& status) {
  const auto found = inquests_.find(status.key);
  if (found == inquests_.end()) return;
  Inquest& inquest = found->second;
  if (inquest.awaited.erase(from) == 0) return;
  const bool is_cached = status.is_kept == 0;
  if (!is_cached || status.stage >= Status::Stage::kLoading) {
    if (is_cached && inquest.holders.size() >= kCachedLeads) {
      inquest.has_more_holders = true;
    } else {
      inquest.holders.push_back(from);
    }
  }
  if (inquest.awaited.empty()) answer(inquest);
}

void Inquests::on_beat() {
  for (auto& [key, inquest] : inquests_) {
    if (site_.beats() - inquest.began >= kAskEvery) answer(inquest);
  }
  std::erase_if(inquests_, [](const auto& entry) { return entry.second.askers.empty(); });
}

// A node that has heard from so few has nothing to tell. Its askers turn to the members themselves.
void Inquests::answer(Inquest& inquest) const {
  auto askers = std::exchange(inquest.askers, {});
  std::vector<Address> nodes = inquest.holders;
  nodes.insert(nodes.end(), inquest.awaited.begin(), inquest.awaited.end());
  if (nodes.size() > wire::kMostItems) return;
  for (auto& [asker, leads] : askers) {
    leads.has_more_holders = inquest.has_more_holders;
    site_.send(asker, leads, nodes);
  }
}

}  // namespace plasmid::datasets
