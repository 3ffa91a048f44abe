#pragma once

#include <deque>

#include "store/admission.h"
#include "unit/support.h"

namespace plasmid {

// Keeps no bytes, so only a store of zeros reads back intact.
struct IdleDisk final : Disk {
  void write(Spans /*spans*/) override { jobs.push_back(0); }
  void write_zeros(Extent /*range*/) override { jobs.push_back(0); }
  void read(Spans /*spans*/) override { jobs.push_back(0); }
  void erase(std::vector<Extent> ranges) override { jobs.push_back(ranges.size()); }
  void abandon_reads() override {}

  std::deque<std::size_t> jobs;  // For each, how many ranges it erases.
};

struct Claim final : AllocationRequest {
  Claim(Store& of, std::uint64_t bytes) : store(of), size(bytes) {}

  Allocated try_allocate() override {
    if (auto taken = store.reserve(size)) space.emplace(std::move(*taken));
    return space ? Allocated() : short_of_room(store, {.size = size});
  }
  bool give_up() override { return gave_up = true; }

  Store& store;
  std::uint64_t size;
  std::optional<Reservation> space;
  bool gave_up = false;
};

// A store of 64 KiB with all that makes room in it.
class SpillingFixture : public testing::Test {
 protected:
  using Rank = Admission::Rank;
  static constexpr Duration kStep = std::chrono::milliseconds(2);

  explicit SpillingFixture(std::uint64_t spill_limit = kMiB, std::uint64_t bytes = 64 * kKiB,
                           Duration full_timeout = kTimeout)
      : memory_(bytes),
        file_(&disk_, spill_limit, kTimeout, now_),
        admission_(store_, spiller_, full_timeout, now_) {}

  Pin primary(std::uint64_t size) {
    Ref ref = ref_of(++numbers_, size);
    ref.checksum = checksum_of(Buffer(size));
    Pin copy = store_.pin_or_add(ref);
    copy->mark_visible();
    store_.make_primary(copy);
    return copy;
  }

  void free(std::uint64_t number) {
    store_.drop(*store_.find({kOwner, number}), ErrorCode::kObjectFreed);
  }

  Claim& ask(std::uint64_t size, Rank rank = Rank::kWorker) {
    admission_.submit(claims_.emplace_back(store_, size), rank);
    return claims_.back();
  }

  void finish_job() {
    disk_.jobs.pop_front();
    file_.on_done(true);
  }

  // Calls `act` before each step. The disk does one job in a step.
  template <class Act>
  void pass(Duration time, Act act) {
    for (const Time end = now_ + time; now_ < end; now_ += kStep) {
      act();
      if (!disk_.jobs.empty()) finish_job();
      spiller_.flush();
      while (admission_.admit_waiting()) {
      }
      restorer_.flush();
      admission_.expire();
    }
  }
  void pass(Duration time) {
    pass(time, [] {});
  }

  Time now_{std::chrono::hours(1)};
  Buffer memory_;
  Store store_{memory_};
  IdleDisk disk_;
  SpillFile file_;
  Spiller spiller_{store_, file_, now_};
  Restorer restorer_{store_, file_};
  Admission admission_;
  std::deque<Claim> claims_;
  std::uint64_t numbers_ = 0;
};

}  // namespace plasmid
