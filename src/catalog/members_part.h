// The catalog's record of members: a row for each life of a node, and who has each name.
//
// Silence never ends a life. It only retires it or takes its name, and only after the catalog's own
// probe. journal/members-in-the-catalog.md has the reasons.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/containers.h"
#include "base/timeouts.h"
#include "catalog/part.h"
#include "wire/member_messages.h"

namespace plasmid::catalog {

class MembersPart final : public Part {
 public:
  // Of the lives that are no members, the latest so many are remembered.
  static constexpr std::size_t kMostFormer = 16'384;

  struct Life : wire::Life {
    std::string name;
    Duration timeout{};
  };

  explicit MembersPart(Host& host) : host_(host) {}

  // Null if it never joined, or is forgotten.
  const Life* find(std::uint64_t incarnation) const;
  // The last to have been given the address.
  const Life* at(const Address& address) const;
  const std::map<std::uint64_t, Life>& lives() const { return lives_; }
  // Rises with each change of a life.
  std::uint32_t version() const { return changes_.empty() ? 0 : changes_.rbegin()->first; }
  // `listener` is told of each change, in the same batch.
  void on_change(std::function<void(const Life&)> listener) {
    listeners_.push_back(std::move(listener));
  }

  // A name that is taken must not lead to anything but its newcomer. A host that can dial calls
  // the first two in each round, and reports on each dial.
  void allow_dials() { can_dial_ = true; }
  std::vector<Address> take_dials() { return std::exchange(to_dial_, {}); }
  void on_dialed(const Address& address, bool leads_elsewhere);

  bool load(Table table, FieldReader& key, FieldReader& value) override;
  bool on_request(const Call& call, const wire::Message& request) override;
  void on_cancel(const Call& call) override;
  void on_closed(const Call& last) override;
  void flush() override;
  Time deadline() const override;

 private:
  // A request that waits to see whether some lives answer.
  struct Inquiry {
    Call call;
    Buffer request;
    std::set<std::uint64_t> silent;
    Duration tick;
    Time next_tick;
    Ticks ticks_left;
    bool has_answer = false;
    bool awaits_dial = false;
    bool leads_elsewhere = false;
  };

  // `over` is the request's inquiry, if it has had one.
  bool handle(const Call& call, const wire::Message& request, const Inquiry* over);
  bool on_join(const Call& call, const wire::In<wire::Join>& join, const Inquiry* over);
  void on_leave(const Call& call, const wire::Leave& leave);
  bool on_retire(const Call& call, const wire::Retire& retire, const Inquiry* over);
  bool on_remove(const Call& call, const wire::RemoveLives& remove, const Inquiry* over);
  Life* find_to_change(std::uint64_t incarnation);
  void readmit(Life& life, const wire::Join& join);
  void follow(const Call& call, std::uint32_t version);
  void tell_followers();
  std::set<std::uint64_t> holders_of(const Address& address, const std::string& name) const;
  void inquire(const Call& call, std::set<std::uint64_t> lives, Duration length);
  void set_fate(Life& life, wire::LifeFate fate);
  void index(const Life& life, bool is_added);
  Buffer changes_since(std::uint32_t version) const;

  Host& host_;
  std::map<std::uint64_t, Life> lives_;
  std::map<std::uint32_t, std::uint64_t> changes_;  // Each life, by its last change.
  std::map<std::uint32_t, std::uint64_t> former_;   // The same, for those that are no members.
  std::set<std::tuple<Address, std::uint32_t, std::uint64_t>> by_address_;  // And by term.
  std::map<std::string, std::uint64_t> by_name_;                            // Members and retired.
  std::vector<std::function<void(const Life&)>> listeners_;
  std::map<SessionId, std::uint32_t> followers_;  // With the version that each has been sent.
  bool has_news_ = false;
  std::list<Inquiry> inquiries_;
  std::vector<Address> to_dial_;
  bool can_dial_ = false;
};

}  // namespace plasmid::catalog
