// Gives the bytes of a view a second id, and saves them under it.
//
// The new copy needs no room, but it may have to wait for heap. If its bytes are spilled too, it
// also waits for the disk: the worker has hashed those in memory, but those on disk are the ones
// that last.
#pragma once

#include <memory>

#include "replication/recheck.h"
#include "requests/worker.h"

namespace plasmid {

class Adoption final : public Request, public AllocationRequest, public Deferred {
 public:
  Adoption(Worker& worker, wire::Tag tag, const wire::Adopt& adopt, Pin source)
      : Request(worker, tag),
        ref_(adopt.ref),
        has_room_(adopt.has_room != 0),
        source_(std::move(source)) {}

  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  bool give_up() override;
  void flush() override;

 private:
  void flush_soon();
  bool has_checked_disk();
  void fail(const Failure& failure);

  Ref ref_;
  bool has_room_;
  Pin source_;
  Pin copy_;  // Hidden until it is saved, so that it goes with this pin.
  std::unique_ptr<Recheck> recheck_;
};

}  // namespace plasmid
