// How a Worker saves objects whose home is its own node, and waits for that to forward them.
#include "jobs/jobs.h"
#include "requests/owners/owner_request.h"
#include "requests/put/scatter.h"
#include "requests/worker_start.h"

namespace plasmid {
namespace {

class ForwardedPut final : public Request, private Deferred {
 public:
  // `saved` are those whose outcomes are good. A draining node has `sources` instead of outcomes.
  ForwardedPut(Worker& worker, wire::Tag tag, std::span<const Ref> saved, wire::Tag scatter,
               std::vector<wire::Outcome> outcomes, std::span<const Pin> sources)
      : Request(worker, tag),
        saved_(saved),
        scatter_(scatter),
        outcomes_(std::move(outcomes)),
        sources_(sources.begin(), sources.end()) {}
  ~ForwardedPut() override {
    if (answer_) answer_->on_sent = {};
  }

  void start() override {
    if (auto* call = worker_.find_request<Scatter>(scatter_)) call->on_sending();
    if (worker_.handling().kind == wire::Put::kKind) alone_ = saved_.front().id;
    answer_ = worker_.tools().jobs->forwarder().forward(std::exchange(saved_, {}));
    // By then the steward has had this node's word to itself.
    answer_->on_sent = [this] { enlist(worker_.tools().deferred, static_cast<Deferred&>(*this)); };
  }
  Pending pending() const override {
    return {"put", {WaitReason::Kind::kLink}, answer_ ? answer_->unfinished : 0};
  }

 private:
  void flush() override {
    if (auto* call = worker_.find_request<Scatter>(scatter_)) call->on_sent();
    if (!sources_.empty()) {
      mark_answered();
      return void(worker_.await_primaries(tag_, std::exchange(sources_, {}), asked_at_));
    }
    jobs::Steward* steward = alone_ ? worker_.tools().jobs->find_steward(alone_->owner) : nullptr;
    if (const auto success =
            steward ? steward->commits().save_at_once(alone_->number) : std::nullopt) {
      worker_.open_puts().end(*alone_);
      outcomes_.front() = {wire::Put::kHasAllCopies, *success};
    }
    reply<wire::Done>(outcomes_);
  }

  std::span<const Ref> saved_;
  wire::Tag scatter_;
  std::vector<wire::Outcome> outcomes_;
  std::vector<Pin> sources_;
  std::optional<ObjectId> alone_;  // The call has no other object, so it can end here.
  std::shared_ptr<jobs::Forwarder::Answer> answer_;
};

wire::Route route_here(const Pin& copy, const Context& context) {
  return {copy->id.owner, context.settings.self, RefKind::kOfJob};
}

}  // namespace

bool Worker::save_here(wire::Tag tag, std::span<const Ref> refs, std::span<const Pin> copies,
                       wire::Tag scatter) {
  if (!record_or_refuse(tag, refs)) return true;
  const bool is_draining = tools_.context.draining;
  if (is_draining) give_way(copies);
  std::vector<wire::Outcome> outcomes;
  if (!is_draining) outcomes = make_primaries(copies);
  std::vector<Ref> saved;
  for (std::size_t i = tools_.jobs->may_forward(refs) ? 0 : refs.size(); i < refs.size(); ++i) {
    if (is_draining || !outcomes[i].failure) saved.push_back(refs[i]);
  }
  if (!saved.empty()) {
    tools_.jobs->witness_log().on_term(tools_.jobs->publisher().term_of(saved.front().id.owner));
    return start<ForwardedPut>(tag, saved, scatter, std::move(outcomes),
                               copies.first(is_draining ? copies.size() : 0));
  }
  if (is_draining) return await_primaries(tag, copies, tools_.context.now);
  wire::append(outbox(), wire::Done{tag}, outcomes);
  return true;
}

std::vector<wire::Outcome> Worker::make_primaries(std::span<const Pin> copies) {
  Transfer& transfer = tools_.transfer;
  const Address& self = tools_.context.settings.self;
  std::vector<wire::Outcome> outcomes(copies.size());
  for (std::size_t i = 0; i < copies.size(); ++i) {
    if (tools_.store.is_within_quota(copies[i]->id.owner, copies[i]->layout().footprint())) {
      tools_.store.make_primary(copies[i]);
      copies[i]->set_at_home(true);
      transfer.leases().publish(copies[i], self, self);
      open_puts_.on_stored(copies[i]->id);
    } else {
      outcomes[i].failure = {ErrorCode::kStoreFull, Cause::kOverQuota, self};
    }
  }
  return outcomes;
}

// A draining node has the copies only as cache, until others have all the primaries.
void Worker::give_way(std::span<const Pin> copies) {
  const Address& self = tools_.context.settings.self;
  std::vector<std::uint64_t> numbers;
  for (const Pin& copy : copies) {
    copy->mark_visible();  // So it is no new copy to the drain, which leaves it to this call.
    tools_.transfer.leases().publish(copy, self, self);
    numbers.push_back(copy->id.number);
  }
  const wire::Leaving leaving{.route = route_here(copies.front(), tools_.context),
                              .is_in_service = 1};
  for_each_part(numbers, wire::kMostItems,
                [&](auto part) { tools_.transfer.peers().send(kSelf, leaving, part); });
}

bool Worker::await_primaries(wire::Tag tag, std::span<const Pin> copies, Time began) {
  const auto age_ms = (tools_.context.now - began) / std::chrono::milliseconds(1);
  std::vector<std::uint64_t> numbers;
  for (const Pin& copy : copies) numbers.push_back(copy->id.number);
  const wire::Route route = route_here(copies.front(), tools_.context);
  const wire::In<wire::Replicate> request{{.route = route,
                                           .tag = tag,
                                           .copies = copies_of(route.owner),
                                           .age_ms = static_cast<std::uint32_t>(age_ms),
                                           .enough = 1},
                                          numbers};
  handling_ = {wire::Replicate::kKind, {}};
  return start<ReplicateRequest>(tag, request, copies);
}

}  // namespace plasmid
