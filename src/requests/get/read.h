// One object of a worker's get or stream. A Read lasts
// until the object is readable under a fresh lease, or has failed. The Read then *settles*,
// and tells its Reader.
//
// A Read has one base for each thing that it can wait for: room, another node, the spill file and a
// fresh lease. Whichever it waits for, it also waits for its owner, and fails if that owner does.
//
// While a Read or its call waits for room, the Read *monitors* the object: it joins the fetch
// without taking any bytes. So a lost object fails as early as it would with room.
#pragma once

#include "requests/get/read_target.h"
#include "requests/worker.h"
#include "transfer/transfer.h"

namespace plasmid {

class Read;

// The call that a Read is part of: a Gather or a StreamRequest.
class Reader {
 public:
  virtual WorkerTools& tools() = 0;
  virtual Lane lane_for_small() const { return Lane::kSmallReads; }
  // This call must not destroy any Read.
  virtual void on_settled(Read& read) = 0;

 protected:
  ~Reader() = default;
};

class Read final : public ReadTarget,
                   private Fetcher::Waiter,
                   private Leases::Waiter,
                   private Detector::Wait,
                   private RestoreWaiter,
                   private AllocationRequest {
 public:
  Time since;             // When the worker's call began.
  std::size_t index = 0;  // Among that call's objects.

  // Whether the target needs no Read, since its copy is here and under a fresh lease.
  static bool shows_at_once(WorkerTools& tools, const ReadTarget& target);

  // For a Read that is admitted by itself. Takes nothing if it fails.
  Allocated take_room_alone(Store& store);

  // Starts to monitor the object, while the call waits for room. May be repeated.
  void monitor(Reader& reader);
  // Starts the fetch or the restore that the copy needs, if any.
  // REQUIRES: !needs_room()
  void begin(Reader& reader);
  // Settles a Read that has not begun.
  void fail(Reader& reader, const Failure& why) {
    reader_ = &reader;
    settle(why);
  }
  WaitReason wait_reason() const;

 private:
  Allocated try_allocate() override;
  bool give_up() override;
  bool is_read() const override { return true; }
  void on_fetched(const Failure& result) override;
  void on_restored(Restored result) override;
  void on_renewed() override { show(); }
  void on_party_failed(const Failure& result) override { settle(result); }
  bool wait_for_owner(PeerId node);
  bool wait_for_owner();
  bool turn_to_disk(const Failure& verdict);
  void show();
  void stop_monitoring();
  void begin_again();
  void settle(const Failure& result);

  Reader* reader_ = nullptr;
  Time whole_at_;  // When the copy became whole. The lease must cover that moment, not the reply.
  bool is_monitoring_ = false;
  bool disk_failed_ = false;   // The spilled copy is unreadable, so the object is fetched again.
  bool fetch_failed_ = false;  // It has had its verdict, and only the disk is left to try.
};

}  // namespace plasmid
