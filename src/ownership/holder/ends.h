// Which jobs and shares have ended. Every node keeps all of them, for a node that was away for any
// length of time.
//
// That is cheap, since one life of a node numbers its jobs and shares from one counter. Their ends
// join into a range, with gaps only for those that live. journal/ends-and-orphans.md has the rest.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "wire/job_messages.h"

namespace plasmid {

class Ends {
 public:
  using Runs = std::vector<wire::EndedRun>;

  // The ids of successive jobs look unrelated, so that a mistyped one names no other job.
  static JobId job_of(std::uint64_t number) { return JobId{number * kMixer}; }
  static std::uint64_t number_of(JobId job) { return static_cast<std::uint64_t>(job) * kUnmixer; }
  static OwnerId share_of(std::uint64_t number, std::uint8_t copies) {
    return OwnerId{(number << 8U) | copies};
  }
  static std::uint64_t number_of(OwnerId share) { return static_cast<std::uint64_t>(share) >> 8U; }

  bool contains(std::uint64_t number) const;
  bool contains(JobId job) const {
    return wire::is_made_by_worker(job) && contains(number_of(job));
  }
  bool contains(OwnerId share) const { return contains(number_of(share)); }
  bool empty() const { return groups_.empty(); }
  std::size_t run_count() const { return run_count_; }

  // The record of an end that is happening now.
  wire::EndedRun run_for(std::uint64_t number) const;
  static bool is_valid(const wire::EndedRun& ended);
  // Returns what was new. Beyond `most` runs, it forgets the lives whose last end is the oldest.
  Runs add(const wire::EndedRun& ended, std::size_t most);
  Runs all() const;

 private:
  static constexpr std::uint64_t kMixer = 0x9e3779b97f4a7c15;
  static constexpr std::uint64_t kUnmixer = 0xf1de83e19937733d;
  static_assert(kMixer * kUnmixer == 1);

  // Numbers that lie so close are of one life.
  static std::uint64_t group_of(std::uint64_t word) { return word >> 26U; }

  struct Group {
    NumberSet numbers;
    std::uint64_t stamp = 0;
  };

  std::map<std::uint64_t, Group> groups_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> by_stamp_;
  std::size_t run_count_ = 0;
};

}  // namespace plasmid
