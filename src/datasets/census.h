// A keeper's question to every member: "what have you of this dataset?"
//
// When a holder pauses, each of its readers becomes a keeper, and would dial every other node. So a
// keeper that only seeks a copy asks the first few in the key's ranking to poll the members for it.
// See Inquests. It then polls only their *leads*: the holders, and the members that were silent.
//
// Overload silences those delegates too, and must not send every reader to every node. So whoever
// else is to be polled is taken in slices, which grow only if this node seems to be cut off.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "datasets/site.h"

namespace plasmid::datasets {

class Census {
 public:
  // With `is_direct` it polls every member itself, and so hears of their room too.
  Census(Site& site, const Key& key, const Need& need, bool is_direct);

  void make_direct();
  void on_status(const Address& from, bool is_whole);
  void on_leads(const wire::In<wire::DatasetLeads>& leads);
  void on_refused(const Address& node) { has_gaps_ = awaited_.erase(node) > 0 || has_gaps_; }
  // Repeats the open questions.
  void on_beat();
  // True if it has ended just now. A put needs only enough nodes, so it does not wait for those
  // that are known to be down.
  bool end_if_due(bool is_for_put);

  bool is_over() const { return is_over_; }
  // Once it is over, these are the members that were silent.
  const std::set<Address>& awaited() const { return awaited_; }
  bool is_complete() const { return awaited_.empty() && !has_gaps_ && unpolled_.empty(); }
  bool has_seen_copy() const { return has_seen_copy_; }

 private:
  void ask_delegates() const;
  void poll_in_slices(const std::vector<Address>& nodes);
  void poll_slice();
  void poll(const Address& node) const;

  Site& site_;
  const Key key_;
  const Need& need_;
  const Serial number_ = site_.next_serial();
  Beats began_ = site_.beats();     // The wait for the leads, and then that for the last slice.
  std::vector<Address> delegates_;  // Until one has answered.
  std::deque<Address> unpolled_;
  std::size_t slice_ = 0;  // Zero while it only waits for the leads.
  std::set<Address> awaited_;
  bool has_answer_ = false;  // To a poll of another node.
  bool is_direct_ = false;
  bool has_seen_copy_ = false;
  bool has_more_holders_ = false;  // Than the leads have named.
  // A member's host is unknown, or it has refused, being dead or briefly behind a firewall.
  bool has_gaps_ = false;
  bool is_over_ = false;
};

}  // namespace plasmid::datasets
