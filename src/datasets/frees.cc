// The part of Datasets that tells every member of a free.
//
// Only the free's node knows who has missed a free, and that node may restart. So the key's
// recorders pin their tombstones until every member has confirmed. A recorder's heap bounds its
// pins, and a free that a member has missed is no success if a recorder has declined.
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
// The latest frees always stay, since messages from before them may still be on their way. So
// many pins, and so many frees that are yet to be confirmed, are also taken without any heap.
constexpr std::size_t kLeastTombstones = 256;

}  // namespace

Error Datasets::freed_error() { return {ErrorCode::kObjectFreed, "it was freed"}; }

bool Datasets::on_free(const RequestId& id, const Key& key) {
  if (key.is_path() || frees_.contains(id)) return false;
  const std::vector<Address> all = site_.whom_to_ask();
  if (!tellings_.contains(key) && !take_heap_to_tell(all.size())) {
    site_.reject(id.first, id.second,
                 {ErrorCode::kStoreFull,
                  fmt::format("{} has no memory left to remember another free, beside {} that some "
                              "member has missed; free it through another node",
                              site_.self().to_string(), tellings_.size())});
    return true;
  }
  frees_.emplace(id, Free{key, site_.beats(), {all.begin(), all.end()}});
  free_everywhere(key);
  return true;
}

void Datasets::on_forget(const Address& from, const wire::ForgetDataset& request) {
  const Key& key = request.key;
  if (key.is_path()) return;
  forget(key);
  const bool declines = request.asks_for_pin != 0 && !pin(key);
  site_.send(from, wire::DatasetForgotten{key, declines ? 1U : 0U});
}

void Datasets::on_forgotten(const Address& from, const wire::DatasetForgotten& answer) {
  const Key& key = answer.key;
  for (Free& free : std::views::values(frees_)) {
    if (free.key != key) continue;
    free.answers += free.awaited.erase(from) + free.refusing.erase(from);
    if (answer.declines_pin != 0) free.declining = from;
  }
  const auto telling = tellings_.find(key);
  if (telling == tellings_.end()) return;
  telling->second.untold.erase(from);
  if (!telling->second.untold.empty()) return;
  tellings_.erase(telling);
  schedule_.remove(key);
  if (!site_.has_unknown_members()) {
    for (const Address& node : other_recorders(key)) site_.send(node, wire::FreeSettled{key});
  }
  forget_if_only_spared(key);
}

void Datasets::free_everywhere(const Key& key) {
  forget(key);
  tombstones_.at(key).is_ours = true;
  Telling& telling = tellings_[key];
  const std::vector<Address> all = site_.whom_to_ask();
  telling.untold.insert(all.begin(), all.end());
  telling.told = site_.beats();
  tell_of_free(key, telling.untold);
  schedule_.add(key, site_.beats() + kBetweenForgets);
}

std::vector<Address> Datasets::other_recorders(const Key& key) const {
  std::vector<Address> recorders = recorders_of_free(key, site_.members());
  std::erase(recorders, site_.self());
  return recorders;
}

// Without a Telling, no FreeSettled would follow.
void Datasets::tell_of_free(const Key& key, const std::set<Address>& nodes) const {
  if (nodes.empty()) return;
  const auto recorders = tellings_.contains(key) ? other_recorders(key) : std::vector<Address>();
  for (const Address& node : nodes) {
    site_.send(node, wire::ForgetDataset{key, std::ranges::count(recorders, node) > 0 ? 1U : 0U});
  }
}

// For a holder whose keeper has declined, and so polls no successors. The holder's own successors
// may know of no free.
void Datasets::ask_if_freed(const Key& key) const {
  for (const Address& node : other_recorders(key)) site_.send(node, wire::AskIfFreed{key});
}

// A new member may have been one before, or its host may only have been unknown.
void Datasets::on_new_roster() {
  const std::vector<Address> added = site_.take_roster();
  if (added.empty()) return;
  for (const auto& [key, tombstone] : tombstones_) {
    if (!tombstone.is_ours) continue;
    tellings_[key].untold.insert(added.begin(), added.end());
    schedule_.add(key, site_.beats());
  }
}

void Datasets::forget(const Key& key) {
  if (key.is_path()) return;
  if (!tombstones_.contains(key)) {
    // Two make way for a new one, so that a heap which has shrunk gets its room back.
    if (!take_heap_for_one_more(tombstones_.size())) {
      forget_oldest_unneeded_free();
      forget_oldest_unneeded_free();
    }
    tombstones_.emplace(key, Tombstone{site_.now() + site_.settings().orphan_time});
    oldest_tombstones_.push_back(key);
  }
  changed_.insert(key);
  if (Dataset* dataset = find_dataset(key)) dataset->drop(freed_error());
  if (auto keeper = keepers_.extract(key)) keeper.mapped().tell_freed();
}

// This node forgets no free of its own that a member has missed. Once they have begun to pile up,
// it takes a further one only if that fits.
bool Datasets::take_heap_to_tell(std::size_t members) {
  const std::uint64_t bytes = kTombstoneBytes + (kUntoldBytes * members);
  if (site_.heap().take(bytes, HeapBudget::Use::kReading)) return true;
  forget_oldest_unneeded_free();
  return tellings_.size() < kLeastTombstones;
}

bool Datasets::take_heap_for_one_more(std::size_t tombstones) {
  HeapBudget& heap = site_.heap();
  const std::uint64_t taken = tombstones * kTombstoneBytes;
  const auto use =
      taken < kFirstTombstonesBytes ? HeapBudget::Use::kReading : HeapBudget::Use::kSaving;
  return taken < heap.limit() / kShareOfHeap && heap.take(kTombstoneBytes, use);
}

// Tombstones that are not needed make way for pinned ones, so only the pins are counted.
bool Datasets::pin(const Key& key) {
  if (pinned_.contains(key)) return true;
  if (pinned_.size() >= kLeastTombstones && !take_heap_for_one_more(pinned_.size())) return false;
  pinned_.insert(key);
  return true;
}

void Datasets::unpin(const Key& key) {
  if (pinned_.erase(key) > 0) forget_if_only_spared(key);
}

void Datasets::forget_oldest_unneeded_free() {
  while (oldest_tombstones_.size() > kLeastTombstones) {
    const Key key = oldest_tombstones_.front();
    oldest_tombstones_.pop_front();
    if (!is_needed(key)) {
      tombstones_.erase(key);
      return;
    }
    spared_.emplace(tombstones_.at(key).end, key);
  }
}

void Datasets::forget_if_only_spared(const Key& key) {
  if (!is_needed(key) && spared_.erase({tombstones_.at(key).end, key}) > 0) tombstones_.erase(key);
}

void Datasets::expire_tombstones() {
  const auto expire_if_due = [this](const Key& key) {
    if (tombstones_.at(key).end > site_.now()) return false;
    tombstones_.erase(key);
    tellings_.erase(key);
    pinned_.erase(key);
    return true;
  };
  while (!spared_.empty() && expire_if_due(spared_.begin()->second)) spared_.erase(spared_.begin());
  while (!oldest_tombstones_.empty() && expire_if_due(oldest_tombstones_.front())) {
    oldest_tombstones_.pop_front();
  }
}

void Datasets::repeat_free(const Key& key) {
  const auto found = tellings_.find(key);
  if (found == tellings_.end()) return;
  Telling& telling = found->second;
  if (site_.beats() - telling.told >= kBetweenForgets) {
    telling.told = site_.beats();
    tell_of_free(key, telling.untold);
  }
  schedule_.add(key, telling.told + kBetweenForgets);
}

Error Datasets::unsafe_free_error(const Free& free, bool is_alone) const {
  const std::string self = site_.self().to_string();
  if (free.declining && !is_alone) {
    return {ErrorCode::kStoreFull,
            fmt::format("some member has missed this free, and {} has no memory left to "
                        "remember that; the others have dropped their copies, and {} will go on "
                        "telling that node, but free it again if {} restarts first",
                        free.declining->to_string(), self, self)};
  }
  return {ErrorCode::kNodeUnreachable,
          fmt::format("no other node answers {}, which will go on telling them{}", self,
                      site_.has_unknown_members()
                          ? "; it cannot find all the hosts in its --peers or --join"
                          : "")};
}

// A free that only this node is sure to remember would be lost with it, so that is not called a
// success.
void Datasets::finish_frees() {
  std::erase_if(frees_, [&](const auto& entry) {
    const auto& [worker, tag] = entry.first;
    const Free& free = entry.second;
    const bool misses_some =
        !free.awaited.empty() || !free.refusing.empty() || site_.has_unknown_members();
    const bool is_alone = free.answers <= 1 && misses_some;
    const bool is_unsafe = is_alone || (free.declining && misses_some);
    const bool may_hear_more = !free.awaited.empty() || (is_unsafe && !free.refusing.empty());
    const Beats limit = is_unsafe ? site_.patience() : kAnswerWithin;
    if (may_hear_more && site_.beats() - free.began < limit) return false;
    if (is_unsafe) {
      site_.reject(worker, tag, unsafe_free_error(free, is_alone));
    } else {
      site_.reply(worker, wire::Done{tag});
    }
    return true;
  });
}

}  // namespace plasmid::datasets
