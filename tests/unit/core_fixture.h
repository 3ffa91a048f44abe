#pragma once

#include <map>

#include "core/core.h"
#include "unit/support.h"

namespace plasmid {

// The Core of node 0. The test plays all its peers and workers.
class CoreFixture : public testing::Test, private Links, private WorkerLinks {
 protected:
  static constexpr Duration kOrphanTime = 8 * kTimeout;
  static constexpr std::uint64_t kLarge = 2 * kMiB;

  CoreFixture() { core_.set_time(now_); }

  PeerId peer(int number) { return transfer_.peers.id_of(node(number)); }
  Buffer& sent_to(int number) { return to_peers_[peer(number)]; }
  Buffer& replies() { return to_workers_[worker_]; }

  // These two are false for a breach of the protocol.
  bool hear(int number, const Buffer& message) {
    const bool accepted = core_.on_peer_message(peer(number), first_in(message));
    core_.flush();
    return accepted;
  }

  bool hear_worker(const Buffer& message) {
    const bool accepted = core_.on_worker_message(worker_, first_in(message));
    core_.flush();
    return accepted;
  }

  void reset(int number) {
    sent_to(number).clear();
    core_.on_reset(peer(number), Cause::kReset);
    core_.flush();
  }

  void pass(Ticks ticks) {
    core_.flush();
    for (; ticks > 0; --ticks) {
      core_.set_time(now_ += tick_length(kTimeout));
      core_.flush();
    }
  }

  // A readable copy, which its owner has just vouched for.
  Pin add_copy(const Ref& ref, bool primary = false) {
    Pin copy = store_.pin_or_add(ref);
    copy->vouched = now_;
    if (primary) store_.make_primary(copy);
    transfer_.leases.publish(copy, ref.owner_node);
    return copy;
  }

  Time now_{std::chrono::hours(1)};
  Buffer memory_ = Buffer(4 * kLarge);
  std::map<PeerId, Buffer> to_peers_;
  std::map<PeerId, std::vector<wire::Piece>> pieces_;
  std::map<OwnerId, Buffer> to_workers_;
  Core core_{{.self = node(0),
              .incarnation = 1000,
              .inflight_bytes = 8 * kMiB,
              .timeout = kTimeout,
              .full_timeout = kTimeout,
              .orphan_time = kOrphanTime},
             memory_,
             *this,
             *this};
  Transfer& transfer_ = core_.transfer();
  Store& store_ = transfer_.store;
  OwnerId worker_ = core_.add_worker();

 private:
  Buffer& outbox(PeerId to) override { return to_peers_[to]; }
  Buffer& outbox(OwnerId to) override { return to_workers_[to]; }
  bool send_file(OwnerId /*to*/, std::uint64_t /*offset*/, bool /*writable*/) override {
    return true;
  }
  void disconnect(PeerId to) override { to_peers_[to].clear(); }
  void send_piece(PeerId to, wire::Piece piece, std::uint64_t /*offset*/) override {
    pieces_[to].push_back(piece);
  }
};

}  // namespace plasmid
