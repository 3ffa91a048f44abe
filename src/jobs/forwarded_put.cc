// A put whose objects are saved on this node, while they are on their way to its partners.
#include "jobs/jobs.h"
#include "requests/put/scatter.h"
#include "requests/worker_start.h"

namespace plasmid {
namespace {

class ForwardedPut final : public Request {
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
    answer_ = worker_.tools().jobs->forwarder().forward(std::exchange(saved_, {}));
    answer_->on_sent = [this] {
      if (auto* call = worker_.find_request<Scatter>(scatter_)) call->on_sent();
      reply<wire::Done>(outcomes_);
    };
  }
  Pending pending() const override {
    return {"put", {WaitReason::Kind::kLink}, answer_ ? answer_->unfinished : 0};
  }

 private:
  std::span<const Ref> saved_;
  std::vector<wire::Outcome> outcomes_;
  wire::Tag scatter_;
  std::shared_ptr<jobs::Forwarder::Answer> answer_;
};

}  // namespace

bool Worker::save_and_forward(const wire::In<wire::Seal>& seal, std::span<const Pin> copies,
                              wire::Tag scatter) {
  std::vector<wire::Outcome> outcomes = make_primaries(copies);
  std::vector<Ref> saved;
  for (std::size_t i = 0; i < outcomes.size(); ++i) {
    if (!outcomes[i].failure) saved.push_back(seal.items[i]);
  }
  if (!saved.empty()) return start<ForwardedPut>(seal.tag, saved, std::move(outcomes), scatter);
  wire::append(outbox(), wire::Done{seal.tag}, outcomes);
  return true;
}

}  // namespace plasmid
