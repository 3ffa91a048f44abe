// The base of every worker's call that may have to wait, and two ways in which such a call can ask
// to be run again.
#pragma once

#include <cstdint>
#include <optional>
#include <ranges>
#include <string>

#include "requests/wait_meter.h"
#include "transfer/transfer.h"
#include "wire/backlog.h"
#include "wire/worker_messages.h"

namespace plasmid {

class Worker;
struct WorkerTools;

// The limit is wire::kMostNodes, among homes and owners' nodes together.
template <std::ranges::sized_range Refs>
std::optional<Error> error_if_too_many_nodes(const Refs& refs) {
  if (2 * refs.size() <= wire::kMostNodes) return std::nullopt;
  Set<Address> nodes;
  const Ref* last = nullptr;
  for (const Ref& ref : refs) {
    if (last == nullptr || ref.home != last->home) nodes.insert(ref.home);
    if (last == nullptr || ref.owner_node != last->owner_node) nodes.insert(ref.owner_node);
    last = &ref;
    if (nodes.size() <= wire::kMostNodes) continue;
    return Error{ErrorCode::kInvalidArgument, "the refs of one call may name at most " +
                                                  std::to_string(wire::kMostNodes) + " nodes"};
  }
  return std::nullopt;
}

// A call that has not been answered yet. Destroying it undoes what it holds.
class Request {
 public:
  Request(Worker& worker, wire::Tag tag);
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  virtual ~Request() = default;

  // Counts the request in one of its worker's backlogs, for as long as the request lasts.
  void charge(std::uint64_t& account, std::uint64_t bytes) { share_.emplace(account, bytes); }

  void meter(WaitMeters& all, const wire::Message& message) {
    meter_ = WaitMeter::start(all, *this, message);
  }

  // The job that it puts into, and the shares whose objects it names. See jobs::Uses.
  struct Uses {
    JobId job{};
    std::vector<OwnerId> shares{};
    bool may_confirm = false;  // Its answer may confirm a put.
  } uses;

  // The reason to reject the request instead of starting it, if there is one.
  virtual std::optional<Error> objection() const { return std::nullopt; }
  virtual void start() = 0;
  virtual void cancel() {}

  // What the request waits for, for operators. No decision depends on it.
  struct Pending {
    std::string_view call{};
    WaitReason reason{};
    std::uint64_t objects = 0;  // How many it still waits for.
    std::uint64_t draft_bytes = 0;
  };
  virtual Pending pending() const { return {}; }
  Time asked_at() const { return asked_at_; }

  // This, reply() and reject_as_full() end the request. It is destroyed only later, when no call to
  // it is in progress.
  void reject(const Error& error);

 protected:
  static constexpr std::size_t kMostExamined = 64;  // Objects, in one call to pending().

  template <class Reply>
  void reply(std::span<const typename Reply::Item> items) {
    wire::append(outbox(), Reply{tag_}, items);
    mark_answered();
  }
  void reject_as_full(std::uint64_t needed);
  Buffer& outbox();
  void mark_answered();
  // From now on no event may reach the request, though it is not yet destroyed.
  virtual void on_answered() {}

  Worker& worker_;
  Context& context_;
  Store& store_;
  Admission& admission_;
  Transfer& transfer_;
  const wire::Tag tag_;
  Time asked_at_ = context_.now;

 private:
  std::optional<wire::BacklogShare> share_;
  std::unique_ptr<WaitMeter> meter_;
};

// A request that acts once on all the events of a round, rather than on each.
class Deferred : public ListHook<Deferred> {
 public:
  virtual void flush() = 0;

 protected:
  ~Deferred() = default;
};

// A request that is called at every tick, to check for silent peers.
class Ticking : public ListHook<Ticking> {
 public:
  virtual void tick() = 0;

 protected:
  ~Ticking() = default;
};

}  // namespace plasmid
