// One object that a worker wants, from the request until the object is readable under a fresh
// lease, or has failed. The Read then *settles*, and tells its Reader.
//
// A Read has one base for each thing that it can wait for, and its state is which of them are
// waiting:
//
//     It waits for       as a            and meanwhile watches the owner
//     room, by itself    Claim           by looking out
//     another node       FetchWaiter     through the fetch
//     the spill file     RestoreWaiter   as an OwnerWatch
//     a fresh lease      OwnerWatch
//
// While it or its call waits for room, a Read *looks out*: it joins a fetch as a scout would, or
// watches the owner if the copy is here. So it fails as early as it would with room.
#pragma once

#include "transfer/transfer.h"

namespace plasmid {

class Read;

// The call that a Read is part of: a Gather or a StreamRequest.
class Reader {
 public:
  virtual Transfer& transfer() = 0;
  virtual Lane lane_for_small() const { return Lane::kSmallReads; }
  // It must not destroy any Read.
  virtual void on_settled(Read& read) = 0;

 protected:
  ~Reader() = default;
};

class Read final : private FetchWaiter, private OwnerWatch, private RestoreWaiter, private Claim {
 public:
  Ref ref;
  Pin copy;  // Empty once it has failed.
  Failure failure;
  Ticks since = 0;  // When its call began.

  // REQUIRES of both: `copy` is what the store has of this object, if anything.
  bool needs_room() const {
    return !failure && (!copy || (!copy->storage().has_room() && copy->matches(ref)));
  }
  bool take_room(Store& store);

  // While its call waits for room: it fails now if it would fail then. May be repeated.
  void look_out(Reader& reader);
  // REQUIRES: it needs no room.
  void begin(Reader& reader);
  // Instead of beginning.
  void fail(Reader& reader, const Failure& why) {
    reader_ = &reader;
    settle(why);
  }
  using FetchWaiter::ask_ahead;
  WaitReason wait_reason(const Transfer& transfer) const;

 private:
  Taken try_take() override;
  bool give_up() override;
  void on_fetched(const Failure& result) override;
  void on_restored(Restored result) override;
  void on_renewed() override { on_fetched({}); }
  void on_owner_lost(const Failure& result) override { settle(result); }
  void stop_looking_out();
  void begin_again();
  void settle(const Failure& result);

  Reader* reader_ = nullptr;
  bool is_looking_out_ = false;
  bool disk_failed_ = false;  // So only another node can help.
};

}  // namespace plasmid
