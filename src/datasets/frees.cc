// The part of Datasets that tells every member of a free.
#include <fmt/core.h>

#include "datasets/datasets.h"

namespace plasmid::datasets {
namespace {

constexpr Beats kBetweenForgets = 10;

constexpr std::uint64_t kTombstoneBytes = 150;
constexpr std::uint64_t kUntoldBytes = 64;  // For each member.
// No call can take their heap back, so they leave most of it to the calls.
constexpr std::uint64_t kShareOfHeap = 4;
// Puts can take all the heap that is open to them, so the first tombstones ask as reads do.
constexpr std::uint64_t kFirstTombstonesBytes = kMiB;
// The latest frees always stay, since messages from before them may still be on their way.
constexpr std::size_t kLeastTombstones = 256;

}  // namespace

Error Datasets::freed_error() { return {ErrorCode::kObjectFreed, "it was freed"}; }

bool Datasets::on_free(const RequestId& id, const Key& key) {
  if (key.is_path() || frees_.contains(id)) return false;
  const std::vector<Address> all = site_.whom_to_ask();
  if (!tombstones_.contains(key) && !take_heap_to_tell(all.size())) {
    site_.reject(id.first, id.second,
                 {ErrorCode::kStoreFull,
                  fmt::format("{} has no memory left to remember another free, beside {} that some "
                              "node in its --peers has missed; free it through another node",
                              site_.self().to_string(), spared_ends_.size())});
    return true;
  }
  frees_.emplace(id, Free{key, site_.beats(), {all.begin(), all.end()}});
  free_everywhere(key);
  return true;
}

void Datasets::on_freed(const Address& from, const Key& key) {
  forget(key);
  std::set<Address>& untold = tombstones_.at(key).untold;
  if (untold.erase(from) > 0 && untold.empty()) schedule_.remove(key);
  for (Free& free : std::views::values(frees_)) {
    if (free.key == key) free.answers += free.awaited.erase(from) + free.refusing.erase(from);
  }
}

void Datasets::free_everywhere(const Key& key) {
  forget(key);
  Tombstone& tombstone = tombstones_.at(key);
  tombstone.told = site_.beats();
  tombstone.is_ours = true;
  for (const Address& node : site_.whom_to_ask()) {
    tombstone.untold.insert(node);
    site_.send(node, wire::ForgetDataset{key});
  }
  schedule_.add(key, site_.beats() + kBetweenForgets);
}

// A new member may have been one before, or its host may only have been unknown.
void Datasets::on_new_roster() {
  const std::vector<Address> added = site_.take_roster();
  if (added.empty()) return;
  for (auto& [key, tombstone] : tombstones_) {
    if (!tombstone.is_ours) continue;
    tombstone.untold.insert(added.begin(), added.end());
    schedule_.add(key, site_.beats());
  }
}

void Datasets::forget(const Key& key) {
  if (key.is_path()) return;
  if (!tombstones_.contains(key)) {
    take_heap_for_tombstone();
    tombstones_.try_emplace(key);
    tombstone_ends_.emplace_back(site_.now() + site_.settings().orphan_time, key);
  }
  changed_.insert(key);
  if (Dataset* dataset = find_dataset(key)) dataset->drop(freed_error());
  if (auto keeper = keepers_.extract(key)) keeper.mapped().tell_freed();
}

// Only this node knows who has missed its frees, so it forgets none of those. Once they have begun
// to pile up, it takes a further one only if that fits.
bool Datasets::take_heap_to_tell(std::size_t members) {
  const std::uint64_t bytes = kTombstoneBytes + (kUntoldBytes * members);
  if (site_.heap().take(bytes, HeapBudget::Use::kReading)) return true;
  forget_oldest_told_free();
  return spared_ends_.empty() || tombstones_.at(spared_ends_.front().second).untold.empty();
}

// Two make way for a new one, so that a heap which has shrunk gets its room back.
void Datasets::take_heap_for_tombstone() {
  HeapBudget& heap = site_.heap();
  const std::uint64_t taken = tombstones_.size() * kTombstoneBytes;
  const auto use =
      taken < kFirstTombstonesBytes ? HeapBudget::Use::kReading : HeapBudget::Use::kSaving;
  if (taken < heap.limit() / kShareOfHeap && heap.take(kTombstoneBytes, use)) return;
  forget_oldest_told_free();
  forget_oldest_told_free();
}

void Datasets::forget_oldest_told_free() {
  const auto forget_if_told = [this](TombstoneEnds& ends) {
    const auto oldest = tombstones_.find(ends.front().second);
    if (!oldest->second.untold.empty()) return false;
    tombstones_.erase(oldest);
    ends.pop_front();
    return true;
  };
  if (!spared_ends_.empty() && forget_if_told(spared_ends_)) return;
  while (tombstone_ends_.size() > kLeastTombstones && !forget_if_told(tombstone_ends_)) {
    spared_ends_.push_back(tombstone_ends_.front());
    tombstone_ends_.pop_front();
  }
}

void Datasets::expire_tombstones() {
  for (TombstoneEnds* ends : {&tombstone_ends_, &spared_ends_}) {
    for (; !ends->empty() && ends->front().first <= site_.now(); ends->pop_front()) {
      tombstones_.erase(ends->front().second);
    }
  }
}

void Datasets::repeat_free(const Key& key) {
  const auto found = tombstones_.find(key);
  if (found == tombstones_.end() || found->second.untold.empty()) return;
  Tombstone& tombstone = found->second;
  if (site_.beats() - tombstone.told >= kBetweenForgets) {
    tombstone.told = site_.beats();
    for (const Address& node : tombstone.untold) site_.send(node, wire::ForgetDataset{key});
  }
  schedule_.add(key, tombstone.told + kBetweenForgets);
}

// A free that only this node knows of would be lost with it, so that is not called a success.
void Datasets::finish_frees() {
  std::erase_if(frees_, [&](const auto& entry) {
    const auto& [worker, tag] = entry.first;
    const Free& free = entry.second;
    const bool misses_some =
        !free.awaited.empty() || !free.refusing.empty() || site_.has_unknown_members();
    const bool is_alone = free.answers <= 1 && misses_some;
    const bool may_hear_more = !free.awaited.empty() || (is_alone && !free.refusing.empty());
    const Beats limit = is_alone ? site_.patience() : kAnswerWithin;
    if (may_hear_more && site_.beats() - free.began < limit) return false;
    if (is_alone) {
      site_.reject(
          worker, tag,
          {ErrorCode::kNodeUnreachable,
           fmt::format("no other node answers {}, which will go on telling them{}",
                       site_.self().to_string(),
                       site_.has_unknown_members() ? "; it cannot find all the hosts in its --peers"
                                                   : "")});
    } else {
      site_.reply(worker, wire::Done{tag});
    }
    return true;
  });
}

}  // namespace plasmid::datasets
