#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "core/channel.h"
#include "core/core.h"
#include "fake_disk.h"
#include "fake_worker.h"

namespace plasmid::fuzz {

// The far end of a link.
struct Remote {
  Address address;
  wire::Purpose purpose = wire::Purpose::kUsual;
};

// The same link, as its other end knows it.
inline wire::Purpose from_afar(wire::Purpose purpose) {
  const PeerId link = link_with(purpose, kSelf);
  return is_stripe_out(link) ? purpose_of(stripe_from(kSelf, stripe_of(link)))
                             : as_accepted(purpose);
}

struct FakeHasher final : Hasher {
  std::size_t threads() const override { return 1; }
  bool submit(HashJob& job) override {
    jobs.push_back(&job);
    return true;
  }

  std::vector<HashJob*> jobs;
};

// A real Core and real Channels, with buffers in place of sockets. It treats a breach of the
// protocol as a node does: the link is reset, or the worker is dropped.
class FakeNode final : private Links, private WorkerLinks {
 public:
  static constexpr std::size_t kWorkers = 2;

  FakeNode(const Settings& settings, MutableBytes memory, std::vector<Ref>& refs, Time now);

  Core& core() { return core_; }
  const Address& address() const { return settings_.self; }
  void set_time(Time now);

  // Connects one if the slot is empty.
  FakeWorker& worker(std::size_t slot);
  bool has_worker(OwnerId id) const {
    return std::ranges::any_of(workers_,
                               [&](const auto& slot) { return slot && slot->id() == id; });
  }
  void drop_worker(std::size_t slot);
  void hear_worker(std::size_t slot);
  // Lets every worker read and answer. True if any had something to read or to say.
  bool serve_workers();

  wire::FrameWriter& writer(const Remote& peer) { return channel(id_of(peer)).writer(); }
  void hear_forged(const Remote& peer, const wire::Message& message);
  // The roster is fixed, so this is the only way in which members go down, are gone or come back.
  void hear_gossip(const Buffer& gossip);
  // Moves up to `most` bytes of what waits for `to`. True if there were any.
  bool send_to(FakeNode& to, wire::Purpose purpose, std::size_t most);
  // As if the peer had read all that waits for it, and said nothing.
  void send_to_nobody(const Remote& peer);

  std::vector<Remote> linked_peers();
  void hang_up(const Remote& peer, Cause cause);
  // Tells the peers on which this node has hung up. `node_at` gives null for one that is made up.
  void spread_resets(const auto& node_at) {
    for (const auto& [peer_address, purpose] : std::exchange(hung_up_on_, {})) {
      FakeNode* peer = node_at(peer_address);
      if (peer != nullptr) peer->on_hung_up_by({address(), from_afar(purpose)}, Cause::kReset);
    }
  }
  // Resets both links to `peer`, unless that is this node.
  void on_restart_of(const Address& peer);

  // Only if something has happened or is due, as in a real node.
  void flush();
  bool is_stirred() const { return stirred_; }

  // Ends the disk's oldest job, and the hasher's. False if there is none.
  bool turn_disk(bool succeeds);

  // Flips a bit in this node's copy, if it has one.
  void damage(const ObjectId& id, Input& input);
  void check_copy(const Ref& ref);
  void check_is_empty();

 private:
  Buffer& outbox(PeerId peer) override { return channel(peer).writer().messages(); }
  void send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) override;
  void disconnect(PeerId peer) override;
  Buffer& outbox(OwnerId worker) override;

  void on_hung_up_by(const Remote& peer, Cause cause);
  PeerId id_of(const Remote& peer);
  Remote remote_at(PeerId link) const;
  Channel& channel(PeerId peer);
  std::size_t receive(const Remote& peer, Bytes bytes);

  const Settings settings_;
  MutableBytes memory_;
  std::vector<Ref>& refs_;
  Time now_;
  bool stirred_ = false;
  bool damaged_ = false;
  std::vector<OwnerId> owners_;  // Every worker that it has had.
  std::array<std::optional<FakeWorker>, kWorkers> workers_;
  std::map<PeerId, Channel> channels_;
  std::vector<Remote> hung_up_on_;
  FakeDisk disk_{memory_};
  FakeHasher hasher_;
  Core core_;  // Last, since its requests may still say something as they are destroyed.
};

}  // namespace plasmid::fuzz
