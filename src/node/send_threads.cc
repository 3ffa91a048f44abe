#include "node/send_threads.h"

#include <algorithm>

#include "os/process.h"

namespace plasmid {
namespace {

constexpr std::size_t kThreads = 2;  // They then keep up with the one that decides.
constexpr Duration kSampleLength = std::chrono::milliseconds(20);

// That one, and the worker that feeds it, have a core each.
std::size_t most_for(std::size_t threads) {
  const bool is_allowed = threads == 0 ? os::usable_cores() >= kThreads + 2 : threads > 1;
  return is_allowed ? kThreads : 0;
}

}  // namespace

SendThreads::Loan::~Loan() {
  if (!terms_) return;
  const std::lock_guard lock(terms_->sending);
  terms_->is_void = true;
}

SendThreads::SendThreads(os::Poller& poller, std::size_t threads)
    : are_fixed_(threads > 0), threads_(most_for(threads)) {
  for (auto& thread : threads_) thread = std::make_unique<JobThread>(poller);
}

bool SendThreads::start_if_useful(Time now) {
  if (now >= sampled_at_ + kSampleLength) {
    const Duration cpu_time = os::cpu_time_of_process();
    const Duration used = cpu_time - std::exchange(sampled_cpu_time_, cpu_time);
    is_busy_ = 2 * used >= now - std::exchange(sampled_at_, now);
  }
  return (is_busy_ || are_fixed_) && !threads_.empty() &&
         std::ranges::all_of(threads_, &JobThread::try_to_start);
}

void SendThreads::stop() {
  if (returned_ < lent_) return;
  for (const auto& thread : threads_) thread->stop();
}

void SendThreads::lend(Loan& loan, Send send, OnSent on_sent) {
  loan.terms_ = std::make_shared<Loan::Terms>(std::move(send), std::move(on_sent));
  JobThread& thread = *threads_[lent_++ % threads_.size()];
  thread.submit([this, &loan, &thread, terms = loan.terms_] {
    std::unique_lock lock(terms->sending);
    const ssize_t count = terms->is_void ? 0 : terms->send();
    lock.unlock();
    thread.hand_back([this, &loan, terms, count] {
      ++returned_;
      if (terms->is_void) return;
      loan.terms_.reset();
      terms->on_sent(count);
    });
  });
}

}  // namespace plasmid
