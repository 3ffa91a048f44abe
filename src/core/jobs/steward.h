// This node as the steward of one share. It runs the same Directory as a worker, and to the rest of
// the node it is one more worker, whose socket is a pair of buffers.
//
// A Directory takes an object that it does not know for freed. An heir's may only be behind, so the
// steward answers for such objects itself, from the share's freed set and from its Roll.
#pragma once

#include <deque>
#include <span>

#include "core/jobs/roll.h"
#include "owner/directory.h"

namespace plasmid::jobs {

class Steward {
 public:
  Steward(Cluster& cluster, Share& share, bool is_founder);

  Buffer& inbox() { return heard_; }
  Directory& directory() { return directory_; }
  Roll& roll() { return roll_; }
  bool is_founder() const { return is_founder_; }
  bool knows_all() const { return is_founder_ || roll_.is_complete(); }

  void on_holdings(PeerId from, const wire::In<wire::Holdings>& report);
  void on_freed(std::span<const NumberSet::Run> runs);
  void on_ask_refs(PeerId from, const wire::AskRefs& ask);

  // Passes messages both ways between the directory and its Worker.
  void flush();
  bool is_flushed() const { return heard_.empty() && said_.empty(); }
  Time deadline() const;
  // True once it has been empty for --orphan-time, and nothing can be put into it.
  bool is_spent_after_round();

 private:
  bool is_held() const { return !is_founder_ && roll_.is_counting(); }
  bool on_message(const wire::Message& message);
  void on_lookup(const wire::In<wire::Lookup>& lookup);
  bool on_leaving(wire::In<wire::Leaving> leaving);
  bool pass_on(const wire::Message& message);
  void free_some();
  void hint_again();

  Cluster& cluster_;
  Share& share_;
  const bool is_founder_;
  Buffer heard_;
  Buffer said_;
  Directory directory_;
  Roll roll_;
  std::deque<NumberSet::Run> unapplied_;  // Frees that the directory has yet to hear of.
  std::set<Address> hinted_;              // The holders that have been sent a Demote lately.
  Time hint_again_at_ = kNever;
  int empty_rounds_ = 0;
};

}  // namespace plasmid::jobs
