// Room that a worker is writing new objects into. It is answered once with the offsets, and then
// stays until the worker seals it, cancels it or dies.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/worker.h"

namespace plasmid {

class Drafts final : public Request, public Claim, public ListHook<Drafts> {
 public:
  static bool is_page_size(std::uint64_t size) { return size % kGranule == 0 && size <= kMiB; }

  Drafts(Worker& worker, wire::Tag tag, const wire::In<wire::Allocate>& allocate);

  void start() override;
  Pending pending() const override;
  Taken try_take() override;
  bool give_up() override;

  bool waits_for_room() const { return ListHook<Claim>::is_linked(); }
  void refuse(const Failure& failure);
  // When the call that they are for began.
  Ticks since() const;

  // Whole copies that are not visible yet. Nothing if the refs are not those of these drafts.
  std::optional<std::vector<Pin>> seal(std::span<const Ref> refs);

  bool has_file_at(std::uint64_t offset) const;

 private:
  std::uint64_t footprint(std::uint64_t size) const;
  bool make_files(std::span<const Space> spaces);
  std::uint64_t wanted() const;

  std::vector<std::uint64_t> sizes_;
  std::uint64_t alignment_;
  wire::Tag scatter_;
  bool staged_;
  bool are_files_;
  std::uint64_t needed_ = 0;
  std::vector<Space> spaces_;
};

}  // namespace plasmid
