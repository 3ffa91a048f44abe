// A worker's get of some ranges of an object that is not in this node's memory, or that its call
// has chosen not to pin: see RangeClaim.
//
// The ranges get a room of their own, which lasts as long as the worker's view. The read follows
// the object's fetch without taking its bytes, so the Fetcher chooses the holder, finds another and
// gives the verdicts, as for any get. The read asks the owner only if no holder had a fresh lease.
#pragma once

#include "requests/worker.h"
#include "transfer/pull/range_download.h"

namespace plasmid {

class RangeRead final : public OwnerRequest,
                        public AllocationRequest,
                        public Deferred,
                        public Ticking,
                        private Fetcher::Waiter,
                        private Leases::Waiter {
 public:
  static bool is_valid(const wire::In<wire::GetRange>& get);
  // If not, the request is a Gather of the whole object, which moves nothing.
  static bool suits(Worker& worker, const wire::In<wire::GetRange>& get);
  // A room is a copy with a name that nothing else has. It leaves the table as soon as it has been
  // admitted, so only its pins keep it.
  static Ref name_room(WorkerTools& tools, std::uint64_t size);

  // REQUIRES: is_valid() and suits()
  RangeRead(Worker& worker, wire::Tag tag, const wire::In<wire::GetRange>& get);

  void start() override;
  Pending pending() const override;
  Allocated try_allocate() override;
  bool give_up() override;
  bool is_read() const override { return true; }
  void flush() override;
  void tick() override;

  void ask() override;
  using OwnerRequest::on_answer;
  void on_answer(const wire::In<wire::Located>& located) override;
  void on_party_failed(const Failure& failure) override { fail(failure); }

 private:
  void on_turned_to(PeerId holder) override { download_->take_from(holder); }
  void on_fetched(const Failure& failure) override;
  void on_renewed() override;
  void on_answered() override;

  bool has_lost_its_copy() const;
  RangeDownload::FromHere take_from_here();
  void show_if_live();
  void show();
  void fail(const Failure& failure);
  void fail_as_freed() { fail({ErrorCode::kObjectFreed, Cause::kNone, ref_.owner_node}); }
  void leave_to_a_get() { reply<wire::Got>({}); }

  const Ref ref_;
  std::optional<RangeDownload> download_;  // Until the answer.
  Views::Booking for_view_{worker_.views()};
  Pin claimed_;  // Its room, if its call has claimed that.
  Pin source_;   // While it copies from memory.
  bool is_here_ = false;
  bool asks_owner_ = false;
};

}  // namespace plasmid
