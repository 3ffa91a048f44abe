#include "requests/get/checks.h"

#include <algorithm>

#include "requests/long_calls.h"
#include "requests/worker.h"

namespace plasmid {
namespace {

// A thread has its next jobs at hand, since the node's loop may be slow to hear of the last.
constexpr std::size_t kJobsForThread = 3;
// Beyond this, each worker's own core is quicker than its share of the node's threads. A few are
// allowed however few those are, since each may have many readers.
constexpr std::size_t kLeastPasses = 4;

}  // namespace

// A block is compared with the list of checksums, which some job of the same lap checks in turn.
void HashJob::run() {
  is_sound = std::ranges::all_of(
      blocks, [this](std::uint32_t block) { return layout.is_intact(stored, checksum, block); });
}

void Checks::add(Check& check, const Pin& copy) {
  if (check.is_served()) return check.answer(true);
  const Copy* key = &*copy;
  if (hasher_ == nullptr ||
      (!passes_.contains(key) && passes_.size() >= std::max(kLeastPasses, hasher_->threads()))) {
    return check.answer(false);
  }
  Pass& pass = find_or_make(passes_, key, copy);
  pass.checks.push_back(check);
  pass.since = std::max(pass.since, check.since_);
  pass.end = pass.next + pass.given_at.size();
  check.first_ = pass.next;
  check.served_ = 0;
  enlist(turns_, pass);
  give_out_jobs();
}

void Checks::on_hashed(const HashJob& job) {
  Pass& pass = *passes_.at(job.copy);
  if (job.is_sound) {
    for (const std::uint32_t block : job.blocks) pass.copy->mark_hashed(block, job.given_at);
    answer_the_served(pass);
  } else {
    pass.copy->forget_hashes();
    decline_all(pass);
  }
  pass.jobs.remove_if([&](const HashJob& other) { return &other == &job; });
  --jobs_;
  enlist(turns_, pass);
  give_out_jobs();
}

void Checks::give_out_jobs() {
  while (!turns_.empty() && jobs_ < kJobsForThread * hasher_->threads()) {
    Pass& pass = take_front(turns_);
    if (give_out_job(pass)) {
      turns_.push_back(pass);
    } else if (pass.jobs.empty()) {
      check(pass.checks.empty(), "a lap serves all the calls that wait");
      passes_.erase(&*pass.copy);
    }
  }
}

// False if the pass has nothing more to hash.
bool Checks::give_out_job(Pass& pass) {
  const Copy& copy = *pass.copy;
  const Time now = std::max(context_.now, pass.since);
  HashJob job{store_.bytes(copy), copy.layout(), copy.checksum, {}, now, &copy};
  while (!pass.checks.empty() && pass.next < pass.end &&
         job.blocks.size() * job.layout.block_size() < bytes_in_job_) {
    const auto block = static_cast<std::uint32_t>(pass.next++ % pass.given_at.size());
    if (pass.given_at[block] >= pass.since) continue;
    pass.given_at[block] = job.given_at;
    job.blocks.push_back(block);
  }
  if (job.blocks.empty()) return false;
  if (!hasher_->submit(pass.jobs.emplace_back(std::move(job)))) {
    pass.jobs.pop_back();
    decline_all(pass);
    return false;
  }
  ++jobs_;
  return true;
}

void Checks::answer_the_served(Pass& pass) {
  for_each_member(pass.checks, [](Check& waiting) {
    if (waiting.is_served()) waiting.answer(true);
  });
}

// A call that joins later must not count on a job that has failed.
void Checks::decline_all(Pass& pass) {
  while (!pass.checks.empty()) pass.checks.front().answer(false);
  pass.given_at = pass.copy->hashed_at();
}

Check::Check(Worker& worker, wire::Tag tag, const wire::Check& check, const Pin& viewed)
    : Request(worker, tag),
      copy_(store_, viewed->host()),
      since_(Verify::start_of_call(worker, check.verify)) {}

// The node maps a dataset's room to other files than the one that workers read.
void Check::start() {
  if (copy_->layout().is_small() || copy_->is_in_dataset() ||
      copy_->dropped == ErrorCode::kObjectCorrupt) {
    return answer(false);
  }
  worker_.tools().checks.add(*this, copy_);
}

bool Check::is_served() {
  const std::vector<Time>& times = copy_->hashed_at();
  while (served_ < times.size() && times[(first_ + served_) % times.size()] >= since_) ++served_;
  return served_ == times.size();
}

void Check::answer(bool is_sound) {
  ListHook<Check>::unlink();
  reply<wire::Done>(std::array{wire::Outcome{is_sound ? 1U : 0U}});
}

}  // namespace plasmid
