// Adds the time for which a request about a job's objects waits to that job's usage.
//
// The meters set no timer. At the end of each round of the loop, the new ones and a few of the
// others ask their requests what they wait for. Time counts for the reason that was last seen.
#pragma once

#include "ownership/holder/shares.h"
#include "transfer/wait_reason.h"

namespace plasmid {

class Request;
class WaitMeter;

struct WaitMeters {
  void end_round();

  const Context& context;
  Shares& shares;
  List<WaitMeter> unseen{};
  List<WaitMeter> seen{};  // The first has gone longest without a look.
};

class WaitMeter : public ListHook<WaitMeter> {
 public:
  // Null unless the message that made the request names a job, or begins with an object of one.
  static std::unique_ptr<WaitMeter> start(WaitMeters& all, const Request& request,
                                          const wire::Message& message);

  WaitMeter(WaitMeters& all, const Request& request) : all_(all), request_(request) {}
  WaitMeter(const WaitMeter&) = delete;
  WaitMeter& operator=(const WaitMeter&) = delete;
  ~WaitMeter() { charge(); }

  void look();

 private:
  void charge();

  WaitMeters& all_;
  const Request& request_;
  OwnerId share_{};
  JobId job_{};  // A reader's node may learn it only with the first bytes.
  bool awaits_copies_ = false;
  WaitReason::Kind reason_ = WaitReason::Kind::kNone;
  Time since_ = all_.context.now;
  wire::Usage uncharged_;
};

}  // namespace plasmid
