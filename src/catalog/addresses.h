// Where a node looks for its catalog: at the addresses that it was given, and at those that a
// member or a standby has passed on. It tries them in passes.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/timeouts.h"
#include "plasmid/address.h"

namespace plasmid::catalog {

class Addresses {
 public:
  void set_given(std::span<const Address> addresses) {
    given_.assign(addresses.begin(), addresses.end());
    pass_.clear();
  }

  // What `member` has named is tried next, unless it has named the same before.
  void learn(const Address& member, std::span<const Address> addresses) {
    members_.insert(member);
    if (std::ranges::equal(addresses, learned_)) return;
    learned_.assign(addresses.begin(), addresses.end());
    pass_ = catalogs();
  }

  // By a standby. A further address slows every pass, so it is taken up only in place of an earlier
  // one, if no other catalog is known, or if the others have long failed.
  void on_leader_named(std::span<const Address> addresses, bool is_overdue) {
    if (!leader_.empty() || catalogs().size() <= 1 || is_overdue)
      leader_.assign(addresses.begin(), addresses.end());
  }

  // Each pass then begins with it.
  void on_welcomed(const Address& catalog) {
    members_.erase(catalog);
    last_ = catalog;
    pass_.clear();
  }

  // Those that are not known to be members.
  std::vector<Address> catalogs() const { return all(false); }

  bool is_pass_over() const { return pass_.empty(); }
  // Members are asked again only now and then: all nodes may have been given the same one.
  std::optional<Address> take_next() {
    if (pass_.empty()) pass_ = all(++passes_ % kTicksPerTimeout == 0 || catalogs().empty());
    if (pass_.empty()) return std::nullopt;
    const Address next = pass_.front();
    pass_.erase(pass_.begin());
    return next;
  }
  // The present pass goes on without it.
  void skip(const Address& address) {
    if (pass_.empty()) pass_ = catalogs();
    std::erase(pass_, address);
  }

 private:
  std::vector<Address> all(bool with_members) const {
    std::vector<Address> list;
    std::set<Address> seen = with_members ? std::set<Address>() : members_;
    for (const auto* addresses : {&learned_, &given_, &leader_}) {
      for (const Address& address : *addresses) {
        if (seen.insert(address).second)
          list.insert(address == last_ ? list.begin() : list.end(), address);
      }
    }
    return list;
  }

  std::vector<Address> given_;
  std::vector<Address> learned_;
  std::vector<Address> leader_;
  std::set<Address> members_;
  Address last_;
  std::vector<Address> pass_;  // What is left of it.
  std::uint64_t passes_ = 0;
};

}  // namespace plasmid::catalog
