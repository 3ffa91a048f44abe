// Workers' calls about jobs and their objects. Each puts a question to some nodes, and goes on when
// all have answered, are absent, or have been silent for long enough.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "jobs/cluster.h"

namespace plasmid::jobs {

class Jobs;

class Call : public Request {
 public:
  Call(Worker& worker, wire::Tag tag);
  ~Call() override;

  Pending pending() const override;
  // The wrong kind of answer is ignored.
  void on_answer(PeerId from, const wire::Recorded& recorded);
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::Freed>& /*freed*/) {}
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::Located>& /*located*/) {}
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::ShareTotals>& /*totals*/) {}
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::Usages>& /*usages*/) {}
  virtual void on_answer(PeerId /*from*/, const wire::JobsDigest& /*digest*/) {}
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::RefPage>& /*page*/) {}
  // Nothing listens there, or a firewall says so.
  virtual void on_refused(PeerId node) { excuse(node); }
  void tick();

 protected:
  virtual void ask(PeerId node) = 0;
  // After each answer and each tick.
  virtual void review() = 0;
  virtual void on_tick() {}

  // It is not waited for any longer.
  void excuse(PeerId node);
  void canvass(std::span<const PeerId> nodes);
  // Asks each node of the view that is present, once. Guests and delisted nodes hold objects too.
  void canvass_members();
  // Whether what has been heard is the cluster's answer: this node has caught up, and its members
  // have all been asked and have had their time. The call fails here if that takes too long.
  bool has_heard_cluster();
  // For a job that is not known to live. Goes on asking, or fails the call.
  void settle_unknown(JobId job);
  bool is_over() const { return awaited_.empty() || age_ >= kGiveUpAfter; }
  // Another node has confirmed, or there is none that could. If it `is_strict`, a member that
  // refuses dials may be behind a firewall, and a host that DNS lacks may be a member.
  bool is_witnessed(bool is_strict) const;
  // For what this node alone would have, and other members must not list without. True once one of
  // them knows of it. It asks all if none has answered, and the call fails here in the end.
  bool has_announced();
  bool is_known_to_two_savers() const;
  void finish(const Failure& failure);
  void finish();
  void fail(const Error& error);
  void fail_as_ended();
  void on_answered() final;

  Jobs& jobs_;
  Cluster& cluster_;
  const wire::Tag number_;  // The tag on the wire: a worker's own would not be unique there.
  std::map<PeerId, Time> awaited_;
  Set<PeerId> canvassed_;
  Set<PeerId> answered_;
  std::size_t witnesses_ = 0;
  Ticks age_ = 0;
  bool awaits_the_down_ = false;
  std::optional<Ticks> asked_all_at_;
};

class MakeCall final : public Call {
 public:
  MakeCall(Worker& worker, wire::Tag tag, const wire::JobInfo& job)
      : Call(worker, tag), job_(job) {}

  std::optional<Error> objection() const override;
  void start() override;

 private:
  void ask(PeerId node) override;
  void review() override;

  wire::JobInfo job_;
};

class EndCall final : public Call {
 public:
  EndCall(Worker& worker, wire::Tag tag, JobId job) : Call(worker, tag), job_(job) {}

  std::optional<Error> objection() const override;
  void start() override;

 private:
  void ask(PeerId node) override;
  void review() override;
  void on_tick() override;

  JobId job_;
  bool has_asked_all_ = false;
};

// Numbers for a put. A node that knows nothing of the job asks the members first.
class NumbersCall final : public Call {
 public:
  NumbersCall(Worker& worker, wire::Tag tag, const wire::AskShare& ask)
      : Call(worker, tag), ask_(ask) {}

  void start() override;

 private:
  void ask(PeerId node) override;
  void review() override;
  std::uint8_t unwitnessed_claim() const;

  wire::AskShare ask_;
};

// The steward tells the holders. If it does not say so soon, a recorder tells every member, and
// failing that this node does.
class FreeCall final : public Call {
 public:
  FreeCall(Worker& worker, wire::Tag tag, const wire::In<wire::Free>& free)
      : Call(worker, tag),
        share_(free.route),
        numbers_(free.items.begin(), free.items.end()),
        needs_most_(free.needs_most != 0) {}
  ~FreeCall() override;

  void start() override;
  using Call::on_answer;
  void on_answer(PeerId from, const wire::In<wire::Freed>& freed) override;

 private:
  void ask(PeerId node) override;
  void review() override;
  void on_tick() override;
  void go_round_steward();
  void tell_members();
  bool may_be_outnumbered();

  wire::Route share_;
  std::vector<std::uint64_t> numbers_;
  const bool needs_most_;
  std::vector<NumberSet::Run> runs_;
  std::vector<PeerId> recorders_;
  bool are_holders_told_ = false;
  bool is_a_holder_silent_ = false;
  std::optional<Ticks> relayed_at_;
  bool tells_members_ = false;
  bool is_recorded_ = false;
};

// If no steward answers, the holders speak for themselves.
class LocateCall final : public Call {
 public:
  LocateCall(Worker& worker, wire::Tag tag, const wire::In<wire::Locate>& locate)
      : Call(worker, tag),
        share_(locate.route),
        numbers_(locate.items.begin(), locate.items.end()),
        had_gap_(locate.has_gap != 0) {}

  void start() override { on_tick(); }
  using Call::on_answer;
  void on_answer(PeerId from, const wire::In<wire::Located>& located) override;

 private:
  void ask(PeerId node) override;
  void review() override {}
  void on_tick() override;
  std::optional<Address> find_missing(bool has_steward_spoken);
  // It waits instead if holders are lacking, and may be about to be heard.
  void answer(std::uint64_t answered, std::span<const wire::Whereabouts> found,
              bool is_from_steward);

  wire::Route share_;
  std::vector<std::uint64_t> numbers_;
  const bool had_gap_;
  Map<PeerId, std::vector<std::uint16_t>> claims_;  // Indexes in `numbers_`.
};

}  // namespace plasmid::jobs
