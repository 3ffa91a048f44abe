// The shares that this node has heard of. A share is the objects that one life of one node has put
// into one job, with one number of copies. It has an OwnerId, but no lease, and it ends with no
// worker and no node. Its directory is kept by its steward, which follows from the view.
//
// This is only the table. The conversations that fill it are in src/jobs.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/number_set.h"
#include "cluster/detector/roster.h"
#include "ownership/holder/job_usages.h"
#include "store/store.h"
#include "wire/catalog_messages.h"
#include "wire/job_calls.h"

namespace plasmid {

struct Share {
  // A copy here has come or gone, or has changed its role.
  struct Change {
    std::uint64_t number : 63;
    std::uint64_t is_put : 1;  // The node that made the share has recorded it already.
  };

  Share(OwnerId named, const Address& owner) : id(named), owner_node(owner) {}

  wire::Route route() const { return {id, owner_node, RefKind::kOfJob}; }
  bool is_freed(std::uint64_t number) const { return has_ended || freed.contains(number); }
  bool is_described() const { return has_ended || job.id != JobId{}; }

  const OwnerId id;
  Address owner_node;                 // It changes only from a stand-in to the real address.
  wire::JobInfo job{};                // Its id is zero until some node has described the share.
  wire::CatalogPosition opened_at{};  // The latest opening known here, from a description.
  std::uint64_t ended_for = 0;        // The end holds for all openings up to this revision.
  bool has_ended = false;             // With its job, or since all its objects are freed.
  bool is_unknown = false;            // To the catalog, though one of its members has made it.
  bool has_frees = false;             // The catalog has told this node all of them, and goes on to.
  NumberSet freed;                    // Those that this node has heard of.
  Time checked_at = Time::min();
  boost::container::small_vector<Change, 4> changes;
  Set<std::uint64_t> damaged;      // Copies that were dropped as such, until a steward has heard.
  Set<std::uint64_t> provisional;  // Copies of puts that may yet fail. See jobs/commits.h.
  std::optional<std::uint64_t> check_round;  // The PromotionGate's, until it is sent.
  int idle_rounds = 0;
  std::uint64_t last_request = 0;  // That named it, as jobs::Uses counts them.
  PeerId unreached = kSelf;        // A silent steward, in whose place this node acts.
  // The steward that last had a cached copy here made a primary, and when.
  PeerId promoted_by{};
  Time promoted_at = Time::min();

  // As of a version of the roster.
  PeerId steward{};
  std::uint64_t ranked_at = 0;
};

struct SeekRound {
  std::vector<ObjectId> objects;
  bool is_answered = false;  // By every member that has not timed out. That may never happen.
};

class Shares {
 public:
  Shares(const Context& context, Peers& peers, const Roster& roster)
      : context_(context), peers_(peers), roster_(roster) {}

  Share* find(OwnerId id) const { return shares_.empty() ? nullptr : find_stable(shares_, id); }
  bool is_share(OwnerId id) const { return find(id) != nullptr; }
  const StableMap<OwnerId, Share>& all() const { return shares_; }
  // A job's ref must be learnt before a copy of it is published. A worker's is ignored.
  void learn(const Ref& ref) {
    if (ref.is_of_job()) learn(wire::route_of(ref));
  }
  Share& learn(const wire::Route& route);
  void forget(OwnerId id) { shares_.erase(id); }
  void mark_unknown(Share& share) {
    if (!std::exchange(share.is_unknown, true)) made_up_.push_back(share.id);
  }
  // Every mistyped name of a dataset is a new share, and so is every ref of a job that is long
  // over. Once there are many that no node has told of, this gives the oldest, to be forgotten.
  std::optional<OwnerId> take_made_up();

  void mark_ended(Share& share) {
    share.has_ended = true;
    ended_.push_back(share.id);
  }
  // The same for ended shares with no copy left.
  std::optional<OwnerId> take_ended(const Store& store);

  JobUsages& usages() { return usages_; }
  void count_sent(OwnerId owner, std::uint64_t bytes) {
    if (const Share* share = find(owner)) usages_.of(share->job.id).sent_bytes += bytes;
  }

  // As far as this node knows. The end of a job frees all its objects.
  bool is_freed(const ObjectId& id) const {
    const Share* share = find(id.owner);
    return share != nullptr && share->is_freed(id.number);
  }
  // False for a while after this node, or the one that sent the copy, was away. See MissedFrees.
  bool is_current(const Copy& copy) const;
  // A node that is cut off has nobody to ask, so it serves its own workers. `copy` may be a range.
  bool may_show(const ObjectId& id, const Copy& copy) const;
  // Until the catalog has told this node of the frees that it missed, no older copy is current.
  void set_lacks_frees(bool lacks) { lacks_frees_ = lacks; }
  bool is_out_of_touch() const { return roster_.membership().lapsed_at() == context_.now; }
  // Marks what a sound piece proves of its object's life, whoever owns that.
  void note_piece(OwnerId owner, Copy& copy, PeerId from, Time vouched);
  // A home gives up its primary only if it drains or cannot read it, whatever a steward says.
  bool stays_at_home(const Copy& copy) const {
    return copy.is_at_home() && copy.is_visible() && !copy.is_unreadable() && !context_.draining;
  }
  // Its home is this node. REQUIRES: is_share(copy.id.owner)
  Ref ref_of(const Copy& copy) const;

  // The owner's address, unless that is absent or silent. Otherwise its heir.
  // REQUIRES: is_share(id)
  PeerId steward_of(OwnerId id);
  PeerId steward_of(const Ref& ref) { return steward_of(learn(wire::route_of(ref)).id); }
  PeerId steward_at(const Address& owner_node);
  // The steward, and then its heirs, up to four that are not absent, silent or draining.
  std::vector<PeerId> ranking_of(const Address& owner_node);
  // The view says nothing of a node that is no member, so its last dial does.
  bool is_absent(const Address& node) const;
  // It has been a suspect for a tick, and no overload explains that. This begins repairs, and is no
  // ground for a verdict.
  bool is_silent(const Address& node) const;
  void set_unreachable(PeerId stranger, bool is_unreachable);
  void set_unreached(Share& share, PeerId steward) {
    if (std::exchange(share.unreached, steward) != steward) ++stranger_changes_;
  }
  std::uint64_t version() const { return roster_.version() + stranger_changes_; }

  bool is_provisional(const ObjectId& id) const {
    const Share* share = find(id.owner);
    return share != nullptr && share->provisional.contains(id.number);
  }
  // For a put's new copy. A worker's object needs no commit.
  void await_commit(const ObjectId& id);
  void commit(const ObjectId& id);

  // These two do nothing for a worker's object, and then return false.
  bool note_change(const ObjectId& id, bool is_put = false);
  bool note_damage(const ObjectId& id);
  // Sends its steward a CheckHolders, once that has heard of all copies here.
  void ask_to_check(Share& share, std::uint64_t round) {
    share.check_round = round;
    changed_.push_back(share.id);
  }
  // The shares that are new or have changes, since the last call.
  std::vector<OwnerId> take_changed() { return std::exchange(changed_, {}); }
  bool has_changed() const { return !changed_.empty(); }

  // Has every member asked for it. All searches share one message to each in a tick.
  void seek(const ObjectId& id) { sought_.push_back(id); }
  std::vector<ObjectId> take_sought() { return std::exchange(sought_, {}); }
  bool has_sought() const { return !sought_.empty(); }
  // The same, but at once, and each member must answer.
  std::shared_ptr<const SeekRound> seek_in_round(const ObjectId& id) {
    if (!round_) round_ = std::make_shared<SeekRound>();
    round_->objects.push_back(id);
    return round_;
  }
  std::shared_ptr<SeekRound> take_round() { return std::move(round_); }
  bool has_round() const { return round_ != nullptr; }

  // Goes before an offer or a piece of that owner's, if it is a share.
  void describe_to(PeerId peer, OwnerId id) {
    if (const Share* share = find(id)) describe_to(peer, *share);
  }
  // The same, even if that peer has lately been told.
  void send_description(PeerId peer, const Share& share);
  void on_reset() { described_.clear(); }

  // The catalog has all the frees and ends of this node's workers, or has been given up.
  bool are_records_handed_on() const { return are_records_handed_on_; }
  void set_records_handed_on(bool are) { are_records_handed_on_ = are; }

 private:
  void describe_to(PeerId peer, const Share& share);
  // A node that returns has heard of the frees within this time.
  Time settled_before() const { return context_.now - (2 * context_.settings.timeout); }
  bool was_away(const Address& node) const;
  Address resolve(const Address& node) const;

  const Context& context_;
  Peers& peers_;
  const Roster& roster_;
  StableMap<OwnerId, Share> shares_;
  JobUsages usages_;
  std::vector<OwnerId> changed_;
  std::deque<OwnerId> ended_;
  std::deque<OwnerId> made_up_;
  std::vector<ObjectId> sought_;
  std::shared_ptr<SeekRound> round_;
  Set<Address> unreachable_;
  std::uint64_t stranger_changes_ = 0;
  Map<Address, PeerId> heirs_;  // Of absent nodes, as of that version.
  std::uint64_t heirs_version_ = 0;
  Map<std::pair<PeerId, OwnerId>, std::uint64_t> described_;  // With the opening's revision.
  Time doubted_at_ = Time::min();  // When a piece last came that proved nothing.
  Time describe_again_at_ = Time::min();
  bool lacks_frees_ = false;
  bool are_records_handed_on_ = true;
};

}  // namespace plasmid
