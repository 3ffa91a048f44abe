// Memory that looks free only because a dataset has given it up, and will take it again. The kernel
// would not refuse it to the new pages of a draft that a device holds: it would kill the node
// later.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

namespace plasmid::os {

struct OwedMemory {
  // The datasets' thread holds this while it frees or takes memory. Readings of the free memory
  // cannot be compared then, and `bytes` may be far too high.
  std::mutex changing;
  std::atomic<std::uint64_t> bytes = 0;  // Never too low.
};

// One dataset's part of the OwedMemory. It is raised before memory is given up, and paid after.
class Debt {
 public:
  explicit Debt(OwedMemory& owed) : account_(owed.bytes) {}
  Debt(const Debt&) = delete;
  Debt& operator=(const Debt&) = delete;
  ~Debt() { set(0); }

  std::uint64_t bytes() const { return bytes_; }
  void set(std::uint64_t bytes) { account_ += bytes - bytes_.exchange(bytes); }
  // It is safe on any thread. REQUIRES: so much is owed.
  void pay(std::uint64_t bytes) {
    bytes_ -= bytes;
    account_ -= bytes;
  }

 private:
  std::atomic<std::uint64_t>& account_;
  std::atomic<std::uint64_t> bytes_ = 0;
};

}  // namespace plasmid::os
