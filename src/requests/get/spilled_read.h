// Gives a worker one block of a spilled object that the store has no room to read back, because the
// disk can take none of the primaries in the way. The block passes through the SpillBuffers.
#pragma once

#include "requests/worker.h"

namespace plasmid {

class SpilledRead final : public Request,
                          private Deferred,
                          private Leases::Waiter,
                          private Detector::Wait {
 public:
  SpilledRead(Worker& worker, wire::Tag tag, const wire::ReadSpilled& read);

  void start() override { flush(); }
  Pending pending() const override { return {"get", {WaitReason::Kind::kDisk}, 1}; }

 private:
  void flush() override;
  void flush_soon() { enlist(worker_.tools().deferred, static_cast<Deferred&>(*this)); }
  void on_renewed() override { flush_soon(); }
  void on_party_failed(const Failure& failure) override { reject(describe(failure, ref_.id)); }
  void on_answered() override;
  bool is_stranded(const Copy* copy) const;

  Ref ref_;
  Time since_;  // When the worker's call began.
  std::vector<wire::Grant> wanted_;
  SpillBuffers::Reader reader_;
};

}  // namespace plasmid
