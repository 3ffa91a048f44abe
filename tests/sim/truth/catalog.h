// The truth about every owner and object, kept apart from the code under test.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "base/containers.h"
#include "base/layout.h"
#include "sim/truth/job_record.h"
#include "sim/truth/outages.h"

namespace plasmid::sim {

// The bytes of an object as a store holds them.
class Content {
 public:
  Content(std::uint64_t size, Dice& dice);

  std::uint64_t size() const { return data_.size(); }
  Bytes data() const { return data_; }
  std::uint64_t checksum() const;
  Bytes block(std::uint32_t block) const;

  bool is_same_as(const Content& other) const { return data_.data() == other.data_.data(); }
  void write_to(MutableBytes stored) const;
  // Leaves out the list of checksums, which no reader sees.
  bool is_at(Bytes stored) const;

 private:
  Bytes data_;
  std::vector<std::uint64_t> sums_;  // Of a large object.
};

// A worker, or a share of a job.
struct Owner {
  NodeId node;
  JobRecord* job = nullptr;                // Of a share, which never ends.
  std::uint64_t copies = 1;                // Of a share's objects.
  Time ended = kNever;                     // When its node knew, or died.
  std::map<NodeId, Time> last_answered{};  // When each other node last read an answer of its.
  Time doubt_accepted = kNever;            // Of a share, for the first time.
};

struct Object;

// What has been seen of one object on one node, through all of that node's lives.
struct Presence {
  struct Stay {
    Time begin;
    Time end = kNever;
  };

  bool is_kept() const { return primary_until == kNever || is_leaving; }
  bool is_visible() const { return !stays.empty() && stays.back().end == kNever; }

  Object& object;
  NodeId node;
  std::vector<Stay> stays{};  // While it was visible.
  Time whole_until{};         // kNever while it is whole, visible or not.
  Time recorded = kNever;     // Since when the owner has known of it.
  Time freed_since = kNever;  // The same, of a copy that only a free has taken since.
  Time last_block{};          // When any of it last landed.
  Time primary_until{};       // kNever while its node keeps it as a primary.
  Time primary_lost{};        // When a primary here last went other than by a handover.
  bool is_leaving = false;    // A job's primary until lately, and retained for its handover since.
  bool is_provisional = false;  // It awaited its put's commit, when it was last seen.
  bool was_viewed = false;      // By a worker, likewise.
  bool is_adopted = false;      // By a mend, likewise.
  bool is_primary = false;      // Of the current stay.
  bool was_demoted = false;     // That is how it last ceased to be a primary.
  bool was_damaged = false;     // By a flipped bit in this node's memory or file, or a failed read.
  bool may_look_wrong = false;  // The bit was in memory, where only a read's check finds it.
  Time damaged_at = Time::min();  // When the last bit flipped.
  // The end of the last stay of an earlier copy. An unreadable copy is set aside while the object
  // is fetched anew, and if that fails, its next stay is of the same bytes on disk.
  Time earlier_copy_until = Time::min();
  bool is_set_aside = false;
  std::uint32_t offers = 0;  // Of it to this node. A reset has one made again.
  Time placement_offered{};  // The last time. Such an offer has a visible copy hashed.
  bool was_read = false;     // A worker here has asked for it.
  bool is_original = false;  // One of the primaries when its copies were confirmed.
  bool was_let_go = false;   // Its node has been drained, or has given up on the owner.
  Time node_died = kNever;   // For the first time.
};

struct Object {
  Path path_to_owner(NodeId from) const { return {from, owner.node, ref.id.owner}; }
  bool ends_with(NodeId node) const { return owner.job == nullptr && owner.node == node; }
  void note_saved(Time now) {
    if (!std::exchange(is_saved, true)) saved_at = now;
  }
  // So is one that was put for a key, until that key is seen to name it.
  bool may_be_freed() const { return is_free_asked || (is_for_key && named_by == kNever); }
  bool is_live() const { return is_saved && !may_be_freed() && owner.ended == kNever; }
  // It is live, and its home has at most been paused or cut off, which must not cost it.
  bool is_home_unharmed() const;
  std::uint64_t count_holders(auto counts) const {
    return std::ranges::count_if(presences, [&](const auto& at) { return counts(at.second); });
  }

  Ref ref;
  Content content;
  const Owner& owner;
  Time saved_at = kNever;
  bool is_saved = false;     // Its ref has been handed out.
  std::uint64_t copies = 1;  // As confirmed to a caller.
  Time replicated = kNever;  // When they were.
  Time first_asked{};        // When they were asked for.
  bool is_free_asked = false;
  bool was_dropped_as_freed = false;
  bool must_not_be_read = false;    // A script knows that each reader can learn of its free.
  Time freed = kNever;              // When the first free returned.
  const News* free_news = nullptr;  // Of a job's object: its free, or its job's end.
  bool is_for_key = false;
  Time named_by = kNever;              // When a call first found its key naming it.
  const News* release_news = nullptr;  // Its writer has ended the request for that key.
  std::map<NodeId, Presence> presences{};
};

using Objects = std::vector<Object*>;

class Catalog {
 public:
  explicit Catalog(NodeId nodes) : by_node_(nodes) {}

  Owner& add_owner(OwnerId id, NodeId node) { return owners_[id] = {node}; }
  Owner& owner(OwnerId id) { return owners_.at(id); }
  bool has_owner(OwnerId id) const { return owners_.contains(id); }  // False for that of images.
  // The first is the standing job.
  std::deque<JobRecord>& jobs() { return jobs_; }
  void add_share(OwnerId id, NodeId node, JobRecord& job, std::uint64_t copies) {
    owners_.try_emplace(id, Owner{.node = node, .job = &job, .copies = copies});
  }
  Object& add(const Ref& ref, Content content);
  Object& at(const ObjectId& id) { return *by_id_.at(id); }
  // Null for a dataset's image.
  Object* find(const ObjectId& id) {
    const auto found = by_id_.find(id);
    return found == by_id_.end() ? nullptr : found->second;
  }
  std::deque<Object>& objects() { return objects_; }

  // The checks look for an object on a node from when this is first called.
  Presence& presence(Object& object, NodeId node);
  const std::vector<Presence*>& presences_on(NodeId node) const { return by_node_[node]; }

 private:
  std::map<OwnerId, Owner> owners_;
  std::deque<JobRecord> jobs_{JobRecord{}};
  std::deque<Object> objects_;
  Map<ObjectId, Object*> by_id_;
  std::vector<std::vector<Presence*>> by_node_;
};

}  // namespace plasmid::sim
