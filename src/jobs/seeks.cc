#include "jobs/seeks.h"

#include <algorithm>
#include <map>

namespace plasmid::jobs {

void Seeks::answer(PeerId from, const wire::In<wire::Seek>& seek) {
  const Address& self = cluster_.context.settings.self;
  std::map<OwnerId, std::vector<std::uint64_t>> held;
  std::map<OwnerId, std::vector<std::uint64_t>> freed;
  std::vector<wire::Whereabouts> here;
  for (std::uint16_t index = 0; const ObjectId& id : seek.items) {
    const Copy* copy = cluster_.store.find(id);
    const bool has_copy = copy != nullptr && copy->is_visible();
    // The catalog and the members were asked together, and a holder would have described the share.
    const Share* share = from == kSelf && !has_copy && (copy == nullptr || !copy->primary)
                             ? cluster_.shares.find(id.owner)
                             : nullptr;
    if (cluster_.shares.is_freed(id) || (share != nullptr && share->is_unknown)) {
      freed[id.owner].push_back(id.number);
    } else if (has_copy) {
      seek.tag == 0 ? held[id.owner].push_back(id.number) : here.push_back({index, self});
    }
    ++index;
  }
  for (const auto& [share, numbers] : held)
    cluster_.peers.send(from, wire::Found{{share}, self}, numbers);
  for (const auto& [share, numbers] : freed) {
    const wire::TellFrees news{cluster_.shares.find(share)->route()};
    for_each_part(numbers, wire::kMostQuestions, [&](auto part) {
      from == kSelf ? cluster_.tools.transfer.drop_freed(news.share.owner, part)
                    : cluster_.peers.send(from, news, NumberSet::of(part).runs());
    });
  }
  if (here.size() > wire::kMostItems) here.resize(wire::kMostItems);
  if (!here.empty()) cluster_.peers.send(from, wire::Located{{}, seek.tag, 0}, here);
  if (seek.receipt != 0) cluster_.peers.send(from, wire::Recorded{seek.receipt});
}

// False if some did not fit. Those are sought again later, or a long gather could queue gigabytes.
bool Seeks::send(std::span<const ObjectId> ids, std::span<const PeerId> nodes, wire::Tag receipt) {
  constexpr std::size_t kMostToAll = 1 << 20;
  const auto some = ids.first(std::min(std::max(kMostToAll / nodes.size(), 1UL), ids.size()));
  for (const ObjectId& id : some) {
    if (Share* share = cluster_.shares.find(id.owner)) frees_.check_now_and_then(*share);
  }
  for (const PeerId node : nodes) {
    for_each_part(some, wire::kMostItems, [&](auto part) {
      cluster_.peers.send(node, wire::Seek{0, &part.back() == &some.back() ? receipt : 0}, part);
    });
  }
  return some.size() == ids.size();
}

void Seeks::tick() {
  if (tag_ != 0) pass_over_the_silent();
  if (++age_ >= kBriefly) tag_ = 0;
  if (cluster_.shares.has_sought()) send(cluster_.shares.take_sought(), cluster_.present(), 0);
}

// A member that has been silent for a timeout is asked, but not waited for.
void Seeks::pass_over_the_silent() {
  const Time long_ago = cluster_.context.now - cluster_.context.settings.timeout;
  std::erase_if(awaited_, [&](PeerId node) {
    return node != kSelf && cluster_.tools.transfer.detector().has_timed_out(node, long_ago);
  });
  end_if_answered();
}

void Seeks::end_if_answered() {
  if (!awaited_.empty()) return;
  round_->is_answered = true;
  tag_ = 0;
}

void Seeks::flush() {
  if (tag_ != 0) return;
  round_ = cluster_.shares.take_round();
  if (!round_) return;
  const std::vector<PeerId> nodes = cluster_.present();
  awaited_ = {nodes.begin(), nodes.end()};
  pass_over_the_silent();
  age_ = 0;
  sent_at_ = cluster_.context.now;
  tag_ = cluster_.next_tag();
  if (!send(std::exchange(round_->objects, {}), nodes, tag_)) tag_ = 0;
}

// A reset may have lost a part of the question, or of the answer.
void Seeks::on_recorded(PeerId from, wire::Tag tag) {
  if (tag_ == 0 || tag != tag_ || cluster_.must_repeat(from, sent_at_)) return;
  awaited_.erase(from);
  end_if_answered();
}

}  // namespace plasmid::jobs
