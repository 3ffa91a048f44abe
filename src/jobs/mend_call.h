// Saves objects again under their old ids, from the bytes of a put that has lost to their keys.
//
// It asks no steward, which may be dead, and trusts no old copy. It gives the bytes their old id on
// this node, and has as many nodes take them as primaries as that put had. A node that has the
// object already hashes it again. The steward hears of them as of any copy, and demotes a surplus.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "jobs/cluster.h"
#include "wire/key_messages.h"

namespace plasmid::jobs {

class MendCall final : public Request, private Deferred {
 public:
  // REQUIRES: is_valid()
  MendCall(Worker& worker, wire::Tag tag, const wire::In<wire::Mend>& mend);
  ~MendCall() override;

  static bool is_valid(Worker& worker, const wire::In<wire::Mend>& mend);
  void start() override;
  Pending pending() const override;

 private:
  struct Item {
    bool is_over() const { return (lacking == 0 && !further) || outcome; }

    Ref ref;
    Pin source;
    Pin copy{};
    std::vector<Address> takers{};  // Those that have neither confirmed nor refused, best first.
    std::size_t lacking = 0;
    std::size_t spare = 0;           // So many may still lack in the end, as they did for the put.
    std::vector<Address> holders{};  // Those that have confirmed.
    std::vector<Address> refusers{};
    // Once none is lacking: the next node to ask in a rack that the holders leave out.
    std::optional<Address> further{};
    std::size_t copies = 0;
    int failures = 0;  // Of any node, for another reason than room.
    int retries = 0;
    Failure outcome{};
  };

  void flush() override;
  void choose_takers(Item& item, const Ref& twin);
  std::vector<wire::Rack> racks_of(std::span<const Address> nodes) const;
  bool answers(const Address& partner) const;
  void seek_further_rack(Item& item) const;
  bool has_copy_here(Item& item);
  void place();
  void on_placed(Item& item, const Address& taker, const Failure& failure);
  bool must_wait_for_stewards();

  Cluster& cluster_;
  JobId job_;
  std::vector<Item> items_;
  std::shared_ptr<PushOrder> order_;
  std::vector<std::size_t> ordered_;  // For each of its items, the index in `items_`.
  // In other racks. Once one node has cost a timeout, only those that answer their pings are asked.
  std::map<Address, Lateness::Watch> partners_;
  Time waits_until_ = kNever;
};

}  // namespace plasmid::jobs
