// `plasmid remove`. It cannot be undone, so unless it is forced, nothing may answer at the address,
// and the view must have that very life down.
#pragma once

#include <functional>
#include <list>
#include <string_view>

#include "core/core.h"
#include "node/status/service.h"

namespace plasmid {

class Removals {
 public:
  using Reply = std::function<void(Result<>)>;

  // Neither is used before the first event.
  Removals(Core& core, status::Service& status) : core_(core), status_(status) {}

  void begin(const Address& node, bool is_forced, Reply reply);
  void flush(Time now);
  Time deadline() const { return waiting_.empty() ? kNever : waiting_.front().until; }

 private:
  struct Removal {
    Address node;
    std::uint64_t life;
    Reply reply;
    Time until{};
  };

  void on_probed(Removal removal, bool answers);
  bool decide(const Removal& removal, Time now);
  bool may_be_cut_off_from(const membership::Member& member) const;
  void carry_out(const Removal& removal);
  void refuse(const Removal& removal, std::string_view why) const;

  Core& core_;
  status::Service& status_;
  std::list<Removal> waiting_;  // For the view, which lags behind a death by most of --timeout.
};

}  // namespace plasmid
