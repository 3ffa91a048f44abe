#include "client/frees.h"

#include <algorithm>
#include <utility>

namespace plasmid {
namespace {

// Batches, which one call's owners share. Each owner has at least one, so that a silent owner keeps
// no other waiting and their timeouts run together.
constexpr std::size_t kWindow = 16;

}  // namespace

void Frees::start(wire::Tag call, std::vector<Batch> batches, os::ExitDelay delay) {
  Job& job = jobs_.emplace(call, Job{std::move(batches), std::move(delay)}).first->second;
  Map<OwnerId, std::size_t> seen;
  for (const Batch& batch : job.batches) {
    seen.emplace(batch.owner.owner, 0);
    job.bytes += sizeof(Job) + std::span(batch.numbers).size_bytes();
  }
  bytes_ += job.bytes;
  const std::size_t window = std::max<std::size_t>(kWindow / seen.size(), 1);
  for (std::size_t index = 0; index < job.batches.size(); ++index) {
    const OwnerId owner = job.batches[index].owner.owner;
    if (++seen[owner] > window) {
      job.unsent[owner].push_back(index);
    } else {
      ++job.open;
      send({call, index});
    }
  }
}

void Frees::send(const Part& part) {
  const Batch& batch = jobs_.at(part.call).batches[part.batch];
  const wire::Tag tag = next_tag_++;
  const std::size_t start = outbox_.size();
  wire::append(outbox_, wire::Free{batch.owner, tag}, batch.numbers);
  throttle_.add(tag, outbox_, start);
  sent_.emplace(tag, part);
}

void Frees::send_next(wire::Tag call, Job& job, OwnerId owner) {
  std::deque<std::size_t>* unsent = find_in(job.unsent, owner);
  if (unsent == nullptr) return;
  ++job.open;
  send({call, unsent->front()});
  unsent->pop_front();
  if (unsent->empty()) job.unsent.erase(owner);
}

void Frees::resend_refused(std::size_t count) {
  for (; count > 0 && !refused_.empty(); --count) {
    send(refused_.front());
    refused_.pop_front();
  }
}

std::optional<Frees::Answer> Frees::on_reply(wire::Tag tag, const wire::Message& reply) {
  const Part part = sent_.at(tag);
  sent_.erase(tag);
  throttle_.remove(tag, outbox_);
  if (const auto done = reply.as<wire::Done>(); done && done->items.size() == 1) {
    resend_refused(2);  // One more than has ended, in case the node has heap again.
    return finish(part, done->items[0].failure);
  }
  jobs_.at(part.call).was_refused = true;
  refused_.push_back(part);
  if (sent_.empty()) resend_refused(1);
  return std::nullopt;
}

std::optional<Frees::Answer> Frees::finish(const Part& part, const Failure& failure) {
  Job& job = jobs_.at(part.call);
  Batch& batch = job.batches[part.batch];
  batch.numbers = std::vector<std::uint64_t>();
  --job.open;
  os::ExitDelay::note_progress();
  if (failure && !job.outcome.failure) job.outcome = {part.batch, failure};
  // The node repeats a job's frees until the catalog is back, so it must have them all.
  while (failure.is_of_catalog() && job.unsent.contains(batch.owner.owner))
    send_next(part.call, job, batch.owner.owner);
  // An owner that has failed is asked no more, or each window would add a timeout.
  if (failure) job.unsent.erase(batch.owner.owner);
  send_next(part.call, job, batch.owner.owner);
  // After a refusal the owners are asked in turn, so the caller is not kept for their timeouts.
  const bool is_due =
      job.open == 0 || failure.is_of_catalog() || (job.outcome.failure && job.was_refused);
  std::optional<Answer> answer;
  if (is_due && !std::exchange(job.is_answered, true)) answer = {part.call, job.outcome};
  if (job.open == 0) {
    bytes_ -= job.bytes;
    jobs_.erase(part.call);
  }
  return answer;
}

std::size_t Frees::first_unfinished(wire::Tag call) const {
  const auto job = jobs_.find(call);
  if (job == jobs_.end()) return 0;
  const std::vector<Batch>& batches = job->second.batches;
  const auto is_unfinished = [](const Batch& batch) { return !batch.numbers.empty(); };
  return std::ranges::find_if(batches, is_unfinished) - batches.begin();
}

bool Frees::has_lasting(wire::Tag before) const {
  const auto is_open = [&](const Part& part) {
    return part.call < before && jobs_.at(part.call).batches[part.batch].is_lasting;
  };
  return std::ranges::any_of(refused_, is_open) ||
         std::ranges::any_of(sent_, [&](const auto& entry) { return is_open(entry.second); });
}

void Frees::clear() {
  bytes_ = 0;
  jobs_.clear();
  sent_.clear();
  refused_.clear();
}

}  // namespace plasmid
