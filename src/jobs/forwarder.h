// A home's part in a put with several copies. It passes each new object on to its partners, and
// only then answers the founder, with the holders. So the founder hears once from each home.
//
// Each holder logs its copy as a witness when it stores it, and the put needs no commit. A home
// that finds no partner answers all the same, and the steward makes what is missing.
// journal/forwarding.md has the reasons.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>

#include "jobs/closer.h"
#include "jobs/partners.h"
#include "jobs/reports.h"
#include "ownership/directory/copy_plans.h"
#include "transfer/push/chain.h"

namespace plasmid::jobs {

class Forwarder final : public Chain {
 public:
  // The objects of one share that are answered together.
  struct Answer {
    PeerId founder;
    OwnerId share;
    std::size_t unfinished = 0;
    std::vector<wire::ForwardedCopy> copies{};
    std::optional<wire::QueueId> queue{};  // Of a scatter,
    Buffer held{};                         // with its answers.
    std::function<void()> on_sent{};       // For a put on this node.
    bool is_void = false;
  };

  Forwarder(Cluster& cluster, WitnessLog& log, Reports& reports)
      : cluster_(cluster), log_(log), reports_(reports) {}
  ~Forwarder();

  bool take_forwarded(const Ref& ref) override;
  void forward(PeerId founder, wire::QueueId queue, const Ref& ref) override;
  Buffer* held_answers(PeerId founder, wire::QueueId queue) override;
  // For objects whose home and founder this node is. REQUIRES: they are some, of one share.
  std::shared_ptr<Answer> forward(std::span<const Ref> refs);

  void on_plan(PeerId founder, const wire::In<wire::CopyPlan>& plan);
  void on_reset(PeerId node);
  void flush();
  bool is_flushed() const { return changed_.empty(); }
  Time deadline() const { return late_at_; }

 private:
  struct Object {
    Ref ref;
    std::shared_ptr<Answer> answer;  // Null once it is finished.
    std::uint8_t lacking;            // Copies.
  };

  struct Attempt {
    Partners::Load load;
    std::shared_ptr<PushOrder> order;
    std::vector<std::uint32_t> objects{};  // The place of each of its items in the batch.
    std::optional<std::uint64_t> life{};   // The partner's, once the order is done.
    bool is_hedged = false;
  };

  struct Route {
    std::uint8_t copies = 0;      // To make.
    std::vector<PeerId> first{};  // They are asked before the partner whose turn it is.
    bool is_booked = false;       // There, so a hedge would take room that is meant for others.

    auto operator<=>(const Route&) const = default;
  };

  // Objects of any founders, which go to the same partners.
  struct Batch : ListHook<Batch> {
    Route route;
    std::vector<Object> objects;
    std::uint64_t bytes = 0;
    std::list<Attempt> attempts;
    std::vector<Partners::Choice> asked;
    std::size_t declined = 0;  // Of those, as crowded.
    std::vector<PeerId> holders;
    std::list<Batch>::iterator place;
  };

  Route route_for(const Ref& ref, PeerId founder);
  void add(const Ref& ref, const std::shared_ptr<Answer>& answer);
  void advance(Batch& batch);
  void settle(Batch& batch, const Attempt& attempt);
  bool ask_another(Batch& batch);
  void start(Batch& batch, const Partners::Choice& choice);
  void cancel(Batch& batch, Attempt& attempt);
  void name(const Object& object, PeerId holder, std::uint64_t life) const;
  void finish(Object& object);
  void send(Answer& answer);

  Cluster& cluster_;
  WitnessLog& log_;
  Reports& reports_;
  Partners partners_{cluster_};
  // A queue's answers leave in order.
  std::map<std::pair<PeerId, wire::QueueId>, std::deque<std::shared_ptr<Answer>>> lines_;
  std::list<Batch> batches_;
  std::map<Route, Batch*> filling_;
  std::map<std::pair<PeerId, OwnerId>, CopyPlans> plans_;  // By founder and share.
  List<Batch> changed_;
  // A small batch that has had no answer, and is not late. Other small ones go on filling
  // meanwhile.
  const Batch* ahead_ = nullptr;
  Time late_at_ = kNever;  // No attempt is late before this.
};

}  // namespace plasmid::jobs
