// All that a node decides about jobs. It passes each event to the part that owns the state
// concerned, and begins and ends this node's stewardships. journal/jobs.md has the protocol.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "jobs/audits.h"
#include "jobs/calls.h"
#include "jobs/frees.h"
#include "jobs/ledger.h"
#include "jobs/missed_frees.h"
#include "jobs/orphans.h"
#include "jobs/reports.h"
#include "jobs/seeks.h"
#include "jobs/turns.h"

namespace plasmid {
class Core;
}

namespace plasmid::jobs {

class Jobs {
 public:
  Jobs(Core& core, WorkerTools& tools);

  Cluster& cluster() { return cluster_; }
  Ledger& ledger() { return ledger_; }
  Audits& audits() { return audits_; }
  Frees& frees() { return frees_; }
  MissedFrees& missed_frees() { return missed_frees_; }
  Orphans& orphans() { return orphans_; }
  std::map<wire::Tag, Call*>& calls() { return calls_; }

  // The first of `count` new ids in this node's share of the job.
  ObjectId reserve(const wire::JobInfo& job, std::uint8_t copies, std::uint64_t count);
  // Records sealed objects at their homes. False, and records none, if their job has ended or they
  // are not from reserve(). Workers' own objects are passed over.
  bool record(std::span<const Ref> refs);
  // REQUIRES: this node is its steward.
  Directory& directory_of(OwnerId share) { return stewards_.at(share)->directory(); }
  void describe(const wire::Route& route, const wire::JobInfo& job, PeerId from = kSelf);
  // Of the standing job, in this node's directories.
  std::uint64_t detached_objects() const;

  // None if the message is left to others. False for a breach of the protocol.
  std::optional<bool> on_peer_message(PeerId link, const wire::Message& message);
  void on_reset(PeerId node, Cause cause);
  // Whether a dial has found nothing listening there since then.
  bool has_refused(const Address& node, Time since);
  // See OwnerPort::on_timed_out().
  void on_timed_out(PeerId node);
  void on_worker_ended(OwnerId worker);
  void end_all(std::span<const wire::JobInfo> jobs);
  std::vector<wire::JobInfo> ended_by_removal_of(const Address& node) const;

  // This begins a round of the Core. flush() may follow several times.
  void on_time();
  void flush();
  bool is_flushed() const;
  Time deadline() const;

 private:
  bool on_job_message(PeerId from, const wire::Message& message);
  std::optional<bool> on_steward_message(PeerId link, const wire::Message& message);
  template <class Answer>
  bool on_answer(PeerId from, const Answer& answer);
  void on_recorded(PeerId from, const wire::Recorded& recorded);
  bool on_frees(PeerId from, const wire::In<wire::RecordFrees>& frees);
  bool on_roll_call(PeerId from, const wire::RollCall& call);
  void on_holdings(PeerId from, const wire::In<wire::Holdings>& report);
  std::vector<wire::JobUsage> list_usages();
  void on_records(PeerId from, const wire::In<wire::RecordJobs>& records);
  bool on_ends(PeerId from, std::span<const wire::EndedRun> ends);
  void on_description(PeerId from, const wire::Describe& said);
  void on_ask_job(PeerId from, const wire::AskJob& ask);
  void on_ask_shares(PeerId from, const wire::AskShares& ask);
  void tell_of(JobId job, PeerId node);
  void tell_of(const Share& share, PeerId node);
  Steward* steward_for(Share& share);
  Steward& appoint(Share& share, bool is_founder, wire::NumberRange window = {});
  void resign(OwnerId id);
  void forget(OwnerId id);
  void on_ask_mended(PeerId from, const wire::AskMended& ask);
  bool is_mended(std::uint32_t stamp);
  void follow_view();
  void claim_if_left_alone(const Share& share);
  void claim_sole_copies(Share& share);
  void take_changes();
  void apply_ends();
  void end(Share& share);
  void tick();
  void on_round();
  void review_some_shares();
  void notice_pause();
  bool is_forgotten_after_round(Share& share);

  Core& core_;
  Cluster cluster_;
  Ledger ledger_{cluster_};
  Frees frees_{cluster_};
  MissedFrees missed_frees_{cluster_};
  Orphans orphans_{cluster_, ledger_};
  Reports reports_{cluster_};
  Seeks seeks_{cluster_};
  Provisionals provisionals_{cluster_};
  Audits audits_{cluster_,
                 [this](std::uint32_t stamp) { return turns_.are_mended() && is_mended(stamp); }};
  Agenda<Steward> agenda_;
  Stewards stewards_;
  Turns turns_{cluster_, stewards_, [this](Share& share) { steward_for(share); },
               [this](OwnerId share) { resign(share); }};
  std::map<std::pair<JobId, std::uint8_t>, OwnerId> own_;  // By job and copies.
  std::map<wire::Tag, Call*> calls_;
  std::vector<OwnerId> resigning_;
  std::vector<OwnerId> unreviewed_;  // In this round.
  Time guarded_at_ = kNever;         // The last flush, if some holders were guarded then.
  Map<Address, Time> refused_at_;
  Random random_;
  std::uint64_t view_version_ = 0;
  std::uint64_t round_count_ = 0;
  bool has_swept_ = false;  // In this round of the Core.
  Ticker ticks_;
  Ticker rounds_;
};

}  // namespace plasmid::jobs
