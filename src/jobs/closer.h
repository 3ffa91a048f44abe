// What happens to the shares of a node that goes. The first member in the view asks the catalog
// what was left behind, has the heirs take it up, and closes the open shares after one roll call
// for all. Any node may do the same at any time, and a list does if it finds that nobody has.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/client.h"
#include "jobs/cluster.h"
#include "wire/share_messages.h"

namespace plasmid::jobs {

class Closer final : private catalog::Follower {
 public:
  explicit Closer(Cluster& cluster) : cluster_(cluster) { cluster.catalog.follow(*this); }

  void on_new_view();
  void look() { due_ = std::min(due_, cluster_.context.now); }
  void on_witnessed(PeerId from, const wire::In<wire::Witnessed>& witnessed);
  void on_time();
  Time deadline() const { return pending_ ? kNever : due_; }

 private:
  struct Member {
    Time asked_at;
    std::uint64_t received = 0;
  };

  void on_catalog_connected() override;
  bool is_first() const;
  void on_abandoned(const catalog::Reply& reply);
  void tell_heirs(std::span<const wire::UnkeptShare> shares);
  void ask(PeerId node);
  void close();
  void look_later(bool has_found);

  Cluster& cluster_;
  Time due_ = kNever;
  int looks_ = 0;  // Since the view last changed.
  catalog::Pending pending_;
  // Of the roll call.
  std::vector<wire::Writer> writers_;
  wire::Tag tag_ = 0;
  Time began_at_{};
  std::map<PeerId, Member> awaited_;
  std::set<std::uint64_t> answered_;
  std::map<OwnerId, NumberSet> found_;
};

// A member's side: the puts that it has confirmed, until their founder has published them. The
// copies themselves would not do, since a drain can move one past a roll call.
class WitnessLog {
 public:
  explicit WitnessLog(Cluster& cluster) : cluster_(cluster) {}

  void on_term(const wire::WriteTerm& term);
  const wire::WriteTerm* term_of(OwnerId share) const;
  // Returns the latest of the founder's terms for which a closer has been answered.
  std::uint64_t add(const wire::In<wire::Commit>& commit);
  // False, and logs nothing, unless the founder is known to be beyond that term.
  bool add(const ObjectId& object);
  // They are freed. If their put has failed, the catalog may never hear so.
  void remove(OwnerId share, std::span<const std::uint64_t> numbers);
  // A node that drains answers in advance, since a writer may have died unnoticed.
  void follow_drain();
  bool is_handed_on() const { return !leaving_; }
  // Gives all that it has logged, and witnesses no put from then on.
  std::vector<wire::ShareRun> seal();
  void on_ask(PeerId from, const wire::In<wire::AskWitnessed>& ask);
  bool empty() const { return founders_.empty(); }
  void forget(OwnerId share);
  // Forgets the founders that have closed all their shares.
  void on_round();

 private:
  struct Log {
    wire::WriteTerm latest;
    std::vector<std::uint64_t> numbers{};
  };
  struct Founder {
    std::uint64_t fence = 0;
    bool is_unchanged = false;  // Since the catalog was asked.
    std::set<OwnerId> shares;
  };

  std::vector<wire::ShareRun> fence(std::span<const wire::Writer> writers);
  void testify(const catalog::Reply& reply);

  Cluster& cluster_;
  bool is_draining_ = false;
  bool is_sealed_ = false;
  catalog::Pending leaving_;
  std::map<std::uint64_t, Founder> founders_;
  Map<OwnerId, Log> logs_;
  catalog::Pending pending_;
};

}  // namespace plasmid::jobs
