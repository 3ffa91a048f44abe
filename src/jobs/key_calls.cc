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
namespace {

std::map<OwnerId, std::vector<std::uint64_t>> numbers_by_share(std::span<const ObjectId> objects) {
  std::map<OwnerId, std::vector<std::uint64_t>> by_share;
  for (const ObjectId& object : objects) by_share[object.owner].push_back(object.number);
  return by_share;
}

}  // namespace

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
    : Request(worker, tag), are_given_(write.how == wire::WriteKeys::How::kGiven) {
  wire::append(encoded_, write);
  for (const wire::KeyRecord& record : records) unnamed_.push_back(record.ref.id);
}

// The catalog executes this after the request, if it ever executes that.
WriteKeysCall::~WriteKeysCall() {
  Jobs& jobs = *worker_.tools().jobs;
  std::erase_if(unnamed_, [&](const ObjectId& id) { return jobs.cluster().shares.is_freed(id); });
  for (const auto& [share, numbers] : numbers_by_share(unnamed_)) {
    worker_.open_puts().unlisted().show(share, numbers);
    if (!are_given_) jobs.frees().to_release().add(share, NumberSet::of(numbers).runs());
  }
  end_naming();
}

void WriteKeysCall::end_naming() {
  for (const OwnerId share : std::exchange(naming_, {}))
    worker_.open_puts().unlisted().end_naming(share, began_);
}

void WriteKeysCall::start() {
  for (const auto& [share, numbers] : numbers_by_share(unnamed_))
    worker_.open_puts().unlisted().begin_naming(naming_.emplace_back(share), began_);
  asked_ = worker_.tools().jobs->cluster().catalog.ask_encoded(
      std::move(encoded_), catalog::Patience::kTimeout,
      [this](const catalog::Reply& answer) { on_reply(answer); });
}

void WriteKeysCall::on_reply(const catalog::Reply& answer) {
  const auto clashes = answer.as<wire::Clashes>();
  for (const OwnerId share : naming_) {  // Lists may be waiting.
    if (Steward* steward = worker_.tools().jobs->find_steward(share)) steward->wake();
  }
  if (!clashes) return reject(answer.error);
  using Outcome = wire::Clashes::Outcome;
  std::vector<ObjectId> losers;
  for (const wire::Clash& clash :
       clashes->outcome == Outcome::kEach ? clashes->items : std::span<const wire::Clash>()) {
    if (clash.index < unnamed_.size()) losers.push_back(unnamed_[clash.index]);
  }
  Unlisted& unlisted = worker_.open_puts().unlisted();
  for (const auto& [share, numbers] : numbers_by_share(losers)) unlisted.take_back(share, numbers);
  for (const auto& [share, numbers] : numbers_by_share(unnamed_)) unlisted.show(share, numbers);
  end_naming();
  if (clashes->outcome < Outcome::kSomeExisted) unnamed_ = std::move(losers);
  wire::append(outbox(), wire::Clashes{tag_, clashes->outcome}, clashes->items);
  if (unnamed_.empty()) mark_answered();
}

Request::Pending WriteKeysCall::pending() const {
  if (!asked_) return {};
  return {"keys", {WaitReason::Kind::kOwner, kSelf}, unnamed_.size()};
}

}  // namespace plasmid::jobs
