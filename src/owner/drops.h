// Tells holders to drop freed objects, and repeats that until each has answered. A holder that
// stays silent is after a while only probed. The drops that it has missed are kept, and are sent
// when it is next heard.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/containers.h"
#include "base/time.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Drops {
 public:
  using Numbers = std::vector<std::uint64_t>;

  Drops(OwnerId self, Duration timeout, Buffer& outbox);

  // `answer` is sent once these holders have obeyed, so that a free is usually complete when it
  // returns. A silent holder delays it only briefly: its lease will run out.
  void send(const Map<Address, Numbers>& by_holder, std::optional<wire::Freed> answer, Time now);
  void on_dropped(const wire::Dropped& message);
  void on_heard(const Address& holder, Time now);
  // A probe of that holder has failed.
  void on_silent(const Address& holder, Time now);

  // Adds what `holder` has not acknowledged to `numbers`. False if that is too much for one
  // message, in which case it is sent again instead.
  bool collect_unacknowledged(const Address& holder, Numbers& numbers);

  void on_time(Time now);
  Time deadline() const;

 private:
  struct Batch {
    std::uint64_t free;
    Numbers numbers;
  };
  struct Holder {
    std::map<std::uint64_t, Batch> batches;
    Time resend_at = kNever;
    int resends = 0;  // Since it was last heard. The later ones are probes.
  };
  struct Waiting {
    wire::Freed answer;
    std::size_t batches;
    Time until;
  };

  void resend_at(const Address& address, Holder& holder, Time time);
  void post(const Address& holder, std::uint64_t id, const Batch& batch);
  void resend(const Address& address, const Holder& holder);

  OwnerId self_;
  Duration resend_after_;
  Duration answer_within_;
  Buffer& outbox_;
  std::uint64_t next_id_ = 1;
  Map<Address, Holder> holders_;
  std::set<std::pair<Time, Address>> resends_;
  std::map<std::uint64_t, Waiting> frees_;  // Oldest first.
};

}  // namespace plasmid
