// A Steward takes heap however few objects its share has, and all the shares of a dead node go to
// one heir. So while its heap is not ample, an heir has only so many more Stewards, and the shares
// take turns at them.
//
// A share rests once it has been counted and repaired. It is due again when anybody asks about it,
// or the view changes. Until its turn comes, this node is to it like any heir that is slow.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "jobs/steward.h"

namespace plasmid::jobs {

using Stewards = std::map<OwnerId, std::unique_ptr<Steward>>;

class Turns {
 public:
  Turns(Cluster& cluster, const Stewards& stewards, std::function<void(Share&)> appoint,
        std::function<void(OwnerId)> resign)
      : cluster_(cluster),
        stewards_(stewards),
        appoint_(std::move(appoint)),
        resign_(std::move(resign)) {}

  // Whether the share may have a Steward now. If not, it gets one in its turn.
  bool admits(OwnerId share);
  // A list cannot wait for that, so the longest turn ends early.
  void hurry(OwnerId share);
  void on_use(OwnerId share);
  void forget(OwnerId share) { waiting_.erase(share); }
  bool is_waiting(OwnerId share) const { return waiting_.contains(share); }

  void on_new_view();
  void tick();
  bool needs_ticks() const { return !due_.empty() || has_unmended_; }

 private:
  struct Turn {
    Time began;
    Time used;
    bool has_view_changed = false;
  };
  struct Waiting {
    bool is_due = false;
    bool is_mended = false;
  };

  bool has_room() const;
  void make_due(OwnerId share, Waiting& waiting);
  void rest(OwnerId share, Steward& steward, bool is_due);
  bool ends(OwnerId share, const Turn& turn);

  Cluster& cluster_;
  const Stewards& stewards_;
  std::function<void(Share&)> appoint_;
  std::function<void(OwnerId)> resign_;
  std::map<OwnerId, Turn> turns_;
  std::map<OwnerId, Waiting> waiting_;
  std::deque<OwnerId> due_;
  OwnerId hurried_{};
  bool has_unmended_ = false;  // Some share rests though its repair has failed.
  Ticks ticks_ = 0;
};

}  // namespace plasmid::jobs
