// One check of a large copy for all its readers.
//
// A call may return a block that was hashed in place after the call began. A copy keeps the time of
// each block's last hash for as long as it is pinned, starting with the hash on arrival. A *pass*
// goes round a copy's blocks, and hashes those that are too old for any of the calls that wait. So
// a latecomer joins it where it stands, and waits for one lap at most.
//
// The node's own threads hash, so no reader depends on another. The node only ever vouches for a
// copy. If it is too busy, or finds damage, the worker hashes the copy itself.
#pragma once

#include <list>
#include <vector>

#include "requests/request.h"

namespace plasmid {

class Check;

// Some blocks of one copy. The copy stays pinned until Checks::on_hashed().
struct HashJob {
  // Safe on any thread.
  void run();

  Bytes stored;
  Layout layout;
  std::uint64_t checksum;
  std::vector<std::uint32_t> blocks;
  Time given_at;
  const Copy* copy;  // Only for the Core.
  bool is_sound = false;
};

// The threads that run HashJobs, real or simulated.
class Hasher {
 public:
  virtual std::size_t threads() const = 0;
  // False if there is no thread to be had. Otherwise Checks::on_hashed() follows, as an event.
  virtual bool submit(HashJob& job) = 0;

 protected:
  ~Hasher() = default;
};

class Checks {
 public:
  explicit Checks(const Context& context, const Store& store) : context_(context), store_(store) {}

  // Until then, every check is declined.
  void use(Hasher& hasher, std::uint64_t bytes_in_job) {
    hasher_ = &hasher;
    bytes_in_job_ = bytes_in_job;
  }
  // REQUIRES: `copy` is whole, in memory, not small, and has storage of its own.
  void add(Check& check, const Pin& copy);
  void on_hashed(const HashJob& job);

 private:
  struct Pass : ListHook<Pass> {
    explicit Pass(Pin of) : copy(std::move(of)), given_at(copy->hashed_at()) {}

    Pin copy;
    List<Check> checks;
    Time since = Time::min();    // When the latest of their calls began.
    std::vector<Time> given_at;  // As Copy::hashed_at(), but counting the jobs that still run.
    std::uint64_t next = 0;      // These two count blocks over all laps.
    std::uint64_t end = 0;
    std::list<HashJob> jobs;
  };

  void give_out_jobs();
  bool give_out_job(Pass& pass);
  static void answer_the_served(Pass& pass);
  static void decline_all(Pass& pass);

  const Context& context_;
  const Store& store_;
  Hasher* hasher_ = nullptr;
  std::uint64_t bytes_in_job_ = 0;
  StableMap<const Copy*, Pass> passes_;
  List<Pass> turns_;  // Those that may have more to hash.
  std::size_t jobs_ = 0;
};

// A worker's wire::Check.
class Check final : public Request, public ListHook<Check> {
 public:
  Check(Worker& worker, wire::Tag tag, const wire::Check& check, const Pin& viewed);

  void start() override;

 private:
  friend class Checks;

  // Whether every block has been hashed since the call began.
  bool is_served();
  void answer(bool is_sound);

  const Pin copy_;
  const Time since_;
  std::uint64_t first_ = 0;   // The block at which it joined the pass.
  std::uint64_t served_ = 0;  // Blocks from there on.
};

}  // namespace plasmid
