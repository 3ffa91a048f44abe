// Keeps the view's record of what silent members may hold. See cluster/membership/absences.h.
//
// When a life has fallen silent or ended, one node asks every member to say when the shares that it
// is the steward of have all their copies again, and then settles that life. It asks twice, since a
// member may answer before a holder has told it that it is an heir. Several nodes may do that at
// once, and if none does, listings only go on raising.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/membership/absences.h"
#include "jobs/cluster.h"

namespace plasmid::jobs {

// What a node must have claimed to keep objects with that many copies in that job, if anything.
std::uint8_t claim_for(JobId job, std::uint8_t copies);
membership::Subject subject_of(const wire::JobInfo& job);
// The same, as a listing on this node must take it just now.
membership::Subject subject_of(const wire::JobInfo& job, const Cluster& cluster);

class Audits {
 public:
  // Whether this node knows of no lacking copy in the jobs with at least that stamp.
  using IsMended = std::function<bool(std::uint32_t stamp)>;

  Audits(Cluster& cluster, IsMended is_mended)
      : cluster_(cluster), is_mended_(std::move(is_mended)) {}

  // False if it only repeats a question that is open.
  bool on_ask(PeerId from, const wire::AskMended& ask);
  void on_recorded(PeerId from, wire::Tag tag);
  void on_claim(PeerId from, const wire::RecordClaim& claim);
  void on_new_view();
  // This node keeps something alone, for want of a second member. It says so until that is made up.
  void make_do();
  // This node has dropped the records of a share that lives.
  void on_resigned() {
    forgot_until_ = cluster_.context.now + (2 * cluster_.context.settings.timeout);
  }
  // A copy that was dropped as damaged counts like a life that has ended, until an audit.
  void on_damage();
  void follow_drain();

  void on_time();
  Time deadline() const { return due_; }

 private:
  struct Question {
    wire::AskMended ask;
    Time asked_at;
  };

  void hurry();
  void begin_round();
  void ask();
  void answer();

  Cluster& cluster_;
  membership::Membership& membership_ = cluster_.membership();
  IsMended is_mended_;
  Time due_ = kNever;
  Duration pause_{};
  Time forgot_until_ = Time::min();
  bool has_drain_made_do_ = false;
  bool has_untold_damage_ = false;
  Time damage_told_at_ = Time::min();
  std::map<PeerId, Question> questions_;
  // As the auditor.
  std::optional<membership::Settlement> settlement_;
  wire::AskMended ask_{};
  int rounds_left_ = 0;
  std::map<PeerId, Time> awaited_;
};

}  // namespace plasmid::jobs
