#pragma once

#include <map>

#include "core/core.h"
#include "unit/support.h"
#include "wire/job_messages.h"

namespace plasmid {

// A holder takes a swarm's key on trust, so any will do.
inline wire::Subscribe subscription_to(const Ref& ref) {
  const Layout layout(ref.size);
  return {.swarm = wire::SwarmKey{ref.id.number},
          .first = ref.id,
          .data_units = layout.data_blocks(),
          .unit_bytes = static_cast<std::uint32_t>(layout.block_size()),
          .wants_neighbours = 1};
}

// Says what the test has set.
struct FakeHeap final : HeapCounter {
  std::uint64_t used() override { return reading.used; }
  std::uint64_t limit() const override { return reading.used + reading.spare; }

  struct {
    std::uint64_t used = 0;
    std::uint64_t spare = std::uint64_t{1} << 40;
  } reading;
};

// The Core of node 0. The test plays all its peers and workers.
class CoreFixture : public testing::Test, private Links, private WorkerLinks {
 protected:
  static constexpr Duration kOrphanTime = 8 * kTimeout;
  static constexpr Ticks kAWhile = 8;  // Enough for suspicion, but too short for any error.
  static constexpr std::uint64_t kLarge = 2 * kMiB;

  explicit CoreFixture(std::uint64_t store_bytes = 4 * kLarge,
                       std::uint64_t inflight_bytes = 8 * kMiB, Disk* disk = nullptr,
                       std::uint64_t spill_bytes = 0)
      : memory_(store_bytes),
        inflight_bytes_(inflight_bytes),
        spill_disk_(disk),
        spill_bytes_(spill_bytes) {
    core_.set_time(now_);
  }

  PeerId peer(int number) { return transfer_.peers().id_of(node(number)); }
  Buffer& sent_to(int number) { return to_peers_[peer(number)]; }
  Buffer& probes_to(int number) { return to_peers_[probe_link_to(peer(number))]; }
  Buffer& replies() { return to_workers_[worker_]; }

  // These three are false for a breach of the protocol.
  bool hear_on(PeerId link, const Buffer& message) {
    const bool accepted = core_.on_peer_message(link, first_in(message));
    core_.flush();
    return accepted;
  }

  bool hear(int number, const Buffer& message) { return hear_on(peer(number), message); }

  bool hear_worker(const Buffer& message) {
    const bool accepted = core_.on_worker_message(worker_, first_in(message));
    core_.flush();
    return accepted;
  }

  void reset(int number, Cause cause = Cause::kReset) {
    sent_to(number).clear();
    core_.on_reset(peer(number), cause);
    core_.flush();
  }

  void pass(Ticks ticks) {
    core_.flush();
    for (; ticks > 0; --ticks) pass_time(tick_length(kTimeout));
  }

  void pass_time(Duration time) {
    core_.set_time(now_ += time);
    core_.flush();
  }

  // The peer answers its oldest grant.
  void land(int number, const wire::Piece& piece, std::uint64_t checksum = 0) {
    transfer_.receiver().land(peer(number), piece, checksum);
    core_.flush();
  }

  // The rest play a peer that answers what it has been asked. A test that calls none of them has
  // silent peers.
  void answer_pings(int number) {
    for (const PeerId link : {peer(number), probe_link_to(peer(number))}) {
      for (const wire::NodePing& ping : take<wire::NodePing>(to_peers_[link])) {
        hear_on(link, encoded(wire::NodePong{ping.sent, 1}));
      }
    }
  }

  void answer_owner_pings(PeerId link) {
    for (const wire::OwnerPing& ping : take<wire::OwnerPing>(to_peers_[link])) {
      hear_on(link, encoded(wire::OwnerPong{ping.sent, ping.owner}));
    }
  }

  // `holds` is an answer for every object, or a function of the object. Gives the number of
  // queries.
  template <class Holds>
  std::size_t answer_as_holder(int number, Holds holds) {
    answer_pings(number);
    const auto queries = take<wire::Query>(sent_to(number));
    for (const auto& query : queries) {
      Items<wire::Answers> answers;
      for (const ObjectId& id : query.items) {
        if constexpr (std::is_enum_v<Holds>) {
          answers.push_back(holds);
        } else {
          answers.push_back(holds(id));
        }
      }
      hear(number, encoded(wire::Answers{query.tag}, answers));
    }
    return queries.size();
  }

  // As kOwner, on node 1, who names the same holders for every object.
  void answer_as_owner(const std::vector<Address>& holders, wire::Fate fate = wire::Fate::kLive) {
    answer_pings(1);
    for (const PeerId link : {peer(1), probe_link_to(peer(1))}) answer_owner_pings(link);
    for (const wire::Report& report : take<wire::Report>(sent_to(1))) {
      hear(1, encoded(wire::Confirm{{kOwner}, report.round, 1}));
    }
    for (const auto& lookup : take<wire::Lookup>(sent_to(1))) {
      Items<wire::Found> numbers;
      for (const wire::Sought& sought : lookup.items) numbers.push_back(sought.number);
      for (const Address& holder : holders)
        hear(1, encoded(wire::Found{{kOwner}, holder}, numbers));
      hear(1, encoded(wire::Listed{{kOwner}, lookup.tag},
                      Items<wire::Listed>(numbers.size(), {fate, 1})));
    }
  }

  // Of the first object of the worker's first finished get.
  ErrorCode take_error() { return take<wire::Got>(replies()).at(0).items.at(0).failure.code; }

  // A readable copy, which its owner has just vouched for.
  Pin add_copy(const Ref& ref, bool primary = false) {
    Pin copy = store_.pin_or_add(ref);
    copy->mark_live_at(now_);
    if (primary) store_.make_primary(copy);
    transfer_.leases().publish(copy, ref.owner_node, ref.home);
    return copy;
  }

  Time now_{std::chrono::hours(1)};
  Buffer memory_;
  const std::uint64_t inflight_bytes_;
  Disk* const spill_disk_;
  const std::uint64_t spill_bytes_;
  std::map<PeerId, Buffer> to_peers_;
  Set<PeerId> accepted_;  // The links that their far ends have dialed.
  bool was_dialed_ = true;
  bool has_backlogs_ = false;  // What the test has not taken counts as unsent.
  std::map<PeerId, std::vector<wire::Piece>> pieces_;
  std::map<OwnerId, Buffer> to_workers_;
  FakeHeap gauge_;
  Core core_{{.self = node(0),
              .incarnation = 1000,
              .inflight_bytes = inflight_bytes_,
              .timeout = kTimeout,
              .full_timeout = kTimeout,
              .orphan_time = kOrphanTime,
              .spill_bytes = spill_bytes_,
              .has_fixed_roster = true},
             memory_,
             *this,
             *this,
             spill_disk_,
             &gauge_};
  Transfer& transfer_ = core_.transfer();
  Store& store_ = core_.store();
  OwnerId worker_ = core_.add_worker();

 private:
  Buffer& outbox(PeerId to) override { return to_peers_[to]; }
  Buffer& outbox(OwnerId to) override { return to_workers_[to]; }
  void disconnect(PeerId to) override {
    to_peers_[to].clear();
    accepted_.erase(to);
  }
  std::size_t backlog_of(PeerId to) override { return has_backlogs_ ? to_peers_[to].size() : 0; }
  bool was_accepted(PeerId link) const override { return accepted_.contains(link); }
  bool was_dialed() const override { return was_dialed_; }
  void send_piece(PeerId to, wire::Piece piece, std::uint64_t /*offset*/) override {
    pieces_[to].push_back(piece);
  }
};

}  // namespace plasmid
