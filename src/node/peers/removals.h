// `plasmid remove`. It cannot be undone, so unless it is forced, nothing may answer at the address,
// the view must have that very life down, and the catalog's own probe must go unanswered.
#pragma once

#include <functional>
#include <list>
#include <string_view>

#include "catalog/client.h"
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
  Time deadline() const;

 private:
  struct Removal {
    wire::RemoveLives request;
    Reply reply;
    Time until = kNever;  // Set while it waits for the view, which lags behind a death.
    catalog::Pending pending{};
    bool is_over = false;
  };

  void ask_catalog(Removal& removal);

  Core& core_;
  status::Service& status_;
  std::list<Removal> removals_;
};

}  // namespace plasmid
