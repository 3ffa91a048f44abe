// How a node learns that a dataset is safe without its copy: `copies` other nodes, the witnesses,
// each vouch for a primary of their own. docs/datasets.md has the argument that this is enough.
//
// A node vouches for nobody while it has a Handover, and a Handover accepts only answers to its own
// questions. So every witness was a settled primary at a moment when this node no longer was one.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "datasets/site.h"

namespace plasmid::datasets {

class Handover {
 public:
  Handover(Site& site, const Key& key) : site_(site), key_(key) {}

  // The keeper's suggestion, on which nothing but progress depends.
  void set_witnesses(std::span<const Address> witnesses, bool gives_up_a_rack);
  bool gives_up_a_rack() const { return gives_up_a_rack_; }
  // Asks the witnesses, unless they have just been asked what the drains want to know.
  void ask();
  // True if this answer completes a confirmation.
  bool on_answer(const Address& from, const wire::Vouch& answer);

  // Whether enough witnesses have answered questions that were numbered after `serial`.
  bool is_confirmed_since(Serial serial) const { return confirmed_ > serial; }
  // Whether it has been confirmed since then by other witnesses than before, or for the first time.
  bool has_moved_since(Serial serial) const { return moved_ > serial; }
  // For how long the latest confirmation that is wanted has been awaited.
  Beats waited() const { return waiting_since_ ? site_.beats() - *waiting_since_ : 0; }
  bool has_lapsed() const { return site_.beats() - suggested_at_ >= site_.patience(); }

 private:
  bool is_fresh(const wire::HandoverQuestion& question) const;
  bool confirm(Serial question);

  Site& site_;
  Key key_;
  Serial id_ = site_.next_serial();
  std::vector<Address> witnesses_;
  bool gives_up_a_rack_ = false;
  Beats suggested_at_ = site_.beats();
  Serial asked_ = 0;
  Beats asked_at_ = 0;
  std::optional<Beats> waiting_since_;
  std::map<Address, Serial> vouches_;  // The latest question to which each has said yes.

  Serial confirmed_ = 0;  // The latest question to which enough have said yes.
  std::vector<Address> confirmed_by_;
  Serial moved_ = 0;
};

}  // namespace plasmid::datasets
