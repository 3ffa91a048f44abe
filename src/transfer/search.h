// The hunt for a whole copy, for as long as a fetch knows of none that answers. It asks the owner
// who might have one, and keeps count of which of those leads may still come good.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "transfer/peers.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Search {
 public:
  // One deadline serves the whole fetch, so the silence that led here counts toward it.
  Search(const Ref& ref, Peers& peers, Ticks already_waited);

  void tick();
  void on_reset(PeerId peer);
  // Its items become leads.
  void on_located(const wire::In<wire::Located>& located);

  void add_lead(PeerId peer);
  // It has no whole copy, or only a bad one. That holds until it says otherwise.
  void on_denied(PeerId peer);
  void on_claimed(PeerId peer);

  std::vector<PeerId> leads() const;
  bool has_lead(PeerId peer) const { return leads_.contains(peer); }
  bool is_denied(PeerId peer) const { return leads_.at(peer).denied; }

  // Then the leads are all that there is to hope for.
  bool knows_every_holder() const;
  // For how long the owner has left a question unanswered.
  Ticks unanswered_for() const { return age_ - asked_at_.value_or(age_); }
  bool is_denied_by_all() const;
  // Each lead has denied it, or has had its time to answer.
  bool has_run_out_of_leads() const;

 private:
  static constexpr std::uint64_t kFirstLimit = 4;

  struct Lead {
    Lead(Peers& peers, PeerId id, Ticks now, Ticks spent)
        : wait(peers, id), found_at(now), head_start(spent) {}

    Peers::Wait wait;
    Ticks found_at;
    Ticks head_start;  // Of silence, since it may have failed together with the first holder.
    bool denied = false;
  };

  void ask();
  bool may_yet_learn_why() const;
  bool has_had_its_time(PeerId peer, const Lead& lead) const;

  ObjectId id_;
  Peers& peers_;
  PeerId owner_node_;
  Ticks age_;
  std::optional<Ticks> asked_at_;   // While a question is open.
  std::optional<Ticks> listed_at_;  // When the last question that got the whole list was sent.
  std::optional<Ticks> denied_at_;  // When a lead last turned out to have none.
  bool is_damaged_ = false;         // As the owner last said.
  std::uint64_t limit_ = kFirstLimit;
  Ticks partial_lists_ = 0;
  std::map<PeerId, Lead> leads_;
};

}  // namespace plasmid
