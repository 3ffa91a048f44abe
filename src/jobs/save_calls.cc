// The two questions to the catalog that a save and a load need.
#include "requests/worker_start.h"
#include "wire/save_messages.h"

namespace plasmid {
namespace {

class DetachCall final : public Request {
 public:
  DetachCall(Worker& worker, wire::Tag tag, const wire::In<wire::DetachJob>& detach)
      : Request(worker, tag), job_(detach.job) {
    wire::append(encoded_, detach);
  }

  void start() override {
    asked_ = worker_.tools().jobs->ledger().detach(
        job_, worker_.id(), std::move(encoded_), [this](const catalog::Reply& answer) {
          answer.failure ? reject(answer.error) : reply<wire::Done>({});
        });
  }

 private:
  JobId job_;
  Buffer encoded_;
  catalog::Pending asked_;
};

}  // namespace

bool Worker::on_save_request(const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::ListFamily& list) {
        return start<jobs::RelayCall<wire::JobList>>(list.tag, wire::ListFamily{0, list.job});
      },
      [&](const wire::In<wire::DetachJob>& ask) { return start<DetachCall>(ask.tag, ask); },
  };
  return wire::SaveCallKinds::dispatch(message, cases);
}

}  // namespace plasmid
