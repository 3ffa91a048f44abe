// Pairs what workers ask with what nodes answer, and puts each pair before the checks.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "sim/checks/deadlines.h"
#include "sim/checks/durability.h"
#include "sim/checks/primaries.h"
#include "sim/checks/push_order.h"
#include "sim/checks/spread.h"
#include "sim/checks/verdicts.h"
#include "wire/worker_messages.h"

namespace plasmid::sim {

class Calls {
 public:
  Calls(Run& run, const Outages& outages, Catalog& catalog, Primaries& primaries,
        Durability& durability, Spread& spread, JobNews& news, JobChecks& jobs, const Views& views);

  // As the node reads or writes them.
  void on_request(NodeId node, OwnerId worker, const wire::Message& message);
  void on_reply(OwnerId worker, const wire::Message& message);
  void on_worker_ended(OwnerId worker);
  void on_step(NodeId node, bool is_crowded);

  // One that a running node should still answer, if there is any. A push may wait for room forever.
  const Call* unanswered() const;

  std::uint64_t answers() const { return answers_; }
  std::uint64_t errors() const { return errors_; }

 private:
  using Key = std::pair<OwnerId, wire::Tag>;

  Call& begin(Call::Kind kind, NodeId node, const Key& key);
  void add_item(Call& call, const ObjectId& id, NodeId reader);
  void on_request_to_owner(NodeId node, OwnerId worker, const wire::Message& message);
  void on_put(Call& call, const Ref& ref);
  void on_get(Call& call, std::span<const Ref> refs);
  void on_holders(const Call& call, const wire::In<wire::Holders>& reply);
  void on_outcomes(const Call& call, std::span<const wire::Outcome> outcomes);
  void judge_passing_over(const Call& call, const Call::Item& item);
  void on_throttle_ended(const Call& call, OwnerId worker, bool is_rejected);
  bool is_backlogged(OwnerId worker) const;
  void watch_deadlines();

  Run& run_;
  const Outages& outages_;
  Catalog& catalog_;
  Primaries& primaries_;
  Durability& durability_;
  Spread& spread_;
  JobNews& news_;
  JobChecks& jobs_;
  Crowding crowding_;
  Verdicts verdicts_;
  Deadlines deadlines_;
  PushOrderCheck push_order_;
  std::map<Key, Call> pending_;
  std::map<Key, Call> streams_;       // Between an answer and the next question.
  std::vector<NodeId> destinations_;  // Of the scatter whose allocation comes next.
  std::map<Key, Time> allocated_;     // When each scatter that is not yet sealed began.
  std::map<Key, Time> verified_;
  std::uint64_t begun_ = 0;
  bool is_watching_ = false;
  std::uint64_t answers_ = 0;
  std::uint64_t errors_ = 0;
};

}  // namespace plasmid::sim
