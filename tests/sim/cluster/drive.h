// A node's Disk. A job takes a while, and touches memory only as it ends, so memory that was let go
// too soon shows up as wrong bytes. What is erased turns to rubbish.
#pragma once

#include <deque>
#include <functional>

#include "core/core.h"
#include "sim/cluster/memory.h"
#include "sim/engine/run.h"

namespace plasmid::sim {

class Drive final : public Disk {
 public:
  Drive(Run& run, Memory memory) : run_(run), memory_(std::move(memory)) {}

  void write(Spans spans) override;
  void write_zeros(Extent range) override;
  void read(Spans spans) override;
  void erase(std::vector<Extent> ranges) override;
  void abandon_reads() override { ++series_; }

  // Finishes the jobs whose time has come.
  void dispatch(Core& core);
  Time deadline() const { return jobs_.empty() ? kNever : jobs_.front().ends; }

  MutableBytes file() { return file_; }

  std::uint64_t writes_to_fail = 0;
  std::uint64_t reads_to_fail = 0;
  std::function<void()> on_failed_read;

 private:
  struct Job {
    Time ends;
    std::function<void(Core&)> finish;
  };

  void queue(std::function<void(Core&)> finish);

  Run& run_;
  Memory memory_;
  Buffer file_;
  std::deque<Job> jobs_;
  std::uint64_t series_ = 0;
};

}  // namespace plasmid::sim
