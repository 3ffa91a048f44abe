// Feeds real Cores all that peers and workers can say, while they are busy.
//
// Three nodes do honest work with each other, which supplies the checksums, ids and rounds that a
// fuzzer could not guess. Between any two steps of it the input may forge a message of any kind,
// tamper with one on its way, damage a copy, reset a link, kill a worker or a node, or
// let time pass. Whatever it does, no node may crash, take a wrong byte or exceed its budget; and
// once the workers have gone, every node must come to rest holding nothing.
#include <memory>

#include "cluster_scene.h"
#include "fake_node.h"
#include "jobs/jobs.h"

namespace plasmid::fuzz {
namespace {

constexpr std::size_t kNodes = 3;
constexpr std::size_t kEverything = std::numeric_limits<std::size_t>::max();
constexpr std::size_t kLargeStore = 1536 * kKiB;
constexpr std::size_t kSmallStore = 384 * kKiB;

constexpr int kMostRounds = 100;
constexpr int kMostRoundsToRest = 5000;  // Far beyond every deadline.

class Scene : ClusterScene {
 public:
  explicit Scene(Input& input) : ClusterScene(input, kNodes, kMostRounds) {
    for (std::size_t index = 0; index < kNodes; ++index) start_node(index);
  }

  void take_step() {
    // Honest work is named more often, so that even random input gets far.
    static constexpr std::array kSteps{
        &Scene::put,          &Scene::put,         &Scene::put,           &Scene::get,
        &Scene::get,          &Scene::get,         &Scene::push,          &Scene::release,
        &Scene::cancel,       &Scene::run,         &Scene::run,           &Scene::run,
        &Scene::trickle,      &Scene::trickle,     &Scene::wait,          &Scene::wait,
        &Scene::forge_peer,   &Scene::forge_peer,  &Scene::forge_peer,    &Scene::forge_peer,
        &Scene::forge_crowd,  &Scene::forge_owner, &Scene::forge_request, &Scene::forge_request,
        &Scene::forge_worker, &Scene::forge_piece, &Scene::tamper,        &Scene::damage,
        &Scene::reset_link,   &Scene::kill_worker, &Scene::restart_node,  &Scene::replicate,
        &Scene::turn_disk,    &Scene::put_small,   &Scene::put_small,     &Scene::gather,
        &Scene::forge_gossip};
    const std::size_t choice = input_.below(256);
    static constexpr std::array kJobSteps{
        &Scene::make_job,          &Scene::put_into_job,   &Scene::put_into_job,
        &Scene::free_of_job,       &Scene::forge_job_call, &Scene::forge_job_message,
        &Scene::forge_job_message, &Scene::write_key,      &Scene::mend};
    const bool is_of_jobs = has_jobs_ && input_.one_in(2);
    (this->*(is_of_jobs ? kJobSteps[choice % kJobSteps.size()] : kSteps[choice % kSteps.size()]))();
    if (choice >= 192) return;  // Several events may come before one flush.
    for (auto& node : nodes_) node->flush();
  }

  // Forgeries can leave the two ends of a link waiting for each other, so links start afresh.
  void wind_down() {
    for (auto& node : nodes_) {
      for (const Ref& ref : refs_) node->check_copy(ref);
      for (std::size_t slot = 0; slot < FakeNode::kWorkers; ++slot) node->drop_worker(slot);
      for (const Remote& peer : node->linked_peers()) node->hang_up(peer, Cause::kReset);
    }
    const Time soon = now_ + (3 * kTimeout);
    const auto knows_jobs = [](auto& node) {
      return node->core().tools().jobs->deadline() != kNever;
    };
    for (int rounds = 0;; ++rounds) {
      // Jobs, forged ones too, outlive the workers and keep their nodes awake.
      if (now_ >= soon && std::ranges::any_of(nodes_, knows_jobs)) return;
      check(rounds < kMostRoundsToRest, "nodes without workers come to rest");
      if (exchange()) continue;
      for (auto& node : nodes_) {  // Orphans go only when room is short.
        node->core().transfer().leases().expire_orphans();
        node->flush();
      }
      if (exchange()) continue;
      Time next = kNever;
      for (auto& node : nodes_) next = std::min(next, node->core().deadline());
      if (next == kNever) break;
      set_time(std::max(next, now_));
    }
    for (auto& node : nodes_) node->check_is_empty();
  }

 private:
  void start_node(std::size_t index) {
    static const std::uint64_t for_buffers = SpillBuffers::bytes_for(kLargeStore);
    static std::vector stores(kNodes, Buffer(kLargeStore + for_buffers));
    const bool spills = input_.one_in(2);
    Settings settings = settings_for_new_life(index);
    settings.spill_bytes = spills ? kLargeStore : 0;
    settings.spill_buffer_bytes = spills ? for_buffers : 0;
    settings.drops_in_step = 2;
    settings.reads_in_slice = 2;
    settings.swamped_bytes = 0;
    if (index == 0) settings.stripe_sample_bytes = 1;
    settings.shared_swarm_bytes = input_.one_in(4) ? kMiB : 0;
    settings.abandoned_push_bytes = 1;
    settings.long_push_queue = 0;
    const std::size_t store_bytes = input_.one_in(4) ? kSmallStore : kLargeStore;
    const auto memory = std::span(stores[index]).last(store_bytes + settings.spill_buffer_bytes);
    nodes_[index] = std::make_unique<FakeNode>(settings, memory, refs_, now_);
  }

  FakeNode& any_node() { return *input_.pick(nodes_); }

  FakeNode* node_at(const Address& address) {
    const auto found = std::ranges::find(nodes_, address, &FakeNode::address);
    return found == nodes_.end() ? nullptr : found->get();
  }

  // The handshake refuses a node's own name.
  Remote any_peer_of(const FakeNode& node) {
    const auto peer = forge_.make<Address>();
    const std::array others{probe_link_to(kSelf), stripe_from(kSelf, 1), stripe_to(kSelf, 1)};
    return {peer == node.address() ? address_of(peer.port % kNodes) : peer,
            purpose_of(input_.one_in(8) ? input_.pick(others) : kSelf)};
  }

  template <class Act>
  void as_any_worker(Act act) {
    const std::size_t choice = input_.below(kNodes * FakeNode::kWorkers);
    FakeNode& node = *nodes_[choice % kNodes];
    act(node, node.worker(choice / kNodes));
    node.hear_worker(choice / kNodes);
  }

  void set_time(Time now) {
    now_ = now;
    for (auto& node : nodes_) node->set_time(now);
  }

  // No byte may move before both ends know of a reset.
  void spread_resets() {
    for (auto& node : nodes_) node->spread_resets([&](const Address& at) { return node_at(at); });
  }

  // Everyone hears all that waits for them. False if there was nothing.
  bool exchange() {
    bool any = false;
    for (auto& node : nodes_) {
      any = node->serve_workers() || any;
      node->turn_disk(true);
      node->flush();
      for (const Remote& remote : node->linked_peers()) {
        spread_resets();
        FakeNode* peer = node_at(remote.address);
        if (peer == nullptr) node->send_to_nobody(remote);
        any = (peer != nullptr && node->send_to(*peer, remote.purpose, kEverything)) || any;
      }
    }
    spread_resets();
    for (auto& node : nodes_) any = any || node->is_stirred();
    return any;
  }

  void put() {
    as_any_worker([&](FakeNode& node, FakeWorker& worker) {
      std::vector<Ref> refs(1 + input_.below(2));
      for (Ref& ref : refs) {
        ref.size = input_.pick(kObjectSizes);
        ref.home = input_.one_in(3) ? forge_.make<Address>() : node.address();
        if (input_.one_in(8)) ref.id.number = 1;
      }
      worker.put(std::move(refs));
      if (input_.one_in(4)) return;  // It stays a draft for now.
      node.serve_workers();
      node.serve_workers();
    });
  }

  void make_job() {
    as_any_worker([&](FakeNode& node, FakeWorker& worker) {
      const wire::JobInfo job{.id = JobId{2 + input_.below(2)},
                              .quota = input_.one_in(4) ? 100 * kKiB : 0,
                              .creator = input_.one_in(2) ? worker.id() : OwnerId{},
                              .creator_node = node.address(),
                              .copies = static_cast<std::uint16_t>(1 + input_.below(2))};
      worker.request(wire::MakeJob{0, job});
    });
  }

  void put_into_job() {
    as_any_worker([&](FakeNode& node, FakeWorker& worker) {
      const Ref ref{.size = input_.pick(kObjectSizes),
                    .home = input_.one_in(3) ? forge_.make<Address>() : node.address()};
      const JobId job{1 + input_.below(3)};
      worker.put_into(job, input_.below(3), ref);
      for (int round_trips = 0; round_trips < 3; ++round_trips) node.serve_workers();
    });
  }

  void free_of_job() {
    as_any_worker([&](FakeNode& /*node*/, FakeWorker& worker) {
      const auto ref = forge_.make<Ref>();
      worker.request(wire::Free{wire::route_of(ref), 0}, std::span(&ref.id.number, 1));
    });
  }

  void write_key() {
    as_any_worker([&](FakeNode& /*node*/, FakeWorker& worker) {
      Buffer record;
      wire::append(record, forge_.make<wire::KeyRecord>(), std::string(1 + input_.below(2), 'k'));
      worker.request(wire::WriteKeys{0, JobId{1 + input_.below(3)}}, record);
    });
  }

  void mend() {
    as_any_worker([&](FakeNode& /*node*/, FakeWorker& worker) {
      worker.mend_from_last_view(JobId{1 + input_.below(3)}, forge_.make<Ref>(),
                                 forge_.make<Ref>());
    });
  }

  void forge_job_call() {
    const std::size_t choice = input_.below(4);
    if (choice == 2) return forge_from_worker<wire::KeyCallKinds>();
    choice == 3 ? forge_from_worker<wire::SaveCallKinds>()
                : forge_from_worker<wire::JobCallKinds>();
  }

  void forge_job_message() {
    FakeNode& node = any_node();
    const Remote peer = any_peer_of(node);
    node.hear_forged(peer, message_in(forge_.any_of(wire::JobPeerKinds{})));
  }

  void put_small() {
    as_any_worker(
        [&](FakeNode& /*node*/, FakeWorker& worker) { worker.put_small(input_.below(4) * 500); });
  }

  void get() {
    as_any_worker([&](FakeNode& /*node*/, FakeWorker& worker) {
      const auto refs = forge_.make_few<Ref>();
      if (input_.one_in(4)) worker.request(wire::Verify{}, refs);
      worker.request(wire::Get{.verify = input_.below(8)}, refs);
      worker.check_last_view(4);
    });
  }

  // Workers that read the latest objects together meet in one swarm.
  void gather() {
    as_any_worker([&](FakeNode& /*node*/, FakeWorker& worker) {
      const std::size_t count = std::min(refs_.size(), 2 + input_.below(3));
      worker.request(wire::Get{}, std::span(refs_).last(count));
    });
  }

  void push() {
    as_any_worker([&](FakeNode& /*node*/, FakeWorker& worker) {
      const wire::Push push{.to = forge_.make<Address>()};
      worker.request(push, forge_.make_few<Ref>());
    });
  }

  void replicate() {
    as_any_worker([&](FakeNode& /*node*/, FakeWorker& worker) {
      const auto ref = forge_.make<Ref>();
      const wire::Replicate request{wire::route_of(ref), 0,
                                    static_cast<std::uint32_t>(2 + input_.below(3))};
      worker.request(request, std::span(&ref.id.number, 1));
    });
  }

  void release() {
    as_any_worker([](FakeNode& /*node*/, FakeWorker& worker) { worker.release_views(); });
  }

  void cancel() {
    as_any_worker(
        [&](FakeNode& /*node*/, FakeWorker& worker) { worker.cancel_recent(input_.below(3)); });
  }

  void run() {
    for (std::size_t left = 1 + input_.below(8); left > 0 && take_round(); --left) {
      if (!exchange()) return;
    }
  }

  // Stops within a head, within a payload, or after a block or two.
  void trickle() {
    FakeNode& from = any_node();
    const Remote remote = any_peer_of(from);
    FakeNode* to = node_at(remote.address);
    spread_resets();
    if (to != nullptr) from.send_to(*to, remote.purpose, std::size_t{50} << input_.below(13));
  }

  void wait() {
    const bool in_silence = input_.one_in(2);
    for (std::size_t left = 1 + input_.below(20); left > 0 && take_round(); --left) {
      set_time(now_ + tick_length(kTimeout));
      for (auto& node : nodes_) node->flush();
      if (!in_silence) exchange();
    }
  }

  Buffer forge_for_node() {
    if (input_.one_in(4)) return forge_.any_of(wire::AllKinds{});
    switch (input_.below(5)) {
      case 0:
        return forge_.any_of(wire::Kinds<wire::NodePing, wire::NodePong, wire::OwnerPing,
                                         wire::OwnerPong, wire::OwnerSilent>{});
      case 1:
        return forge_.any_of(wire::BlockKinds{});
      case 2:
        return input_.one_in(4) ? forge_.any_of(wire::BookingKinds{})
                                : forge_.any_of(wire::PushKinds{});
      default:
        return forge_.any_of(wire::SwarmKinds{});
    }
  }

  void forge_peer() {
    FakeNode& node = any_node();
    const Remote peer = any_peer_of(node);
    node.hear_forged(peer, message_in(forge_for_node()));
  }

  void forge_gossip() {
    FakeNode& node = any_node();
    node.hear_gossip(forge_.any_of(wire::Kinds<wire::Gossip>{}));
  }

  void forge_crowd() {
    FakeNode& node = any_node();
    const Buffer message = forge_for_node();
    for (std::size_t peer = kNodes + input_.below(kAddresses - kNodes); peer < kAddresses; ++peer) {
      node.hear_forged({address_of(peer)}, message_in(message));
    }
  }

  template <class Kinds>
  void forge_from_worker() {
    as_any_worker(
        [&](FakeNode& /*node*/, FakeWorker& worker) { worker.say_forged(forge_.any_of(Kinds{})); });
  }
  void forge_request() {
    input_.one_in(4) ? forge_from_worker<wire::RepairRequestKinds>()
                     : forge_from_worker<wire::RequestKinds>();
  }
  void forge_owner() { forge_from_worker<wire::FromOwnerKinds>(); }
  void forge_worker() { forge_from_worker<wire::AllKinds>(); }

  void forge_piece() {
    FakeNode& node = any_node();
    const Remote peer = any_peer_of(node);
    const auto piece = forge_.make<wire::Piece>();
    if (piece.payload_size() <= kSmallStore) node.writer(peer).add_piece(piece, 0);
  }

  // Before they are framed, so that the frame's checksums vouch for the result.
  void tamper() {
    FakeNode& node = any_node();
    Buffer& messages = node.writer(any_peer_of(node)).messages();
    if (input_.one_in(4)) return messages.clear();
    if (input_.one_in(3) && messages.size() < kKiB) return extend(messages, Buffer(messages));
    input_.flip_a_bit(messages);
  }

  void damage() {
    FakeNode& node = any_node();
    node.damage(forge_.make<ObjectId>(), input_);
  }

  void reset_link() {
    FakeNode& node = any_node();
    const Remote peer = any_peer_of(node);
    node.hang_up(peer, input_.one_in(3) ? Cause::kRefused : Cause::kReset);
  }

  void turn_disk() {
    FakeNode& node = any_node();
    node.turn_disk(input_.one_in(2));
  }

  void kill_worker() {
    FakeNode& node = any_node();
    node.drop_worker(input_.below(FakeNode::kWorkers));
  }

  void restart_node() { restart(input_.below(kNodes)); }

  void restart(std::size_t index) {
    spread_resets();
    start_node(index);
    for (auto& node : nodes_) node->on_restart_of(address_of(index));
  }

  const bool has_jobs_ = input_.one_in(3);
  std::array<std::unique_ptr<FakeNode>, kNodes> nodes_;
};

}  // namespace

void run(Input& input) { play<Scene>(input); }

}  // namespace plasmid::fuzz
