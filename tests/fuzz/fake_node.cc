#include "fake_node.h"

#include "forge.h"
#include "node/status/report.h"

namespace plasmid::fuzz {

FakeNode::FakeNode(const Settings& settings, MutableBytes memory, std::vector<Ref>& refs, Time now)
    : settings_(settings),
      memory_(memory),
      refs_(refs),
      core_(settings, memory, *this, *this, settings.spill_bytes > 0 ? &disk_ : nullptr) {
  core_.checks().use(hasher_, 128 * kKiB);
  set_time(now);
}

void FakeNode::set_time(Time now) {
  now_ = now;
  core_.set_time(now);
}

void FakeNode::flush() {
  if (!std::exchange(stirred_, false) && now_ < core_.deadline()) return;
  core_.flush();
  check(core_.transfer().counts().inflight_peak_bytes <= settings_.inflight_bytes,
        "the budget is kept");
  for (const auto& owner : status::take_snapshot(core_).owners) {
    check(owner.share.primary_bytes <= owner.share.bytes, "primaries are among an owner's copies");
  }
}

FakeWorker& FakeNode::worker(std::size_t slot) {
  if (!workers_[slot]) {
    const OwnerId id = owners_.emplace_back(core_.add_worker());
    workers_[slot].emplace(wire::Route{id, address()}, settings_.timeout, memory_, refs_);
  }
  return *workers_[slot];
}

void FakeNode::drop_worker(std::size_t slot) {
  if (!workers_[slot]) return;
  core_.remove_worker(workers_[slot]->id());
  workers_[slot].reset();
  stirred_ = true;
}

void FakeNode::hear_worker(std::size_t slot) {
  if (!workers_[slot]) return;
  const Buffer said = std::exchange(workers_[slot]->outbox(), {});
  Bytes unread = said;
  while (const auto message = wire::take_message(unread)) {
    stirred_ = true;
    if (!core_.on_worker_message(workers_[slot]->id(), *message)) return drop_worker(slot);
  }
}

bool FakeNode::serve_workers() {
  bool any = false;
  for (std::size_t slot = 0; slot < kWorkers; ++slot) {
    if (!workers_[slot]) continue;
    any = any || !workers_[slot]->inbox().empty();
    workers_[slot]->read_inbox(now_);
    any = any || !workers_[slot]->outbox().empty();
    hear_worker(slot);
  }
  return any;
}

Buffer& FakeNode::outbox(OwnerId worker) {
  const auto found = std::ranges::find_if(
      workers_, [&](const auto& slot) { return slot && slot->id() == worker; });
  check(found != workers_.end(), "nothing is said to a worker that has gone");
  return (*found)->inbox();
}

PeerId FakeNode::id_of(const Remote& peer) {
  const PeerId id = core_.transfer().peers().id_of(peer.address);
  return link_with(peer.purpose, id);
}

Remote FakeNode::remote_at(PeerId link) const {
  return {core_.transfer().peers().address(link), purpose_of(link)};
}

Channel& FakeNode::channel(PeerId peer) {
  check(peer_at(peer) != kSelf, "a node has no link to itself");
  const auto [entry, is_new] = channels_.try_emplace(peer, core_, peer, memory_);
  if (is_new) core_.on_dial(peer);
  return entry->second;
}

void FakeNode::send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) {
  check(offset + piece.payload_size() <= memory_.size(), "a piece lies within the store");
  channel(peer).writer().add_piece(piece, offset);
}

void FakeNode::disconnect(PeerId peer) {
  channels_.erase(peer);
  hung_up_on_.push_back(remote_at(peer));
}

void FakeNode::hang_up(const Remote& peer, Cause cause) {
  hung_up_on_.push_back(peer);
  on_hung_up_by(peer, cause);
}

void FakeNode::on_restart_of(const Address& peer) {
  if (peer == address()) return;
  for (const wire::Purpose purpose : {wire::Purpose::kUsual, wire::Purpose::kProbes}) {
    on_hung_up_by({peer, purpose}, Cause::kReset);
  }
}

void FakeNode::on_hung_up_by(const Remote& peer, Cause cause) {
  channels_.erase(id_of(peer));
  core_.on_reset(id_of(peer), cause);
  stirred_ = true;
}

std::vector<Remote> FakeNode::linked_peers() {
  std::vector<Remote> peers;
  for (const auto& [id, channel] : channels_) peers.push_back(remote_at(id));
  return peers;
}

void FakeNode::hear_forged(const Remote& peer, const wire::Message& message) {
  const PeerId id = id_of(peer);
  channel(id);
  stirred_ = true;
  if (!core_.on_peer_message(id, message)) hang_up(peer, Cause::kReset);
}

void FakeNode::hear_gossip(const Buffer& gossip) {
  const PeerId link = view_link_to(id_of({address_of(kAddresses)}));
  stirred_ = core_.on_peer_message(link, message_in(gossip)) || stirred_;
}

// Takes what fits in the next place, or nothing if it has hung up.
std::size_t FakeNode::receive(const Remote& peer, Bytes bytes) {
  static Buffer scratch(16 * kKiB);
  Channel& link = channel(id_of(peer));
  Channel::SocketRead read(link, scratch);
  const std::size_t count = pour(bytes, read.places().front());
  read.mark_filled(count);
  stirred_ = true;
  if (link.report(read)) return count;
  hang_up(peer, Cause::kReset);
  return 0;
}

bool FakeNode::send_to(FakeNode& to, wire::Purpose purpose, std::size_t most) {
  const auto link = channels_.find(id_of({to.address(), purpose}));
  if (link == channels_.end()) return false;
  wire::FrameWriter& writer = link->second.writer();
  for (std::size_t left = most; left > 0;) {
    const auto unsent = writer.unsent();
    if (unsent.empty()) return left < most;
    const Bytes next = unsent.head.empty() ? unsent.payload.front().of(memory_) : unsent.head;
    const std::size_t count =
        to.receive({address(), from_afar(purpose)}, next.first(std::min(left, next.size())));
    if (count == 0) break;
    writer.mark_sent(count);
    left -= count;
  }
  return true;
}

void FakeNode::send_to_nobody(const Remote& peer) {
  wire::FrameWriter& link = writer(peer);
  for (auto unsent = link.unsent(); !unsent.empty(); unsent = link.unsent()) {
    link.mark_sent(unsent.head.empty() ? unsent.payload.front().length : unsent.head.size());
  }
}

bool FakeNode::turn_disk(bool succeeds) {
  if (!disk_.is_busy() && hasher_.jobs.empty()) return false;
  for (HashJob* job : std::exchange(hasher_.jobs, {})) {
    job->run();
    core_.checks().on_hashed(*job);
  }
  if (disk_.is_busy()) core_.on_disk_done(disk_.finish_oldest(succeeds));
  return stirred_ = true;
}

void FakeNode::damage(const ObjectId& id, Input& input) {
  const Copy* copy = core_.store().find(id);
  if (copy == nullptr || !copy->is_in_memory()) return;
  const auto block = static_cast<std::uint32_t>(input.below(copy->layout().all_blocks()));
  const MutableBytes bytes = copy->extent_of(block).of(memory_);
  input.flip_a_bit(bytes.first(std::min<std::size_t>(bytes.size(), 64)));
  damaged_ = true;
}

// Its own workers can seal whatever they like. What came from a peer must be right.
void FakeNode::check_copy(const Ref& ref) {
  Store& store = core_.store();
  const Pin copy = store.pin(ref.id);  // As any reader does, for it may be on the move.
  if (!copy || !copy->is_in_memory()) return;
  if (damaged_ || std::ranges::count(owners_, ref.id.owner) > 0) return;
  for (std::uint32_t block = 0; block < copy->layout().all_blocks(); ++block) {
    check(!copy->has(block) || copy->layout().is_intact(store.bytes(*copy), copy->checksum, block),
          "every block that was fetched matches its checksum");
  }
}

void FakeNode::check_is_empty() {
  const Store& store = core_.store();
  const Transfer::Counts counts = core_.transfer().counts();
  check(store.used() == 0 && store.objects() == 0, "the store ends empty");
  check(store.primary_bytes() == 0 && store.cache_bytes() == 0, "the store's accounts end at zero");
  check(core_.spill_file().used() == 0, "the disk ends empty");
  check(counts.inflight_bytes == 0, "all credit comes back");
  check(counts.fetches == 0, "every fetch ends");
  check(counts.queued_pushes == 0, "every push ends");
  check(counts.served_swarms == 0, "every upload slot is given up");
}

}  // namespace plasmid::fuzz
