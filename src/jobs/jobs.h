// All that a node decides about jobs. It passes each event to the part that owns the state
// concerned, and begins and ends this node's stewardships. journal/jobs.md has the protocol.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "jobs/answer_queue.h"
#include "jobs/calls.h"
#include "jobs/closer.h"
#include "jobs/forwarder.h"
#include "jobs/frees.h"
#include "jobs/ledger.h"
#include "jobs/missed_frees.h"
#include "jobs/reports.h"
#include "jobs/seeks.h"
#include "jobs/turns.h"
#include "jobs/uses.h"
#include "jobs/will.h"

namespace plasmid {
class Core;
}

namespace plasmid::jobs {

class Jobs {
 public:
  Jobs(Core& core, WorkerTools& tools);

  Cluster& cluster() { return cluster_; }
  Ledger& ledger() { return ledger_; }
  Frees& frees() { return frees_; }
  MissedFrees& missed_frees() { return missed_frees_; }
  Publisher& publisher() { return publisher_; }
  Closer& closer() { return closer_; }
  WitnessLog& witness_log() { return witness_log_; }
  Forwarder& forwarder() { return forwarder_; }
  Will& will() { return will_; }
  Uses& uses() { return uses_; }
  std::map<wire::Tag, Call*>& calls() { return calls_; }

  // The first of `count` new ids in this node's share of the job. None until that is open.
  std::optional<ObjectId> reserve(const wire::JobInfo& job, std::uint8_t copies,
                                  std::uint64_t count, Publisher::Waiter& waiter);
  OwnerId take_share_id(JobId job, std::uint8_t copies);
  // The catalog has recorded a new share of this node's, or refuses one.
  void found(OwnerId share, const wire::JobInfo& job);
  void on_gone(OwnerId share);
  Steward* find_steward(OwnerId share);
  // Records sealed objects at their homes. False, and records none, if their job has ended or they
  // are not from reserve(). Workers' own objects are passed over.
  bool record(std::span<const Ref> refs);
  // Whether their homes make their further copies. Otherwise a steward does, and commits them.
  bool may_forward(std::span<const Ref> refs) const;
  // REQUIRES: this node is its steward.
  Directory& directory_of(OwnerId share) { return stewards_.at(share)->directory(); }
  void describe(const wire::Route& route, const wire::JobInfo& job,
                const wire::CatalogPosition& opened_at);
  // These three require that the catalog has said so.
  void on_freed(Share& share, std::span<const NumberSet::Run> runs);
  void on_job_ended(JobId job);
  void end(Share& share, std::uint64_t opened_by);
  // Frees objects of this node's puts that have failed. Nobody has their refs, so their copies go
  // at once, unless a list might then call them lost. Those wait for the catalog, as in any free.
  void abandon(OwnerId share, std::span<const std::uint64_t> numbers);
  // Its steward has yet to hear of some change to the copies here.
  bool has_unreported(OwnerId share) const {
    return cluster_.shares.has_changed() || reports_.is_busy(share);
  }
  // The catalog has all that this node has to tell it, apart from open puts.
  bool has_recorded_all() const;
  // Of the standing job, in this node's directories.
  std::uint64_t detached_objects() const;

  // None if the message is left to others. False for a breach of the protocol.
  std::optional<bool> on_peer_message(PeerId link, const wire::Message& message);
  void on_reset(PeerId node, Cause cause);
  // See OwnerPort::on_timed_out().
  void on_timed_out(PeerId node);
  void on_worker_ended(OwnerId worker);

  // This begins a round of the Core. flush() may follow several times.
  void on_time();
  void flush();
  bool is_flushed() const;
  Time deadline() const;

 private:
  bool is_forwarded(OwnerId id) const;
  bool on_job_message(PeerId from, const wire::Message& message);
  std::optional<bool> on_steward_message(PeerId link, const wire::Message& message);
  template <class Answer>
  bool on_answer(PeerId from, const Answer& answer);
  void on_recorded(PeerId from, const wire::Recorded& recorded);
  bool on_frees(const wire::In<wire::TellFrees>& frees);
  void on_news(Share& share, const Frees::Runs& added, bool is_notice);
  bool on_roll_call(PeerId from, const wire::RollCall& call);
  void on_holdings(PeerId from, const wire::In<wire::Holdings>& report);
  void on_ended(PeerId from, const wire::Ended& ended);
  void on_description(PeerId from, const wire::Describe& said);
  void on_inherit(std::span<const wire::UnkeptShare> shares);
  void tell_of(const Share& share, PeerId node);
  Roll* wake_roll(OwnerId share);
  std::uint16_t protocol_of(const Address& member) const;
  Steward* steward_for(Share& share);
  Steward& appoint(Share& share, bool is_founder, wire::NumberRange window = {});
  void resign(OwnerId id);
  void forget(OwnerId id);
  void follow_view();
  void on_member_changed(PeerId node);
  void take_changes();
  void apply_ends();
  void check_after_absence();
  void tick();
  void on_round();
  void review_some_shares();
  void notice_pause();
  bool is_forgotten_after_round(Share& share);

  Core& core_;
  Cluster cluster_;
  AnswerQueue answers_;
  Ledger ledger_{cluster_};
  Frees frees_{cluster_, std::bind_front(&Jobs::on_news, this)};
  MissedFrees missed_frees_{cluster_, frees_};
  Uses uses_{cluster_, ledger_};
  Reports reports_{cluster_, frees_};
  Seeks seeks_{cluster_, frees_};
  Provisionals provisionals_{cluster_};
  Publisher publisher_{cluster_, *this};
  Closer closer_{cluster_};
  WitnessLog witness_log_{cluster_};
  Forwarder forwarder_{cluster_, witness_log_, reports_};
  Will will_{cluster_, *this};
  Surveys surveys_{
      cluster_,
      {std::bind_front(&Jobs::wake_roll, this), std::bind_front(&Jobs::protocol_of, this)}};
  StewardAgenda agenda_;
  Stewards stewards_;
  Turns turns_{cluster_, stewards_, [this](Share& share) { steward_for(share); },
               [this](OwnerId share) { resign(share); }};
  std::map<wire::Tag, Call*> calls_;
  std::vector<OwnerId> resigning_;
  std::deque<std::pair<Time, OwnerId>> ending_;
  std::vector<OwnerId> unreviewed_;  // In this round.
  Time guarded_at_ = kNever;         // The last flush, if some holders were guarded then.
  Time checked_lapse_ = Time::min();
  std::uint64_t view_version_ = 0;
  std::pair<std::size_t, std::uint64_t> racks_and_strangers_;  // Then.
  Time followed_at_ = cluster_.context.now;                    // When that view was made.
  std::uint64_t round_count_ = 0;
  bool has_swept_ = false;  // In this round of the Core.
  Ticker ticks_;
  Ticker rounds_;
  Ticker beats_{brief_timeout(cluster_.context.settings)};
};

}  // namespace plasmid::jobs
