#include "jobs/missed_frees.h"

#include <algorithm>

namespace plasmid::jobs {

void MissedFrees::look_for(const ObjectId& id, Leases::Waiter& waiter) {
  const bool is_known = cluster_.shares.is_freed(id);
  if (!is_known && (rounds_.empty() || rounds_.back().tag != 0)) rounds_.emplace_back();
  Round& round = is_known ? known_ : rounds_.back();
  round.objects.push_back(id);
  waiter.unlink();
  round.waiters.push_back(waiter);
  has_work_ = true;
}

void MissedFrees::begin(Round& round) {
  round.tag = cluster_.next_tag();
  round.age = 0;
  Map<Address, std::vector<PeerId>> recorders;
  for (const ObjectId& id : round.objects) {
    const Share* share = cluster_.shares.find(id.owner);
    if (share == nullptr || share->is_freed(id.number)) continue;
    const auto [nodes, is_new] = recorders.try_emplace(share->owner_node);
    if (is_new) nodes->second = cluster_.shares.recorders_that_stayed(share->owner_node);
    for (const PeerId node : nodes->second) {
      Question& question = round.awaited[node];
      question.objects.push_back(id);
      if (wire::is_made_by_worker(share->job.id)) question.jobs.insert(share->job.id);
    }
  }
  for (auto& [node, question] : round.awaited) ask(node, question, round.tag);
}

void MissedFrees::ask(PeerId node, Question& question, wire::Tag tag) {
  question.asked_at = cluster_.context.now;
  for (const JobId job : question.jobs) cluster_.peers.send(node, wire::AskJob{0, job});
  for_each_part(question.objects, wire::kMostItems, [&](auto part) {
    cluster_.peers.send(node, wire::Seek{0, &part.back() == &question.objects.back() ? tag : 0},
                        part);
  });
}

void MissedFrees::on_recorded(PeerId from, wire::Tag tag) {
  for (Round& round : rounds_) {
    if (round.tag == tag && round.awaited.erase(from) > 0) has_work_ = true;
  }
}

void MissedFrees::on_refused(PeerId node) {
  for (Round& round : rounds_) has_work_ = round.awaited.erase(node) > 0 || has_work_;
}

void MissedFrees::tick() {
  for (Round& round : rounds_) {
    has_work_ = true;
    ++round.age;
    for (auto& [node, question] : round.awaited) {
      if (cluster_.must_repeat(node, question.asked_at)) ask(node, question, round.tag);
    }
  }
}

void MissedFrees::end(Round& round) {
  for (const ObjectId& id : std::exchange(round.objects, {})) {
    if (cluster_.shares.is_freed(id)) {
      cluster_.tools.transfer.drop_freed(id.owner, std::array{id.number});
    } else if (Copy* copy = cluster_.store.find(id)) {
      copy->mark_live_at(cluster_.context.now);
    }
  }
  List<Leases::Waiter> waiters;
  waiters.swap(round.waiters);
  while (!waiters.empty()) take_front(waiters).on_renewed();
}

// Until this node has caught up, its view may name the wrong recorders.
void MissedFrees::flush() {
  if (!std::exchange(has_work_, false)) return;
  std::list<Round> over;
  for (auto next = rounds_.begin(); next != rounds_.end();) {
    const auto round = next++;
    const bool is_late = round->age >= kAskAfter;
    const bool may_ask = cluster_.is_caught_up() || (is_late && !cluster_.shares.is_out_of_touch());
    if (round->tag == 0 && may_ask) begin(*round);
    if (round->age >= kAskAfter || (round->tag != 0 && round->awaited.empty()))
      over.splice(over.end(), rounds_, round);
  }
  end(known_);
  for (Round& round : over) end(round);
}

}  // namespace plasmid::jobs
