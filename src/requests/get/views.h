// The copies that one worker is reading in place. A worker names a view by its offset in the store.
// A copy stays pinned until the worker has released that offset as many times as it was given it.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <vector>

#include "requests/pace.h"
#include "store/admission.h"

namespace plasmid {

class Worker;

class Views {
 public:
  // Places in the table, for views that one call is yet to add. A full table doubles at a stroke,
  // which a reply could not wait for, so it is grown as places are booked.
  class Booking {
   public:
    explicit Booking(Views& views) : views_(views) {}
    Booking(Booking&& other) noexcept
        : views_(other.views_), places_(std::exchange(other.places_, 0)) {}
    Booking& operator=(Booking&&) = delete;
    ~Booking() { reduce_to(0); }

    // False, with nothing changed, if the table would have to grow and there is no heap for that.
    bool raise_to(std::size_t places, HeapBudget& heap);
    void reduce_to(std::size_t places) {
      views_.booked_ -= std::exchange(places_, places) - places;
    }

   private:
    Views& views_;
    std::size_t places_ = 0;
  };

  Views(Worker& worker, Pace& pace, Admission& admission)
      : worker_(worker), pace_(pace), admission_(admission) {}
  Views(const Views&) = delete;
  Views& operator=(const Views&) = delete;
  ~Views();

  // Returns the offset for the worker.
  std::uint64_t add(Pin copy);
  // False if the worker has no view at one of these.
  bool release(std::span<const std::uint64_t> offsets);
  // For a worker that has ended: ends each view with bytes that `is_read` does not cover. False if
  // it has stopped short, to keep the round brief.
  bool release_all_but(const std::function<bool(Extent)>& is_read);

  // Null if the worker has no view there.
  const Pin* find(std::uint64_t offset);
  std::uint64_t bytes() const { return bytes_; }
  const Map<OwnerId, std::uint64_t>& by_owner() const { return by_owner_; }
  template <class Visit>
  void for_each_extent(Visit visit) const {
    for (const Table& table : tables_) {
      for (const auto& [offset, viewed] : table) visit(Extent{offset, viewed.length()});
    }
  }

 private:
  struct Viewed {
    std::uint64_t length() const {
      return granules > 0 ? granules * kGranule : copy->storage().extent.length;
    }

    Pin copy;
    std::uint64_t views : 36 = 0;
    std::uint64_t began_at : 16 = 0;  // Admission::closings() at the first view, or the last end.
    // The length if it fits here, which spares a walk over millions of views as many cache misses.
    std::uint64_t granules : 12 = 0;
  };
  using Table = Map<std::uint64_t, Viewed>;  // By offset.

  bool make_room_for(std::size_t more, HeapBudget& heap);
  Table& table_for(std::uint64_t offset);
  void uncount(OwnerId owner);
  void uncount(std::uint64_t offset, const Viewed& viewed);

  Worker& worker_;
  Pace& pace_;
  Admission& admission_;
  // New views go in the last. A large table is never rehashed, which would take too long: it is
  // left to empty, and a new one has room for more views than all before it.
  std::vector<Table> tables_{1};
  Map<OwnerId, std::uint64_t> by_owner_;  // How many copies.
  // An adopted object has the offset of its original. These owners count beside that of the pin.
  std::set<std::pair<std::uint64_t, OwnerId>> sharers_;
  std::uint64_t bytes_ = 0;
  std::size_t booked_ = 0;
};

}  // namespace plasmid
