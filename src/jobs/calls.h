// Workers' calls about jobs and their objects. Each puts a question to some nodes, and goes on when
// all have answered, are absent, or have been silent for long enough.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "jobs/free_queues.h"
#include "jobs/publisher.h"

namespace plasmid::jobs {

class Jobs;

class Call : public Request {
 public:
  Call(Worker& worker, wire::Tag tag);
  ~Call() override;

  Pending pending() const override;
  // The wrong kind of answer is ignored.
  virtual void on_answer(PeerId from, const wire::Recorded& recorded);
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::Freed>& /*freed*/) {}
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::Located>& /*located*/) {}
  virtual void on_answer(PeerId /*from*/, const wire::In<wire::RefPage>& /*page*/) {}
  // Nothing listens there, or a firewall says so.
  virtual void on_refused(PeerId node) { excuse(node); }
  void tick();
  // As often as a tick, but at least twice a second.
  virtual void on_beat() {}

 protected:
  virtual void ask(PeerId /*node*/) {}
  // After each answer and each tick.
  virtual void review() = 0;
  virtual void on_tick() {}

  // For a question whose answer may be long, and so waits for its turn. It fails as if it had been
  // put at once.
  template <class M>
  void ask_catalog_in_turn(const M& question, catalog::Client::OnReply on_reply) {
    wire::append(question_, question);
    on_long_reply_ = std::move(on_reply);
    questioned_at_ = context_.now;
    put_question();
  }
  bool is_asking_catalog() const { return asked_ || !question_.empty(); }
  void stop_asking_catalog();
  virtual void on_turn() {}

  // It is not waited for any longer.
  void excuse(PeerId node);
  void canvass(std::span<const PeerId> nodes);
  bool is_over() const { return awaited_.empty() || age_ >= kGiveUpAfter; }
  void finish(const Failure& failure);
  void finish();
  void fail(const Error& error);
  void fail_as_ended();
  void on_answered() override;

  Jobs& jobs_;
  Cluster& cluster_;
  const wire::Tag number_;  // The tag on the wire: a worker's own would not be unique there.
  std::map<PeerId, Time> awaited_;
  Ticks age_ = 0;
  catalog::Pending asked_;
  QuestionLines::Ticket turn_;  // With a steward.
  QuestionLines::Ticket catalogs_turn_;

 private:
  void put_question();

  Buffer question_;  // Until it has had its turn.
  catalog::Client::OnReply on_long_reply_;
  Time questioned_at_ = kNever;
};

// Passes a question on to the catalog, and its long answer back. That has the kind `Answer`.
template <class Answer>
class RelayCall final : public Call {
 public:
  template <class M>
  RelayCall(Worker& worker, wire::Tag tag, const M& question) : Call(worker, tag) {
    wire::append(encoded_, question);
  }

  void start() override {
    Bytes encoded = encoded_;
    ask_catalog_in_turn(wire::take_message(encoded).value(), [this](const catalog::Reply& reply) {
      auto answer = reply.as<Answer>();
      if (!answer) return fail(reply.error);
      answer->tag = tag_;
      wire::append(outbox(), *answer);
      mark_answered();
    });
  }
  Pending pending() const override { return {}; }

 private:
  void review() override {}

  Buffer encoded_;
};

class MakeCall final : public Call {
 public:
  MakeCall(Worker& worker, wire::Tag tag, const wire::JobInfo& job)
      : Call(worker, tag), job_(job) {}

  std::optional<Error> objection() const override;
  void start() override;

 private:
  void review() override {}

  wire::JobInfo job_;
};

// The catalog records the end. The nodes that knew of the job are then told directly, so that none
// takes a put once this has returned.
class EndCall final : public Call {
 public:
  EndCall(Worker& worker, wire::Tag tag, JobId job) : Call(worker, tag), job_(job) {}
  ~EndCall() override;

  std::optional<Error> objection() const override;
  void start() override;

 private:
  void ask(PeerId node) override;
  void review() override;

  JobId job_;
  bool is_unrecorded_ = false;
};

// Numbers for a put. A node that knows nothing of the job asks the catalog first.
class NumbersCall final : public Call {
 public:
  NumbersCall(Worker& worker, wire::Tag tag, const wire::AskShare& ask)
      : Call(worker, tag), ask_(ask) {}

  void start() override;

 private:
  void review() override;

  wire::AskShare ask_;
  Publisher::Waiter waiter_{.wake = [this] { review(); }};
};

// The catalog records the free, and the steward then tells the holders. Unless it says soon that
// all have heard, the catalog announces the free to every node.
class FreeCall final : public Call, private BatchQueue::Waiter {
 public:
  FreeCall(Worker& worker, wire::Tag tag, const wire::In<wire::Free>& free)
      : Call(worker, tag), share_(free.route), numbers_(free.items.begin(), free.items.end()) {}

  void start() override;
  using Call::on_answer;
  void on_answer(PeerId from, const wire::In<wire::Freed>& freed) override;
  void on_refused(PeerId node) override;

 private:
  enum class Stage : std::uint8_t { kRecording, kTelling, kAnnouncing };

  void on_batch_done(const Failure& refusal) override;
  void on_answered() override;
  void ask(PeerId node) override;
  void review() override;
  void announce();
  bool is_late() const { return asked_at_ + context_.length_of(kAskAfter) <= context_.now; }
  std::vector<NumberSet::Run> runs() const { return NumberSet::of(numbers_).runs(); }

  wire::Route share_;
  std::vector<std::uint64_t> numbers_;
  Stage stage_ = Stage::kRecording;
};

// If no steward answers, the holders speak for themselves. So they do if it names none, since it
// may have a member down that this node has back. No list is empty until every member has answered.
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
  void on_answer(PeerId from, const wire::Recorded& recorded) override;

 private:
  void ask(PeerId node) override;
  void review() override {}
  void on_tick() override;
  void on_turn() override { ask_steward(); }
  void ask_steward();
  void ask_members();
  std::optional<Address> find_unheard() const;
  // Adds what this node and the holders know of the objects that `found` leaves out.
  std::vector<wire::Whereabouts> with_claims(std::span<const wire::Whereabouts> found,
                                             std::size_t answered) const;
  std::optional<Address> find_missing(bool has_any, bool has_steward_spoken) const;
  // It waits instead if holders are lacking, and may be about to be heard.
  void answer(std::uint64_t answered, std::span<const wire::Whereabouts> found,
              bool is_from_steward);

  wire::Route share_;
  std::vector<std::uint64_t> numbers_;
  const bool had_gap_;
  bool has_asked_members_ = false;
  bool has_heard_steward_ = false;
  Map<Address, std::vector<std::uint16_t>> claims_;  // Indexes in `numbers_`, of all who answered.
};

}  // namespace plasmid::jobs
