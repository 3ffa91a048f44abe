// The room that a worker is writing new objects into. This request is answered with the offsets
// once there is room for all the objects. It then holds that room until the worker seals the
// objects, cancels the request or dies.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/worker.h"

namespace plasmid {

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

  bool waits_for_room() const { return ListHook<AllocationRequest>::is_linked(); }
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
  std::uint64_t needed_ = 0;
  std::vector<Reservation> spaces_;
  std::optional<Reservation> second_room_;  // See wire::Renew.
  std::optional<ExpectedPrimary> largest_;
  Extent renewing_{};
  std::optional<wire::BacklogShare> for_seal_;
};

}  // namespace plasmid
