#include "client/new_objects.h"

namespace plasmid {

NewObjects::~NewObjects() {
  if (step_ == Step::kNew || step_ == Step::kSettled || session_.is_inherited()) return;
  call_.cancel();  // First, so that no offer can follow the owner's word to drop it.
  if (step_ != Step::kSealed) return;
  std::vector<std::uint64_t> numbers;
  numbers.reserve(refs_.size());
  for (const Ref& ref : refs_) numbers.push_back(ref.id.number);
  session_.abandon(numbers);
}

void NewObjects::ask_for_room(std::uint64_t page_size) {
  std::vector<std::uint64_t> sizes;
  sizes.reserve(refs_.size());
  for (const Ref& ref : refs_) sizes.push_back(ref.size);
  call_.send(wire::Allocate{0, page_size}, sizes);
  step_ = Step::kDrafted;
}

Result<std::span<const wire::Outcome>> NewObjects::wait_for_room(Deadline& deadline) {
  return call_.wait_for<wire::Done>(deadline, refs_.size());
}

void NewObjects::seal() {
  session_.issue(refs_);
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
  session_.abandon(failed);
  step_ = Step::kSettled;
  return results;
}

}  // namespace plasmid
