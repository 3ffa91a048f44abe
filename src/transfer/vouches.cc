#include "transfer/vouches.h"

#include <utility>

namespace plasmid {
namespace {

// A batch is answered as a whole, and its answer is what shows a drain's progress.
constexpr std::uint64_t kMostVouchedAtOnce = 32 * kMiB;

}  // namespace

void Vouches::ask(PeerId witness, const Ref& ref, Serial serial, wire::Keep keep) {
  check(witness != kSelf, "a node is not its own witness");
  const auto entry = unsent_.try_emplace({witness, ref.id.owner, keep}).first;
  Batch& batch = entry->second;
  batch.order->keep = keep;
  batch.order->items.push_back({ref, witness});
  batch.serials.push_back(serial);
  batch.bytes += ref.size;
  if (batch.bytes >= kMostVouchedAtOnce) send(std::move(unsent_.extract(entry).mapped()));
}

void Vouches::send() {
  for (auto& [key, batch] : std::exchange(unsent_, {})) send(std::move(batch));
}

void Vouches::send(Batch batch) {
  const auto sent = sent_.insert(sent_.end(), std::move(batch));
  PushOrder& order = *sent->order;
  order.since = context_.now;
  order.is_handover = true;
  order.on_done = [this, sent] { answered_.splice(answered_.end(), sent_, sent); };
  asked_.insert(order.items.front().to);
  pushes_.start(sent->order);
}

std::vector<Vouches::Answer> Vouches::take_answers() {
  std::vector<Answer> answers;
  for (const Batch& batch : std::exchange(answered_, {})) {
    for (std::size_t i = 0; i < batch.serials.size(); ++i) {
      const PushOrder::Item& item = batch.order->items[i];
      answers.push_back({item.ref.id, batch.serials[i], item.to, !item.failure});
    }
  }
  return answers;
}

void Vouches::on_stored(PeerId peer, const wire::Stored& stored) {
  if (asked_.contains(peer)) lives_.try_emplace(peer, stored.incarnation);
}

void Vouches::clear() {
  for (const Batch& batch : std::exchange(sent_, {})) pushes_.cancel(*batch.order);
  unsent_.clear();
  answered_.clear();
  asked_.clear();
  lives_.clear();
}

}  // namespace plasmid
