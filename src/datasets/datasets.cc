#include "datasets/datasets.h"

#include <fmt/core.h>

#include <ranges>

#include "core/store_full.h"

namespace plasmid::datasets {
namespace {

constexpr Beats kBetweenForgets = 10;

const Error& freed_error() {
  static const Error error{ErrorCode::kObjectFreed, "it was freed"};
  return error;
}

}  // namespace

Datasets::Datasets(Core& core, FileHost& files)
    : site_(core),
      images_(site_, core.attach(*this), files, [this](const Key& key) { changed_.insert(key); }) {
  core.admission().set_reclaimer(*this);
}

Dataset& Datasets::dataset_for(const Key& key) {
  changed_.insert(key);
  return datasets_.try_emplace(key, site_, images_, key).first->second;
}

Dataset* Datasets::find_dataset(const Key& key) {
  return datasets_.contains(key) ? &dataset_for(key) : nullptr;
}

// What other nodes say.

bool Datasets::on_peer_message(const Address& from, const wire::Message& message) {
  return wire::DatasetPeerKinds::dispatch(
      message, wire::Cases{
                   [&](const wire::In<Status>& status) { return on_status(from, status); },
                   [&](const wire::DatasetPoll& poll) { on_poll(from, poll); },
                   [&](const wire::In<Advice>& advice) {
                     Dataset* dataset = find_dataset(advice.key);
                     return dataset == nullptr || dataset->on_advice(from, advice);
                   },
                   [&](const wire::KeepDataset& keep) { on_keep(from, keep); },
                   [&](const wire::ForgetDataset& request) {
                     forget(request.key);
                     answer_if_freed(from, request.key);
                   },
                   [&](const wire::ListDatasets& request) { send_copies(from, request.tag); },
                   [&](const wire::In<wire::DatasetCopy>& copy) {
                     if (Round* round = find_round(copy.tag)) wire::append(round->copies, copy);
                   },
                   [&](const wire::In<wire::DatasetList>& end) {
                     if (Round* round = find_round(end.tag)) round->awaited.erase(from);
                   },
               });
}

bool Datasets::answer_if_freed(const Address& from, const Key& key) {
  if (!tombstones_.contains(key)) return false;
  site_.send(from, Status{.key = key, .stage = Status::Stage::kFreed});
  return true;
}

bool Datasets::on_status(const Address& from, const wire::In<Status>& status) {
  const Key& key = status.key;
  if (status.stage == Status::Stage::kFreed) {
    if (key.is_path()) return false;
    forget(key);
    tombstones_.at(key).untold.erase(from);
    for (Round& round : std::views::values(rounds_)) {
      if (round.freed == key) round.answers += round.awaited.erase(from);
    }
    return true;
  }
  if (answer_if_freed(from, key)) return true;
  if (Dataset* dataset = find_dataset(key)) dataset->on_heard(from, status);
  if (status.asks == Status::Asks::kNothing && !keepers_.contains(key)) return true;
  changed_.insert(key);
  return keepers_.try_emplace(key, site_, key).first->second.on_status(from, status);
}

void Datasets::on_poll(const Address& from, const wire::DatasetPoll& poll) {
  if (answer_if_freed(from, poll.key)) return;
  const bool has_room = !poll.key.is_path() && has_room_for_primary(poll.room);
  if (Dataset* dataset = find_dataset(poll.key)) return dataset->send_status(from, has_room);
  site_.send(from, Status{.key = poll.key,
                          .is_draining = site_.is_draining(),
                          .has_room = has_room,
                          .rack = site_.settings().rack});
}

void Datasets::on_keep(const Address& from, const wire::KeepDataset& keep) {
  if (keep.key.is_path() || answer_if_freed(from, keep.key)) return;
  if (keep.as_primary == 0 || !site_.is_draining())
    dataset_for(keep.key).on_keep(from, keep.as_primary != 0);
}

// A broken link says nothing about the node: two nodes that dial each other at once break one. So
// what it may have lost is sent again, though only once in a beat, since a dial can fail at once.
void Datasets::on_reset(const Address& peer, Cause cause) {
  const bool is_refused = cause == Cause::kRefused;
  if (!is_refused && !asked_again_.insert(peer).second) return;
  for (auto& [key, keeper] : keepers_) {
    is_refused ? keeper.on_refused(peer) : keeper.ask_again(peer);
    changed_.insert(key);
  }
  for (Dataset& dataset : std::views::values(datasets_)) {
    is_refused ? dataset.on_refused(peer) : dataset.ask_again(peer);
  }
  for (Round& round : std::views::values(rounds_)) {
    if (is_refused) round.awaited.erase(peer);
    if (!round.awaited.contains(peer)) continue;
    if (round.freed) site_.send(peer, wire::ForgetDataset{*round.freed});
    if (!round.freed) site_.send(peer, wire::ListDatasets{round.number});
  }
}

// What workers say.

bool Datasets::on_worker_message(OwnerId worker, const wire::Message& message) {
  return wire::DatasetRequestKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::In<wire::OpenDataset>& open) { return on_open(worker, open); },
          [&](const wire::DatasetProgress& progress) { return on_progress(worker, progress); },
          [&](const wire::FreeDataset& free) {
            Round* round = free.key.is_path() ? nullptr : start_round({worker, free.tag});
            if (round == nullptr) return false;
            round->freed = free.key;
            free_everywhere(free.key);
            return true;
          },
          [&](const wire::ListDatasets& list) {
            const Round* round = start_round({worker, list.tag});
            if (round == nullptr) return false;
            for (const Address& node : round->awaited) {
              site_.send(node, wire::ListDatasets{round->number});
            }
            return true;
          },
      });
}

bool Datasets::on_open(OwnerId worker, const wire::In<wire::OpenDataset>& open) {
  wire::Shape shape{{open.items.begin(), open.items.end()}, open.unpacked_bytes};
  if ((open.key.is_path() || !shape.parts.empty()) && !shape.is_sound()) return false;
  const auto [entry, is_new] = uses_.try_emplace({worker, open.tag});
  if (!is_new) return false;
  Use& use = entry->second;
  use.worker = worker;
  use.tag = open.tag;
  use.key = open.key;
  use.shape = std::move(shape);
  wait_for_dataset(use);
  return true;
}

bool Datasets::on_progress(OwnerId worker, const wire::DatasetProgress& progress) {
  const auto found = uses_.find({worker, progress.tag});
  if (found == uses_.end()) return false;
  read_bytes_ += progress.read_bytes;
  Use& use = found->second;
  if (use.is_loading) {
    dataset_for(use.key).on_progress(use, progress.has_finished != 0);
  } else if (progress.has_finished != 0 && !use.is_linked() && !use.image) {
    wait_for_dataset(use);  // Its load was given up meanwhile.
  }
  return true;
}

void Datasets::wait_for_dataset(Use& use) {
  std::optional<Error> objection = use.is_put() ? objection_to_put(use) : std::nullopt;
  if (tombstones_.contains(use.key)) objection = freed_error();
  if (objection) return site_.reject(use.worker, use.tag, *objection);
  dataset_for(use.key).add_waiter(use);
}

std::optional<Error> Datasets::objection_to_put(const Use& use) const {
  if (site_.is_draining()) {
    return not_sent({ErrorCode::kNodeUnreachable, Cause::kDraining, site_.self()});
  }
  const Core& core = site_.core();
  if (core.store().is_within_quota(images_.owner(), use.shape.image_size())) return {};
  return over_quota(core.tools(), images_.owner(), use.shape.image_size());
}

void Datasets::on_cancel(OwnerId worker, wire::Tag tag) {
  if (const auto use = uses_.find({worker, tag}); use != uses_.end()) end_use(use);
  rounds_.erase({worker, tag});
}

void Datasets::on_worker_removed(OwnerId worker) {
  auto use = uses_.lower_bound({worker, 0});
  while (use != uses_.end() && use->first.first == worker) end_use(use++);
  std::erase_if(rounds_, [&](const auto& round) { return round.first.first == worker; });
}

// Nobody has the name of a put that did not succeed, so nobody else could free it.
void Datasets::end_use(std::map<RequestId, Use>::iterator use) {
  const Key key = use->second.key;
  const bool is_failed_put = use->second.is_put() && !use->second.image;
  uses_.erase(use);
  Dataset* dataset = find_dataset(key);
  if (dataset == nullptr) return;
  dataset->touch();
  if (is_failed_put) dataset->is_whole() ? free_everywhere(key) : dataset->drop(freed_error());
}

// Frees and listings.

Datasets::Round* Datasets::start_round(const RequestId& id) {
  const auto [entry, is_new] = rounds_.try_emplace(id);
  if (!is_new) return nullptr;
  const std::vector<Address> all = site_.members();
  entry->second = {
      .number = next_round_++, .began = site_.beats(), .awaited = {all.begin(), all.end()}};
  return &entry->second;
}

Datasets::Round* Datasets::find_round(wire::Tag number) {
  const auto all = std::views::values(rounds_);
  const auto found = std::ranges::find(all, number, &Round::number);
  return found == all.end() ? nullptr : &*found;
}

void Datasets::free_everywhere(const Key& key) {
  forget(key);
  for (const Address& node : site_.members()) {
    tombstones_.at(key).untold.insert(node);
    site_.send(node, wire::ForgetDataset{key});
  }
}

void Datasets::forget(const Key& key) {
  if (key.is_path()) return;
  tombstones_.try_emplace(key, Tombstone{site_.now() + site_.settings().orphan_time, {}});
  if (Dataset* dataset = find_dataset(key)) dataset->drop(freed_error());
  if (auto keeper = keepers_.extract(key)) keeper.mapped().tell_freed();
}

void Datasets::send_copies(const Address& to, wire::Tag number) {
  for (const Dataset& dataset : std::views::values(datasets_)) {
    if (dataset.is_whole()) dataset.send_copy(to, number);
  }
  site_.send(to, wire::DatasetList{number});
}

// A free that only this node knows of would be lost with it, so that is not called a success.
void Datasets::finish_rounds() {
  std::erase_if(rounds_, [&](const auto& entry) {
    const auto& [worker, tag] = entry.first;
    const Round& round = entry.second;
    const bool is_alone = round.freed && round.answers <= 1 && !round.awaited.empty();
    const Beats limit = is_alone ? site_.patience() : kAnswerWithin;
    if (!round.awaited.empty() && site_.beats() - round.began < limit) return false;
    if (!round.freed) {
      site_.reply(worker, wire::DatasetList{tag}, round.copies);
    } else if (is_alone) {
      site_.reject(worker, tag,
                   {ErrorCode::kNodeUnreachable,
                    fmt::format("no other node answers {}, which will go on telling them",
                                site_.self().to_string())});
    } else {
      site_.reply(worker, wire::Done{tag});
    }
    return true;
  });
}

// Memory.

Layer::Usage Datasets::usage() const {
  Usage usage{.read_bytes = read_bytes_};
  for (const Dataset& dataset : std::views::values(datasets_)) {
    usage.count += dataset.is_whole() ? 1 : 0;
    usage.primaries += dataset.is_primary() ? 1 : 0;
    usage.bytes += dataset.room_bytes();
    usage.evictable_bytes += dataset.is_evictable() ? dataset.room_bytes() : 0;
  }
  return usage;
}

bool Datasets::has_room_for_primary(std::uint64_t room) const {
  const std::uint64_t available = site_.core().admission().obtainable_by_spilling() +
                                  images_.returning_bytes() + usage().evictable_bytes;
  return room <= available && site_.core().store().is_within_quota(images_.owner(), room);
}

bool Datasets::reclaim(std::uint64_t bytes, std::uint64_t least) {
  const std::uint64_t available = images_.returning_bytes() + usage().evictable_bytes;
  if (available == 0 || available < least) return false;
  bytes_to_reclaim_ = std::max(bytes_to_reclaim_, bytes);
  return true;
}

// The least recently used go first.
void Datasets::evict() {
  const std::uint64_t wanted = std::exchange(bytes_to_reclaim_, 0);
  std::uint64_t returning = images_.returning_bytes();
  if (returning >= wanted) return;
  std::multimap<Time, Key> by_age;
  for (const auto& [key, dataset] : datasets_) {
    if (dataset.is_evictable()) by_age.emplace(dataset.last_use(), key);
  }
  for (auto oldest = by_age.begin(); oldest != by_age.end() && returning < wanted; ++oldest) {
    Dataset& dataset = dataset_for(oldest->second);
    returning += dataset.room_bytes();
    dataset.drop({});
  }
}

// Time.

bool Datasets::flush() {
  const bool is_beat_due = site_.now() >= next_beat_;
  if (is_beat_due) beat();
  if (std::exchange(was_draining_, site_.is_draining()) != was_draining_) {
    for (const Key& key : std::views::keys(datasets_)) changed_.insert(key);
  }
  if (bytes_to_reclaim_ > 0) evict();
  const bool has_changes = !changed_.empty();
  for (const Key& key : std::exchange(changed_, {})) advance(key);
  finish_rounds();
  const bool has_spoken = images_.flush();
  const bool is_busy =
      has_changes || !asked_again_.empty() || !rounds_.empty() || !tombstones_.empty();
  if (is_busy && next_beat_ == kNever) next_beat_ = site_.now() + site_.beat_length();
  return is_beat_due || has_changes || has_spoken || !changed_.empty();
}

void Datasets::advance(const Key& key) {
  if (const auto found = datasets_.find(key); found != datasets_.end()) {
    found->second.advance();
    if (found->second.is_gone()) datasets_.erase(found);
  }
  if (const auto found = keepers_.find(key); found != keepers_.end()) {
    found->second.advance();
    if (found->second.is_idle()) keepers_.erase(found);
  }
}

// The beats stop when nothing has changed since the last, and nothing is waited for.
void Datasets::beat() {
  site_.beat();
  asked_again_.clear();
  next_beat_ = images_.is_removing() ? site_.now() + site_.beat_length() : kNever;
  for (auto& [key, dataset] : datasets_) {
    if (!dataset.needs_beats()) continue;
    dataset.on_beat();
    changed_.insert(key);
  }
  for (auto& [key, keeper] : keepers_) {
    keeper.on_beat();
    changed_.insert(key);
  }
  if (site_.beats() % kBetweenForgets != 0) return;
  std::erase_if(tombstones_, [&](const auto& entry) { return entry.second.until <= site_.now(); });
  for (const auto& [key, tombstone] : tombstones_) {
    for (const Address& node : tombstone.untold) site_.send(node, wire::ForgetDataset{key});
  }
}

}  // namespace plasmid::datasets
