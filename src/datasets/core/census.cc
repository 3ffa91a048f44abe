#include "datasets/core/census.h"

#include "datasets/core/inquests.h"

namespace plasmid::datasets {
namespace {

constexpr Beats kCensusLasts = 3;
constexpr std::size_t kFirstSlice = 16;
constexpr std::size_t kLeastSlice = 2;
constexpr std::size_t kSliceGrowth = 4;

}  // namespace

Census::Census(Site& site, const Key& key)
    : site_(site), key_(key), delegates_(ranked(key, site.keepers())) {
  delegates_.resize(std::min(delegates_.size(), kDelegates));
  if (std::ranges::count(delegates_, site.self()) > 0) {
    make_direct();
  } else {
    ask_delegates();
  }
}

void Census::make_direct() {
  if (std::exchange(is_direct_, true)) return;
  has_more_holders_ = is_over_ = false;
  const std::vector<Address>& all = site_.members();
  delegates_.clear();
  slice_ = all.size();
  poll_in_slices(all);
}

void Census::ask_delegates() const {
  for (const Address& node : delegates_) site_.send(node, wire::AskForLeads{key_, number_});
}

void Census::poll_in_slices(const std::vector<Address>& nodes) {
  slice_ = std::max(slice_, kFirstSlice);
  unpolled_ = {nodes.begin(), nodes.end()};
  awaited_.clear();
  has_answer_ = false;
  poll_slice();
}

void Census::poll_slice() {
  began_ = site_.beats();
  for (std::size_t left = slice_; left > 0 && !unpolled_.empty(); --left) {
    poll(*awaited_.insert(unpolled_.front()).first);
    unpolled_.pop_front();
  }
}

void Census::poll(const Address& node) const { site_.send(node, wire::DatasetPoll{key_}); }

// A member that answers can poll the rest much sooner than slices would.
void Census::on_status(const Address& from, bool is_whole) {
  has_seen_copy_ = has_seen_copy_ || is_whole;
  if (awaited_.erase(from) == 0 || from == site_.self()) return;
  has_answer_ = true;
  const bool needs_delegate = !unpolled_.empty() && delegates_.size() <= kDelegates;
  if (needs_delegate && std::ranges::count(delegates_, from) == 0) delegates_.push_back(from);
}

// A delegate that knows other members may have left out the holder.
void Census::on_leads(const wire::In<wire::DatasetLeads>& leads) {
  if (leads.number != number_ || delegates_.empty()) return;
  delegates_.clear();
  const std::vector<Address>& all = site_.members();
  const bool differs = leads.members != digest_of(all);
  if (differs && all.size() <= kFirstSlice * kSliceGrowth) return make_direct();
  has_more_holders_ = leads.has_more_holders != 0;
  std::vector<Address> nodes(leads.items.begin(), leads.items.end());
  std::ranges::copy_if(all, std::back_inserter(nodes),
                       [&](const Address& node) { return differs && !site_.is_member(node); });
  poll_in_slices(nodes);
}

void Census::on_beat() {
  if (began_ == site_.beats()) return;
  ask_delegates();
  for (const Address& node : awaited_) poll(node);
  if (slice_ == 0 && site_.beats() - began_ >= kAnswerWithin) {
    poll_in_slices(ranked(key_, site_.members()));
  } else if (!unpolled_.empty()) {
    const bool seems_cut_off = !has_answer_ && !site_.core().membership().is_behind();
    slice_ = seems_cut_off ? slice_ * kSliceGrowth : kLeastSlice;
    poll_slice();
  }
}

// To miss a copy of a path costs only a read of its master copy.
void Census::end_if_due() {
  is_over_ = is_over_ || (!is_direct_ && has_seen_copy_ && (slice_ == 0 || !unpolled_.empty()));
  if (key_.is_path()) unpolled_.clear();
  if (is_over_ || slice_ == 0 || !unpolled_.empty()) return;
  is_over_ = awaited_.empty() || site_.beats() - began_ >= kCensusLasts;
  if (is_over_ && std::exchange(has_more_holders_, false) && !has_seen_copy_) {
    is_over_ = false;
    poll_in_slices(ranked(key_, site_.members()));
  }
}

}  // namespace plasmid::datasets
