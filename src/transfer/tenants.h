// What a node knows of the tenants that keep primaries on it: how much each holds, and how much
// room their readers need. A tenant frees its room only after its tasks have read their arguments,
// so other tenants' scatters must leave that much.
#pragma once

#include <array>
#include <cstdint>

#include "cluster/context.h"
#include "store/store.h"
#include "wire/booking_messages.h"

namespace plasmid {

class Shares;

// The room that tenants' readers need. They can take turns, so only the largest need counts.
class ReadersRoom {
 public:
  void add(wire::Tenant tenant, std::uint64_t bytes);
  // A tenant leaves nothing for its own readers, so that one job can fill a store.
  std::uint64_t for_others_than(wire::Tenant tenant) const {
    return largest_[largest_[0].tenant == tenant ? 1 : 0].bytes;
  }

 private:
  struct Need {
    wire::Tenant tenant{};
    std::uint64_t bytes = 0;
  };

  std::array<Need, 2> largest_;  // Of two different tenants.
};

class Tenants {
 public:
  struct Record {
    std::uint64_t held = 0;   // Bytes of primaries, as of the last survey().
    bool is_lasting = false;  // A detached job, which nobody expects to end soon.
    std::uint64_t last_share = 0;
    Time saved_at = Time::min();
    std::uint64_t reads = 0;  // That needed room.
    std::uint64_t largest_read = 0;
    Time read_at = Time::min();
  };

  Tenants(const Context& context, const Store& store, const Shares& shares)
      : context_(context), store_(store), shares_(shares) {}

  wire::Tenant tenant_of(OwnerId owner) const;
  // A call saves a part of its `share` of this node.
  void note_save(wire::Tenant tenant, std::uint64_t share);
  // It has saved so much ahead of an older call.
  void note_pass(wire::Tenant tenant, std::uint64_t bytes);
  // A read of that owner's objects needs so much room.
  void note_read(OwnerId owner, std::uint64_t bytes);

  // Brings the rest up to date. With very many tenants it does so only now and then.
  void survey();
  const Map<wire::Tenant, Record>& all() const { return records_; }
  std::uint64_t held_by(wire::Tenant tenant) const {
    const auto found = records_.find(tenant);
    return found == records_.end() ? 0 : found->second.held;
  }
  const ReadersRoom& readers_room() const { return readers_room_; }
  // It makes a survey() only if it needs one.
  std::uint64_t room_for_others_than(wire::Tenant tenant);
  // Under 5%, so that the workers of one job can fill 95% of a store even if they share no Job.
  std::uint64_t least_need() const { return store_.capacity() / 25; }
  std::uint64_t most_need() const { return store_.capacity() / 2; }
  // What to expect of the readers of a share that has not been read yet.
  std::uint64_t presumed_need(std::uint64_t share) const;

  // Of what was saved since forget_passes(), about how much is still held.
  std::uint64_t passed_bytes() const;
  void forget_passes() { passes_.clear(); }

 private:
  struct Pass {
    std::uint64_t bytes = 0;
    Time at;
  };

  Record& record_of(wire::Tenant tenant);
  Time idle_before() const { return context_.now - context_.settings.full_timeout / 2; }

  const Context& context_;
  const Store& store_;
  const Shares& shares_;
  Map<wire::Tenant, Record> records_;
  // Apart from the records, since a tenant holds nothing until its first objects are whole.
  Map<wire::Tenant, Pass> passes_;
  std::size_t surveyed_records_ = 0;
  Time next_survey_ = Time::min();
  ReadersRoom readers_room_;
  bool is_any_proven_ = false;  // Some tenant has read so often that its need is known.
};

}  // namespace plasmid
