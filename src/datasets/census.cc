#include "datasets/census.h"

#include "datasets/inquests.h"

namespace plasmid::datasets {
namespace {

constexpr Beats kCensusLasts = 3;

}  // namespace

Census::Census(Site& site, const Key& key, const Need& need, bool is_direct)
    : site_(site), key_(key), need_(need) {
  if (!is_direct) delegates_ = recorders_of_free(key, site.keepers());
  if (is_direct || std::ranges::count(delegates_, site.self()) > 0) {
    make_direct();
  } else {
    ask_delegates();
  }
}

void Census::make_direct() {
  if (std::exchange(is_direct_, true)) return;
  has_gaps_ = site_.has_unknown_members();
  has_more_holders_ = is_over_ = false;
  await(site_.whom_to_ask());
}

void Census::ask_delegates() const {
  for (const Address& node : delegates_) site_.send(node, wire::AskForLeads{key_, number_});
}

void Census::await(std::span<const Address> nodes) {
  delegates_.clear();
  began_ = site_.beats();
  awaited_ = {nodes.begin(), nodes.end()};
  poll_awaited();
}

void Census::poll_awaited() const {
  for (const Address& node : awaited_) {
    site_.send(node, wire::DatasetPoll{key_, need_, site_.next_serial()});
  }
}

void Census::on_status(const Address& from, bool is_whole) {
  awaited_.erase(from);
  has_seen_copy_ = has_seen_copy_ || is_whole;
}

// A delegate that knows other members may have left out the holder.
void Census::on_leads(const wire::In<wire::DatasetLeads>& leads) {
  if (leads.number != number_ || delegates_.empty()) return;
  if (leads.members != digest_of(site_.whom_to_ask())) return make_direct();
  has_more_holders_ = leads.has_more_holders != 0;
  has_gaps_ = site_.has_unknown_members() || leads.is_older != 0 || has_more_holders_;
  await(leads.items);
}

void Census::on_beat() {
  if (began_ == site_.beats()) return;
  if (!delegates_.empty() && site_.beats() - began_ >= kAnswerWithin) return make_direct();
  ask_delegates();
  poll_awaited();
}

bool Census::end_if_due(bool is_for_put) {
  if (is_over_ || !delegates_.empty()) return false;
  const auto is_spared = [&](const Address& node) { return is_for_put && site_.is_absent(node); };
  is_over_ = std::ranges::all_of(awaited_, is_spared) || site_.beats() - began_ >= kCensusLasts;
  if (is_over_ && has_more_holders_ && !has_seen_copy_) make_direct();
  return is_over_;
}

}  // namespace plasmid::datasets
