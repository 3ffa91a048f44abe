#include "jobs/key_calls.h"

#include "jobs/mend_call.h"
#include "requests/worker_start.h"

namespace plasmid {

bool Worker::on_key_request(const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::In<wire::AskKeys>& ask) {
        constexpr std::size_t kLongestShortFind = 256;
        const bool is_long =
            ask.what == wire::AskKeys::What::kList ||
            (ask.what == wire::AskKeys::What::kFind && ask.items.size() > kLongestShortFind);
        if (!is_long) return start<jobs::AskKeysCall>(ask.tag, ask);
        tools_.jobs->ledger().on_use(ask.job, id_);
        return start<jobs::RelayCall<wire::KeyPage>>(ask.tag, ask);
      },
      [&](const wire::In<wire::WriteKeys>& write) {
        const auto records = wire::key_records_in(write.items);
        return records && start<jobs::WriteKeysCall>(write.tag, write, *records);
      },
      [&](const wire::In<wire::Mend>& mend) {
        return jobs::MendCall::is_valid(*this, mend) && start<jobs::MendCall>(mend.tag, mend);
      },
  };
  return wire::KeyCallKinds::dispatch(message, cases);
}

}  // namespace plasmid

namespace plasmid::jobs {

void AskKeysCall::start() {
  Jobs& jobs = *worker_.tools().jobs;
  jobs.ledger().on_use(uses.job = job_, worker_.id());
  asked_ = jobs.cluster().catalog.ask_encoded(
      std::move(encoded_), catalog::Patience::kTimeout, [this](const catalog::Reply& answer) {
        const auto page = answer.as<wire::KeyPage>();
        if (!page) return reject(answer.error);
        wire::append(outbox(), wire::KeyPage{tag_, page->has_more}, page->items);
        mark_answered();
      });
}

WriteKeysCall::WriteKeysCall(Worker& worker, wire::Tag tag, const wire::In<wire::WriteKeys>& write,
                             std::span<const wire::In<wire::KeyRecord>> records)
    : Request(worker, tag) {
  wire::append(encoded_, write);
  if (write.how == wire::WriteKeys::How::kGiven) return;
  for (const wire::KeyRecord& record : records) unnamed_.push_back(record.ref.id);
}

// The catalog executes this after the request, if it ever executes that.
WriteKeysCall::~WriteKeysCall() {
  Jobs& jobs = *worker_.tools().jobs;
  std::map<OwnerId, std::vector<std::uint64_t>> by_share;
  for (const ObjectId& object : unnamed_) {
    if (!jobs.cluster().shares.is_freed(object)) by_share[object.owner].push_back(object.number);
  }
  for (const auto& [share, numbers] : by_share)
    jobs.frees().to_release().add(share, NumberSet::of(numbers).runs());
}

void WriteKeysCall::start() {
  asked_ = worker_.tools().jobs->cluster().catalog.ask_encoded(
      std::move(encoded_), catalog::Patience::kTimeout,
      [this](const catalog::Reply& answer) { on_reply(answer); });
}

void WriteKeysCall::on_reply(const catalog::Reply& answer) {
  const auto clashes = answer.as<wire::Clashes>();
  if (!clashes) return reject(answer.error);
  using Outcome = wire::Clashes::Outcome;
  const bool may_have_lost = clashes->outcome >= Outcome::kSomeExisted;
  if (!may_have_lost) {
    const std::vector<ObjectId> all = std::exchange(unnamed_, {});
    for (const wire::Clash& clash : clashes->items) {
      if (clash.index < all.size()) unnamed_.push_back(all[clash.index]);
    }
  }
  wire::append(outbox(), wire::Clashes{tag_, clashes->outcome}, clashes->items);
  if (unnamed_.empty()) mark_answered();
}

Request::Pending WriteKeysCall::pending() const {
  if (!asked_) return {};
  return {"keys", {WaitReason::Kind::kOwner, kSelf}, unnamed_.size()};
}

}  // namespace plasmid::jobs
