// A worker's get. It is admitted whole, pins everything from then on, and answers when each object
// is either readable under a fresh lease or has failed.
#pragma once

#include <span>
#include <vector>

#include "node/worker.h"

namespace plasmid {

class Gather final : public Request, public Claim {
 public:
  Gather(Worker& worker, wire::Tag tag, std::span<const Ref> refs);

  void start() override;
  bool try_take() override;
  bool give_up() override;

 private:
  struct Entry final : FetchWaiter, OwnerWatch {
    void begin();
    void on_fetched(const Failure& result) override;
    void on_renewed() override { on_fetched({}); }
    void on_owner_lost(const Failure& result) override { settle(result); }
    void settle(const Failure& result);

    Gather* gather = nullptr;
    Ref ref;
    Pin copy;
    Failure failure;
  };

  std::uint64_t bytes_not_pinned(std::uint64_t exact_above) const;
  bool reserve_missing();
  void count_settled();

  std::vector<Entry> entries_;
  std::size_t unsettled_;
  Ticks admitted_ = 0;
};

}  // namespace plasmid
