// A node's requests to the catalog about frees. Each queue has one batch open at a time, and
// gathers the next meanwhile, so the catalog's work follows its own pace and not the callers'.
// A batch is repeated for as long as the catalog is away.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "jobs/cluster.h"
#include "wire/job_records.h"

namespace plasmid::jobs {

class BatchQueue {
 public:
  // Waits for all that has been added so far. Destroying it takes nothing back.
  class Waiter : public ListHook<Waiter> {
   public:
    virtual void on_batch_done(const Failure& refusal) = 0;

   protected:
    ~Waiter() = default;
  };

  void await(Waiter& waiter) { next_waiters_.push_back(waiter); }
  bool is_open() const { return static_cast<bool>(pending_); }
  bool has_work() const { return !pending_ && (has_next() || !next_waiters_.empty()); }
  void flush();

 protected:
  explicit BatchQueue(Cluster& cluster) : cluster_(cluster) {}
  ~BatchQueue() = default;

  virtual bool has_next() const = 0;
  virtual void open_next() = 0;
  // Null once the open batch is done.
  virtual catalog::Pending send_some(catalog::Client::OnReply then) = 0;
  virtual void on_reply(const catalog::Reply& reply) = 0;

  Cluster& cluster_;

 private:
  void go_on();

  List<Waiter> next_waiters_;
  List<Waiter> waiters_;
  Failure refusal_{};
  catalog::Pending pending_;
};

// M: FreeNumbers, FreeUnnamed or AnnounceFrees.
template <class M>
class FreeWriter final : public BatchQueue {
 public:
  explicit FreeWriter(Cluster& cluster) : BatchQueue(cluster) {}

  void add(OwnerId share, std::span<const NumberSet::Run> runs) {
    for (const NumberSet::Run& run : runs) next_[share].add(run);
  }
  // As requests.
  void append_unrecorded(Buffer& out) const {
    std::vector<wire::ShareRun> runs = open_;
    for (const auto& [share, numbers] : next_) {
      for (const NumberSet::Run& run : numbers.runs()) runs.push_back({share, run});
    }
    for_each_part(runs, wire::kMostShareRuns, [&](auto some) { wire::append(out, M{}, some); });
  }
  // For the waiters of the batch that is done.
  bool was_foreign(OwnerId share) const { return foreign_.contains(share); }

 private:
  bool has_next() const override { return !next_.empty(); }
  void open_next() override {
    foreign_.clear();
    for (const auto& [share, numbers] : std::exchange(next_, {})) {
      for (const NumberSet::Run& run : numbers.runs()) open_.push_back({share, run});
    }
  }
  catalog::Pending send_some(catalog::Client::OnReply then) override {
    if (open_.empty()) return {};
    return cluster_.catalog.ask(M{}, std::span(open_).last(part()), catalog::Patience::kForever,
                                std::move(then));
  }
  void on_reply(const catalog::Reply& reply) override {
    if (const auto foreign = reply.as<wire::ForeignShares>())
      foreign_.insert(foreign->items.begin(), foreign->items.end());
    open_.resize(open_.size() - part());
    if (open_.empty()) open_.shrink_to_fit();
  }
  std::size_t part() const { return std::min(open_.size(), wire::kMostShareRuns); }

  std::map<OwnerId, NumberSet> next_;
  std::vector<wire::ShareRun> open_;
  std::set<OwnerId> foreign_;
};

// Asks for all that is freed in some shares.
class FreeReader final : public BatchQueue {
 public:
  // The share is gone if the item says so. That is `is_proved` if the question had its latest
  // opening.
  using OnItem = std::function<void(const wire::ShareRun& item, bool is_proved)>;

  FreeReader(Cluster& cluster, bool follows, OnItem on_item)
      : BatchQueue(cluster), follows_(follows), on_item_(std::move(on_item)) {}

  void add(OwnerId share) { next_.insert(share); }
  void remove(OwnerId share) { next_.erase(share); }

 private:
  bool has_next() const override { return !next_.empty(); }
  void open_next() override;
  catalog::Pending send_some(catalog::Client::OnReply then) override;
  void on_reply(const catalog::Reply& reply) override;

  const bool follows_;
  OnItem on_item_;
  std::set<OwnerId> next_;
  std::deque<OwnerId> open_;
  std::vector<wire::StampedShare> sent_;  // The first of those, in order of id.
  std::uint64_t from_word_ = 0;
};

}  // namespace plasmid::jobs
