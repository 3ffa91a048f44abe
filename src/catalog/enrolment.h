// A node's side of the catalog's record of members. It joins, gives the view what the catalog has
// recorded, and tells the catalog of members that have left or have long been down.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "catalog/client.h"
#include "cluster/detector/roster.h"
#include "wire/member_messages.h"

namespace plasmid::catalog {

class Enrolment final : private Follower {
 public:
  // Why the catalog has not given this node its name.
  enum class Obstacle : std::uint8_t {
    kNone,
    kProbing,         // An earlier life has it, and may have ended.
    kLeadsElsewhere,  // That life is silent, but something accepts the dials of the name.
    kTaken,           // It answers.
  };

  // REQUIRES: it is the client's first follower.
  Enrolment(const Context& context, Client& client, Roster& roster);

  void flush();
  Time deadline() const { return check_at_; }

  Obstacle obstacle() const { return obstacle_; }
  // A member's own name, or else the address in digits.
  std::string name_of(const Address& address) const;
  // The oldest that the catalog, or any member that it records, has for its newest.
  std::uint16_t oldest_protocol() const;
  // A member's newest. Zero if the catalog has not told of it.
  std::uint16_t protocol_of(const Address& address) const {
    const auto member = members_.find(address);
    return member == members_.end() ? 0 : member->second.protocol;
  }
  // Of the catalog's record, as far as this node has it.
  std::uint32_t version() const { return version_; }

  // The retired lives' addresses that were retired for refusing a setting, and not for silence.
  const std::set<Address>& retired_refusers() const { return retired_refusers_; }
  std::function<bool(const Address& member)> is_refused_by;

  // Tells the catalog and the neighbours. REQUIRES: as for Membership::leave().
  void leave(bool has_drained);

 private:
  struct Member : wire::Life {
    std::string name;
    Pending report{};
  };

  void on_catalog_connected() override { join(); }
  void on_catalog_notice(const wire::Message& notice) override;
  void join();
  void on_verdict(const Reply& reply);
  void learn(const wire::In<wire::Life>& life);
  void report_absences();

  const Context& context_;
  Client& client_;
  Roster& roster_;
  membership::Membership& membership_ = roster_.membership();
  std::map<Address, Member> members_;
  std::set<Address> retired_refusers_;
  std::uint32_t version_ = 0;
  std::uint64_t joined_as_ = 0;  // The view's incarnation in the last Join.
  bool must_join_ = false;
  bool has_left_ = false;
  Obstacle obstacle_ = Obstacle::kNone;
  Duration retire_after_{};
  std::uint64_t roster_version_ = 0;
  Time check_at_ = kNever;
  Pending request_;  // Its Join or its Leave.
};

}  // namespace plasmid::catalog
