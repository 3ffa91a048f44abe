// A put whose objects are saved on this node, while they are on their way to its partners.
#include "jobs/jobs.h"
#include "requests/put/scatter.h"
#include "requests/worker_start.h"

namespace plasmid {
namespace {

class ForwardedPut final : public Request, private Deferred {
 public:
  // `saved` are those whose outcomes are good. REQUIRES: !saved.empty()
  ForwardedPut(Worker& worker, wire::Tag tag, std::span<const Ref> saved,
               std::vector<wire::Outcome> outcomes, wire::Tag scatter)
      : Request(worker, tag), saved_(saved), outcomes_(std::move(outcomes)), scatter_(scatter) {}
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
    jobs::Steward* steward = alone_ ? worker_.tools().jobs->find_steward(alone_->owner) : nullptr;
    if (const auto success =
            steward ? steward->commits().save_at_once(alone_->number) : std::nullopt) {
      worker_.open_puts().end(*alone_);
      outcomes_.front() = {wire::Put::kHasAllCopies, *success};
    }
    reply<wire::Done>(outcomes_);
  }

  std::span<const Ref> saved_;
  std::vector<wire::Outcome> outcomes_;
  wire::Tag scatter_;
  std::optional<ObjectId> alone_;  // The call has no other object, so it can end here.
  std::shared_ptr<jobs::Forwarder::Answer> answer_;
};

}  // namespace

bool Worker::save_and_forward(wire::Tag tag, std::span<const Ref> refs, std::span<const Pin> copies,
                              wire::Tag scatter) {
  tools_.jobs->witness_log().on_term(tools_.jobs->publisher().term_of(refs.front().id.owner));
  std::vector<wire::Outcome> outcomes = make_primaries(copies);
  std::vector<Ref> saved;
  for (std::size_t i = 0; i < outcomes.size(); ++i) {
    if (!outcomes[i].failure) saved.push_back(refs[i]);
  }
  if (!saved.empty()) return start<ForwardedPut>(tag, saved, std::move(outcomes), scatter);
  wire::append(outbox(), wire::Done{tag}, outcomes);
  return true;
}

}  // namespace plasmid
