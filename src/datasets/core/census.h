// A question to every member: "what have you of this dataset?"
//
// When a holder pauses, each of its readers seeks another, and would dial every other node. So a
// census asks the first few in the key's ranking to poll the members for it.
// See Inquests. It then polls only their *leads*: the holders, and the members that were silent.
//
// Overload silences those delegates too, and must not send every reader to every node. So whoever
// else is to be polled is taken in slices, which grow only if this node seems to be cut off.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "datasets/core/site.h"

namespace plasmid::datasets {

class Census {
 public:
  static constexpr std::size_t kDelegates = 4;

  Census(Site& site, const Key& key);

  void on_status(const Address& from, bool is_whole);
  void on_leads(const wire::In<wire::DatasetLeads>& leads);
  void on_refused(const Address& node) { awaited_.erase(node); }
  // Repeats the open questions.
  void on_beat();
  void end_if_due();

  bool is_over() const { return is_over_; }
  // Once it is over, these are the members that were silent.
  const std::set<Address>& awaited() const { return awaited_; }

 private:
  void make_direct();
  void ask_delegates() const;
  void poll_in_slices(const std::vector<Address>& nodes);
  void poll_slice();
  void poll(const Address& node) const;

  Site& site_;
  const Key key_;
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
  bool is_over_ = false;
};

}  // namespace plasmid::datasets
