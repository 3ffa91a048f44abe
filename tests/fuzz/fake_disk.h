#pragma once

#include <deque>
#include <map>

#include "input.h"
#include "store/spill.h"

namespace plasmid::fuzz {

// A job touches memory only as it finishes, which is as late as a real one may.
class FakeDisk final : public Disk {
 public:
  explicit FakeDisk(MutableBytes memory) : memory_(memory) {}

  bool is_busy() const { return !jobs_.empty(); }

  // Returns whether the job has succeeded. REQUIRES: is_busy()
  bool finish_oldest(bool succeeds) {
    succeeds = succeeds && !jobs_.front().is_abandoned;
    for (const FileSpan& span : succeeds ? jobs_.front().spans : Spans()) {
      const MutableBytes place = span.in_memory.of(memory_);
      Bytes from = jobs_.front().writes ? place : in_file(span);
      pour(from, jobs_.front().writes ? in_file(span) : place);
    }
    jobs_.pop_front();
    return succeeds;
  }

 private:
  struct Job {
    bool writes;
    Spans spans;
    bool is_abandoned = false;
  };

  void write(Spans spans) override { jobs_.push_back({true, std::move(spans)}); }
  // Nothing reads them.
  void write_zeros(Extent /*range*/) override { jobs_.push_back({true, {}}); }
  void read(Spans spans) override { jobs_.push_back({false, std::move(spans)}); }
  void erase(std::vector<Extent> /*ranges*/) override { jobs_.push_back({true, {}}); }
  void abandon_reads() override {
    for (Job& job : jobs_) job.is_abandoned = !job.writes;
  }

  // Each store's file is kept between inputs, as the store is.
  MutableBytes in_file(const FileSpan& span) const {
    static std::map<const std::byte*, Buffer> files;
    Buffer& file = files[memory_.data()];
    file.resize(std::max(file.size(), span.in_file + span.in_memory.length));
    return std::span(file).subspan(span.in_file, span.in_memory.length);
  }

  MutableBytes memory_;
  std::deque<Job> jobs_;
};

}  // namespace plasmid::fuzz
