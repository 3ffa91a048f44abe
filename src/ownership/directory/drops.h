// Tells holders to drop freed objects, and repeats that until each has answered. A holder that
// stays silent is after a while only probed. The drops that it has missed are kept, and are sent
// when it is next heard.
//
// Hundreds of nodes may hold each object, so a free must not take more memory than the records that
// it ends. Holders therefore share one list of its numbers, and each is sent a window at a time.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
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

  // Indexes into the numbers of one free.
  using Places = std::vector<std::uint16_t>;

  Drops(const wire::Route& self, Duration timeout, Buffer& outbox);

  // `answer` is sent once these holders have obeyed, so that a free is usually complete when it
  // returns. A silent holder delays it only briefly, and is named in it.
  // REQUIRES: there are at most wire::kMostItems numbers.
  void send(std::span<const std::uint64_t> numbers, const Map<Address, Places>& by_holder,
            std::optional<wire::Freed> answer, Time now);
  // For a holder that may miss frees. Its lease is not renewed until it has obeyed.
  void ask_to_report_all(const Address& address, Time now);
  void on_dropped(const wire::Dropped& message);
  void on_heard(const Address& holder, Time now);
  // A probe of that holder has failed.
  void on_silent(const Address& holder, Time now);

  // Adds what `holder` has not acknowledged to `numbers`. False if that is too much for one
  // message, in which case it is sent again instead.
  bool collect_unacknowledged(const Address& holder, Numbers& numbers);

  // No holder owes an answer.
  bool idle() const { return holders_.empty(); }

  void on_time(Time now);
  Time deadline() const;

 private:
  struct Batch {
    std::uint64_t free = 0;  // The one that waits for it, if any.
    std::shared_ptr<const Numbers> numbers{};
    Places places{};

    void add_to(Numbers& list) const;
  };
  struct Holder {
    std::map<std::uint64_t, Batch> batches;
    std::uint64_t last_posted = 0;  // The batches after this one wait for the window.
    std::size_t posted = 0;         // Objects, in the others.
    Time quiet_since{};
    Time resend_at = kNever;
    int resends = 0;  // Since it was last heard. The later ones are probes.
  };
  struct Waiting {
    wire::Freed answer;
    std::size_t batches;
    Time until;
    bool awaits_all;
  };

  void answer_with_silent(std::uint64_t free, const wire::Freed& answer);
  Holder& holder_at(const Address& address, Time now);
  void resend_at(const Address& address, Holder& holder, Time time);
  std::size_t window(const Address& address, std::size_t holders) const;
  void fill_window(const Address& address, Holder& holder);
  void post(const Address& holder, std::uint64_t id, const Batch& batch);
  void resend(const Address& address, const Holder& holder);

  wire::Route self_;
  Duration resend_after_;
  Duration answer_within_;
  Buffer& outbox_;
  std::uint64_t next_id_ = 1;
  Map<Address, Holder> holders_;
  // Those that share the window. It is not counted down as they finish, or the shares that were
  // given out one after another would add up to more than the window.
  std::size_t most_holders_ = 1;
  std::set<std::pair<Time, Address>> resends_;
  std::map<std::uint64_t, Waiting> frees_;  // Oldest first.
};

}  // namespace plasmid
