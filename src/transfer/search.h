// The hunt for a whole copy. A fetch has a Search for as long as it knows of no whole copy whose
// holder answers. The Search asks the owner who might have one, and keeps track of which of those
// leads may still come good.
//
// It has no clock of its own, since each waiter has its own deadline. Its questions about time take
// the tick at which one waiter last had `hope`: when that waiter's call began, or when a whole copy
// was last known to exist.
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
  Search(const Ref& ref, const Context& context, Peers& peers);

  void tick();
  void on_reset(PeerId peer);
  // Its items become leads.
  void on_located(const wire::In<wire::Located>& located);

  void add_lead(PeerId peer);
  // It has no whole copy, or only a bad one. That holds until it says otherwise.
  void on_denied(PeerId peer);
  // It last said that it has a part, and would have said since if it were whole.
  void on_relay(PeerId peer);
  void on_claimed(PeerId peer);

  std::vector<PeerId> leads() const;
  bool has_lead(PeerId peer) const { return leads_.contains(peer); }
  bool is_denied(PeerId peer) const { return leads_.at(peer).answer == Answer::kDenied; }
  bool is_denied_by_all() const;

  bool has_list_since(Ticks then) const { return listed_ && listed_->asked_at >= then; }
  // Then the leads are all that there is to hope for.
  bool knows_every_holder(Ticks hope) const;
  // Each lead has denied it, or has had its time to answer.
  bool has_run_out_of_leads(Ticks hope) const;
  // For how long the owner has left a question unanswered.
  Ticks unanswered_for() const { return question_ ? context_.ticks - question_->asked_at : 0; }

 private:
  static constexpr std::uint64_t kFirstLimit = 4;

  enum class Answer : std::uint8_t { kNone, kDenied, kClaimed };

  struct Lead {
    Lead(Peers& peers, PeerId id, Ticks now, Ticks unknown_at, Ticks lists)
        : wait(peers, id), found_at(now), unlisted_at(unknown_at), partial_lists(lists) {}

    Peers::Wait wait;
    Ticks found_at;
    Ticks unlisted_at;    // The owner did not know of it then.
    Ticks partial_lists;  // Before it was named. Each took a tick.
    Answer answer = Answer::kNone;
  };

  struct Question {
    Ticks asked_at;
    bool follows_denials = true;  // None has come since.
  };

  void ask();
  bool is_heard_since_found(PeerId peer, const Lead& lead) const {
    return peers_.silence(peer) < context_.ticks - lead.found_at;
  }
  bool has_had_its_time(PeerId peer, const Lead& lead, Ticks hope) const;

  ObjectId id_;
  const Context& context_;
  Peers& peers_;
  PeerId owner_node_;
  std::optional<Question> question_;  // While it is open.
  std::optional<Question> listed_;    // The last that was answered with the whole list.
  Ticks first_listed_at_ = 0;         // When the first such answer came.
  std::uint64_t limit_ = kFirstLimit;
  Ticks partial_lists_ = 0;
  std::map<PeerId, Lead> leads_;
};

}  // namespace plasmid
