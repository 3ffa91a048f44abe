// The room that a worker is writing new objects into. This request is answered with the offsets
// once there is room for all the objects. It then holds that room until the worker seals the
// objects, cancels the request or dies.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "requests/worker.h"

namespace plasmid {

class Scatter;

class Drafts final : public Request,
                     public AllocationRequest,
                     public Renewal,
                     public ListHook<Drafts> {
 public:
  static bool is_page_size(std::uint64_t size) { return size % kGranule == 0 && size <= kMiB; }

  Drafts(Worker& worker, wire::Tag tag, const wire::In<wire::Allocate>& allocate);
  ~Drafts() override;

  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  bool give_up() override;

  // A scatter's batch first waits for the call's booking, and may then be counted against it.
  void ask_for_extents(bool is_booked);
  bool waits_for_booking() const { return waits_for_booking_; }
  bool waits_for_extents() const { return ListHook<AllocationRequest>::is_linked(); }
  bool waits_for_room() const { return waits_for_booking() || waits_for_extents(); }
  std::uint64_t staged_bytes() const { return std::min(needed_, staged_bytes_); }
  std::uint64_t staying_bytes() const { return needed_ - staged_bytes(); }
  void refuse(const Failure& failure);
  // When the worker's call began. In a scatter, that is earlier than this request.
  Time since() const;
  wire::Tag scatter() const { return scatter_; }

  // False unless `pages` are as wire::Renew says, and no others wait.
  bool renew(Extent pages);
  Extent pages() const override { return renewing_; }
  void on_renewed(bool has_pages) override;

  // Turns the drafts into copies that are whole, but not visible yet. Gives nothing if the refs do
  // not describe these drafts.
  std::optional<std::vector<Pin>> seal(std::span<const Ref> refs);

 private:
  void on_answered() override { waits_for_booking_ = false; }
  std::uint64_t wanted(const Scatter* scatter) const;
  void set_alignment(std::uint64_t alignment);
  std::vector<Reservation> take_rooms();
  void give_second_room();

  std::vector<std::uint64_t> sizes_;
  std::uint64_t page_size_;  // As in wire::Allocate, but at least a granule.
  std::uint64_t alignment_ = 0;
  wire::Tag scatter_;
  std::uint64_t staged_bytes_;
  bool staged_;
  bool some_stay_;  // As primaries of this node.
  bool is_in_job_;  // They count toward that job's quota, and not the worker's.
  bool waits_for_booking_ = true;
  std::uint64_t needed_ = 0;
  Bookings::Charge charge_;
  std::vector<Reservation> spaces_;
  std::optional<Reservation> second_room_;  // See wire::Renew.
  std::optional<ExpectedPrimary> largest_;
  Extent renewing_{};
  std::optional<wire::BacklogShare> for_seal_;
};

}  // namespace plasmid
