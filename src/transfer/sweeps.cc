#include "transfer/sweeps.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr std::size_t kMostInRun = 4096;
constexpr std::size_t kMostSkippedInRun = 65536;
// Pings and the questions of searches wait behind these, so there are few.
constexpr std::size_t kMostOpen = 4096;
constexpr std::uint64_t kMostHolders = 8;

}  // namespace

Sweep::Sweep(Sweeps& sweeps, std::size_t objects) : sweeps_(sweeps), objects_(objects) {
  sweeps.all_.push_back(*this);
}

Sweep::~Sweep() {
  for (auto next = sweeps_.open_.begin(); open_batches_ > 0;) {
    const auto& [tag, batch] = *next++;
    if (batch.sweep == this) sweeps_.close(tag);
  }
}

void Sweep::begin_pass() {
  next_ = 0;
  enlist(sweeps_.ready_, *this);
}

Time Sweeps::deadline() const {
  if (ready_.empty() || open_questions_ > kMostOpen) return kNever;
  return std::max(context_.now, last_run_ + Duration(1));
}

void Sweeps::flush() {
  if (deadline() > context_.now) return;
  last_run_ = context_.now;
  ask_about_next_run(take_front(ready_));
}

void Sweeps::ask_about_next_run(Sweep& sweep) {
  std::map<std::pair<PeerId, std::optional<OwnerId>>, Batch> batches;
  const std::size_t end = std::min(sweep.objects_, sweep.next_ + kMostSkippedInRun);
  for (std::size_t asked = 0; sweep.next_ < end && asked < kMostInRun; ++sweep.next_) {
    const std::optional<Party> party = sweep.whom_to_ask(sweep.next_);
    if (!party) continue;
    ++asked;
    Batch& batch =
        batches.try_emplace({party->node, party->owner}, Batch{&sweep, *party, context_.ticks})
            .first->second;
    batch.indexes.push_back(sweep.next_);
    if (batch.indexes.size() < wire::kMostQuestions) continue;
    send(std::exchange(batch, {&sweep, *party, context_.ticks}));
  }
  for (auto& [party, batch] : batches) {
    if (!batch.indexes.empty()) send(std::move(batch));
  }
  if (sweep.open_batches_ == 0 && sweep.is_passing()) enlist(ready_, sweep);
}

void Sweeps::send(Batch batch) {
  const std::uint64_t tag = next_tag_++;
  const auto [node, owner] = batch.party;
  if (owner) {
    std::vector<wire::Sought> sought;
    sought.reserve(batch.indexes.size());
    for (const std::size_t index : batch.indexes) {
      sought.push_back({batch.sweep->ref_at(index).id.number, kMostHolders});
    }
    named_.try_emplace(*owner);
    peers_.send(node, wire::Lookup{{*owner}, tag}, sought);
  } else {
    std::vector<ObjectId> objects;
    objects.reserve(batch.indexes.size());
    for (const std::size_t index : batch.indexes) objects.push_back(batch.sweep->ref_at(index).id);
    peers_.send(node, wire::Query{tag}, objects);
  }
  ++batch.sweep->open_batches_;
  open_questions_ += batch.indexes.size();
  open_.emplace(tag, std::move(batch));
}

void Sweeps::close(std::uint64_t tag) {
  const Batch batch = std::move(open_.extract(tag).mapped());
  open_questions_ -= batch.indexes.size();
  if (--batch.sweep->open_batches_ == 0 && batch.sweep->is_passing()) enlist(ready_, *batch.sweep);
  if (open_.empty()) named_ = decltype(named_)();
}

void Sweeps::on_answers(PeerId peer, const wire::In<wire::Answers>& answers) {
  const auto found = open_.find(answers.tag);
  if (found == open_.end()) return;
  const auto& [sweep, party, asked, indexes] = found->second;
  if (party.node != peer || party.owner || indexes.size() != answers.items.size()) return;
  for (std::size_t i = 0; i < indexes.size(); ++i) {
    if (answers.items[i] != wire::Holds::kWhole) sweep->on_denied(indexes[i]);
  }
  close(answers.tag);
}

void Sweeps::on_found(const wire::In<wire::Found>& found) {
  Holders* named = find_in(named_, found.route.owner);
  if (named == nullptr) return;
  const PeerId holder = peers_.id_of(found.holder);
  for (const std::uint64_t number : found.items) (*named)[number].push_back(holder);
}

void Sweeps::on_listed(PeerId peer, const wire::In<wire::Listed>& listed) {
  Holders* of_owner = find_in(named_, listed.route.owner);
  if (of_owner == nullptr) return;
  Holders named = std::exchange(*of_owner, {});
  const auto found = open_.find(listed.tag);
  if (found == open_.end()) return;
  const auto& [sweep, party, asked, indexes] = found->second;
  if (party.node != peer || party.owner != listed.route.owner) return;
  if (indexes.size() != listed.items.size()) return;
  for (std::size_t i = 0; i < indexes.size(); ++i) {
    if (listed.items[i].fate != wire::Fate::kLive || listed.items[i].is_complete == 0) continue;
    sweep->on_listed(indexes[i], named[sweep->ref_at(indexes[i]).id.number], asked);
  }
  close(listed.tag);
}

template <class Predicate>
void Sweeps::abandon_if(Predicate is_over) {
  for (auto next = open_.begin(); next != open_.end();) {
    const auto& [tag, batch] = *next++;
    if (!is_over(batch)) continue;
    batch.sweep->on_doubt(batch.party.node);
    close(tag);
  }
}

// Some of the holders of a list may have been lost with the link, so the rest must not count.
void Sweeps::on_reset(PeerId peer) {
  abandon_if([&](const Batch& batch) { return batch.party.node == peer; });
  for (Sweep& sweep : all_) sweep.on_doubt(peer);
}

void Sweeps::tick() {
  abandon_if([&](const Batch& batch) { return batch.asked + kBriefly <= context_.ticks; });
}

}  // namespace plasmid
