#include "client/new_objects.h"

#include <algorithm>

#include "client/copies.h"

namespace plasmid {

NewObjects::~NewObjects() {
  if (step_ == Step::kNew || step_ == Step::kSettled || session_.is_inherited()) return;
  call_.cancel();  // First, so that no offer can follow the owner's word to drop it.
  if (step_ != Step::kSealed) return;
  std::vector<std::uint64_t> numbers;
  numbers.reserve(refs_.size());
  for (const Ref& ref : refs_) numbers.push_back(ref.id.number);
  abandon(numbers);
}

void NewObjects::abandon(std::span<const std::uint64_t> numbers) {
  detached_ ? start_free(session_, session_.resident(), numbers) : session_.abandon(numbers);
}

// Ahead of the seal, so that a caller who gives up on that knows what to free.
Result<> NewObjects::name_as_detached(Deadline& deadline) {
  Call call(session_);
  call.send(wire::AskNumbers{0, refs_.size()});
  return call.wait_for<wire::Numbers>(deadline).map([this](auto numbers) {
    for (std::uint64_t number = numbers.first; Ref & ref : refs_) {
      ref.id = {session_.resident(), number++};
      ref.owner_node = session_.address();
    }
  });
}

void NewObjects::ask_for_room(std::uint64_t page_size, wire::Tag scatter) {
  std::vector<std::uint64_t> sizes;
  sizes.reserve(refs_.size());
  for (const Ref& ref : refs_) sizes.push_back(ref.size);
  const bool staged =
      std::ranges::any_of(refs_, [&](const Ref& ref) { return ref.home != session_.address(); });
  call_.send(wire::Allocate{0, page_size, staged ? 1U : 0U, 0, scatter}, sizes);
  step_ = Step::kDrafted;
}

Result<std::span<const wire::Outcome>> NewObjects::wait_for_room(Deadline& deadline) {
  if (auto named = detached_ ? name_as_detached(deadline) : Result<>(); !named)
    return fail(named.error());
  return call_.wait_for<wire::Done>(deadline, refs_.size());
}

void NewObjects::seal() {
  if (!detached_) session_.issue(refs_);
  call_.send(wire::Seal{}, refs_);
  step_ = Step::kSealed;
}

std::vector<Result<Ref>> NewObjects::wait_until_saved(Deadline& deadline) {
  const auto outcomes = call_.wait_for<wire::Done>(deadline, refs_.size());
  if (!outcomes) return {refs_.size(), Result<Ref>(fail(outcomes.error()))};
  std::vector<Result<Ref>> results(refs_.begin(), refs_.end());
  std::vector<std::uint64_t> failed;
  for (std::size_t i = 0; i < refs_.size(); ++i) {
    const Failure& failure = (*outcomes)[i].failure;
    if (!failure) continue;
    results[i] = fail(describe(failure, refs_[i].id));
    failed.push_back(refs_[i].id.number);
  }
  abandon(failed);
  step_ = Step::kSettled;
  return results;
}

}  // namespace plasmid
