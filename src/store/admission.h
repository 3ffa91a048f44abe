// Who gets memory next. Claims are met whole and in order, so two never hold half each and a large
// one is not starved by small ones. Workers go before pushes.
#pragma once

#include <cstdint>
#include <string>

#include "base/list.h"
#include "base/time.h"
#include "plasmid/error.h"
#include "store/store.h"

namespace plasmid {

// Destroying a claim withdraws it.
class Claim : public ListHook<Claim> {
 public:
  // Takes all that it needs from the store, or nothing.
  virtual bool try_take() = 0;

  // Nothing has been released for the whole --full-timeout. True to stop waiting.
  virtual bool give_up() = 0;

 protected:
  ~Claim() = default;

 private:
  friend class Admission;
  Time since_;
};

class Admission {
 public:
  enum class Rank : std::uint8_t { kWorker, kPush };

  Admission(const Store& store, Duration full_timeout)
      : store_(store), full_timeout_(full_timeout) {}

  // Meets the claim now if it fits and none is ahead of it, or else queues it.
  void submit(Claim& claim, Rank rank, Time now);

  // Meets the queued claims that have come to fit. True if there were any.
  bool admit_waiting(Time now);

  void expire(Time now);
  bool idle() const { return workers_.empty() && pushes_.empty(); }

  // Says what holds the memory.
  Error refusal(std::uint64_t needed, const std::string& node) const;

 private:
  List<Claim>& first_queue() { return workers_.empty() ? pushes_ : workers_; }

  const Store& store_;
  Duration full_timeout_;
  List<Claim> workers_;
  List<Claim> pushes_;

  // The last attempt that failed. It is not made again until something has changed.
  const Claim* blocked_ = nullptr;
  std::uint64_t releases_when_blocked_ = 0;
  std::uint64_t obtainable_when_blocked_ = 0;
  Time last_gain_;
};

}  // namespace plasmid
