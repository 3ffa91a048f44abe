#include "replication/vouches.h"

#include <set>
#include <utility>

namespace plasmid {
namespace {

// A batch is answered as a whole, and its answer is what shows a drain's progress.
constexpr std::uint64_t kMostVouchedAtOnce = 32 * kMiB;

}  // namespace

void Vouches::ask(PeerId witness, const Ref& ref, Serial serial, wire::Keep keep,
                  wire::Resort resort) {
  check(witness != kSelf, "a node is not its own witness");
  const auto entry = unsent_.try_emplace({witness, ref.id.owner, keep, resort}).first;
  Batch& batch = entry->second;
  batch.order->keep = keep;
  batch.order->resort = resort;
  batch.order->items.push_back({ref, witness});
  batch.serials.push_back(serial);
  batch.bytes += ref.size;
  if (batch.moves()) {
    ++moving_;
    moving_bytes_ += ref.size;
  }
  if (batch.bytes >= kMostVouchedAtOnce) send(std::move(unsent_.extract(entry).mapped()));
}

bool Vouches::may_move_more() const {
  constexpr std::uint64_t kLeastMoving = 8 * kMiB;
  return moving_ < 2 || moving_bytes_ < std::max(kLeastMoving, moved_bytes_ / 4);
}

// By their owners' nodes, so that a taker's reports to one of those share their packets.
void Vouches::send() {
  std::multimap<Address, Batch> in_order;
  for (auto& [key, batch] : std::exchange(unsent_, {})) {
    const Address node = batch.order->items.front().ref.owner_node;
    in_order.emplace(node, std::move(batch));
  }
  for (auto& [node, batch] : in_order) send(std::move(batch));
}

// No steward tells the taker of a new copy whether a node has been lost, so it must assume so
// before it evicts any cache. It is told only once, or it would begin to doubt anew at each offer.
void Vouches::send(Batch batch) {
  const auto sent = sent_.insert(sent_.end(), std::move(batch));
  PushOrder& order = *sent->order;
  order.since = context_.now;
  order.is_handover = true;
  order.on_done = [this, sent] { answered_.splice(answered_.end(), sent_, sent); };
  const auto& [ref, witness, staged, failure] = order.items.front();
  order.occasion.follows_loss = order.keep != wire::Keep::kVouch && !warned_.contains(witness);
  sent->is_patient =
      (!ref.is_of_job() && order.keep == wire::Keep::kVouch) || takers_.is_last_resort(witness);
  sent->sent_at = context_.ticks;
  asked_.insert(witness);
  shares_.describe_to(witness, ref.id.owner);
  pushes_.start(sent->order);
}

bool Vouches::is_stuck(const Batch& batch) const {
  if (batch.order->keep == wire::Keep::kVouch) return false;
  const PeerId taker = batch.order->items.front().to;
  const Ticks since =
      std::max(batch.sent_at, progress_at_.contains(taker) ? progress_at_.at(taker) : 0);
  return context_.ticks - since >= takers_.patience_with(taker);
}

void Vouches::give_up_on_the_stalled() {
  constexpr Duration kLongestSilence = std::chrono::seconds(2);
  const Duration patience = std::min(context_.length_of(2 * kAskAfter), kLongestSilence);
  std::set<PeerId> stuck;
  for (auto next = sent_.begin(); next != sent_.end();) {
    const auto batch = next++;
    const PeerId witness = batch->order->items.front().to;
    if (!batch->is_patient && context_.length_of(detector_.overdue(witness)) >= patience) {
      takers_.on_stalled(witness);
    } else if (is_stuck(*batch)) {
      stuck.insert(witness);
    } else {
      continue;
    }
    pushes_.cancel(*batch->order);
    for (PushOrder::Item& item : batch->order->items) {
      item.failure = detector_.blame(ErrorCode::kNodeUnreachable, witness);
    }
    answered_.splice(answered_.end(), sent_, batch);
  }
  for (const PeerId taker : stuck) takers_.on_stuck(taker);
}

std::vector<Vouches::Answer> Vouches::take_answers() {
  std::vector<Answer> answers;
  for (const Batch& batch : std::exchange(answered_, {})) {
    if (batch.moves()) {
      moving_ -= batch.serials.size();
      moving_bytes_ -= batch.bytes;
    }
    for (std::size_t i = 0; i < batch.serials.size(); ++i) {
      const PushOrder::Item& item = batch.order->items[i];
      answers.push_back({item.ref.id, batch.serials[i], item.to, item.failure});
      if (!item.failure && batch.order->keep != wire::Keep::kVouch) moved_bytes_ += item.ref.size;
      const bool has_heard = !item.failure || item.failure.code == ErrorCode::kStoreFull;
      if (has_heard && batch.order->occasion.follows_loss) warned_.insert(item.to);
    }
  }
  return answers;
}

void Vouches::on_stored(PeerId peer, const wire::Stored& stored) {
  if (!asked_.contains(peer)) return;
  lives_.try_emplace(peer, stored.incarnation);
  on_progress(peer);
}

void Vouches::clear() {
  for (const Batch& batch : std::exchange(sent_, {})) pushes_.cancel(*batch.order);
  unsent_.clear();
  answered_.clear();
  moving_ = moving_bytes_ = moved_bytes_ = 0;
  asked_.clear();
  warned_.clear();
  lives_.clear();
}

}  // namespace plasmid
