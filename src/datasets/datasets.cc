#include "datasets/datasets.h"

#include <fmt/core.h>

#include <ranges>

#include "wire/repair_messages.h"

namespace plasmid::datasets {
namespace {

constexpr std::size_t kKeysInSlice = 256;
constexpr Duration kBetweenSlices = std::chrono::milliseconds(1);

}  // namespace

Datasets::Datasets(Core& core, FileHost& files)
    : site_(core),
      images_(site_, core.attach(*this), files, [this](const Key& key) { changed_.insert(key); }) {
  core.admission().set_reclaimer(*this);
}

Dataset& Datasets::dataset_for(const Key& key) {
  changed_.insert(key);
  return datasets_.try_emplace(key, site_, images_, ledger_, key).first->second;
}

Dataset* Datasets::find_dataset(const Key& key) {
  return datasets_.contains(key) ? &dataset_for(key) : nullptr;
}

Keeper* Datasets::find_keeper(const Key& key) {
  const auto found = keepers_.find(key);
  if (found == keepers_.end()) return nullptr;
  changed_.insert(key);
  return &found->second;
}

// What other nodes say.

bool Datasets::on_peer_message(const Address& from, const wire::Message& message) {
  if (bool* is_refused = find_in(broken_, from)) *is_refused = false;  // It is back.
  site_.on_heard(from);
  return wire::DatasetPeerKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::In<Status>& status) { return on_status(from, status); },
          [&](const wire::DatasetPoll& poll) { on_poll(from, poll); },
          [&](const wire::AskIfFreed& request) { answer_if_freed(from, request.key); },
          [&](const wire::In<Advice>& advice) {
            Dataset* dataset = find_dataset(advice.key);
            if (dataset != nullptr && advice.is_declined != 0) ask_if_freed(advice.key);
            return dataset == nullptr || dataset->on_advice(from, advice);
          },
          [&](const wire::KeepDataset& keep) { on_keep(from, keep); },
          [&](const wire::DeclineDataset& decline) {
            if (Keeper* keeper = find_keeper(decline.key)) keeper->on_decline(from, decline.room);
          },
          [&](const wire::AskForLeads& question) {
            if (!answer_if_freed(from, question.key)) inquests_.on_ask(from, question);
          },
          [&](const wire::In<wire::DatasetLeads>& leads) {
            if (Keeper* keeper = find_keeper(leads.key)) keeper->on_leads(leads);
          },
          [&](const wire::In<wire::ReleaseDataset>& hint) {
            if (Dataset* dataset = find_dataset(hint.key)) dataset->on_release(hint);
          },
          [&](const wire::AskToVouch& request) { on_ask_to_vouch(from, request); },
          [&](const wire::Vouch& answer) {
            if (Dataset* dataset = find_dataset(answer.key)) dataset->on_vouch(from, answer);
          },
          [&](const wire::ForgetDataset& request) { on_forget(from, request); },
          [&](const wire::DatasetForgotten& answer) { on_forgotten(from, answer); },
          [&](const wire::FreeSettled& settled) { unpin(settled.key); },
          [&](const wire::ListDatasets& request) { listings_.send_page(from, request); },
          [&](const wire::In<wire::DatasetCopy>& copy) { listings_.on_copy(from, copy); },
          [&](const wire::In<wire::DatasetList>& end) { listings_.on_end_of_page(from, end); },
      });
}

bool Datasets::answer_if_freed(const Address& from, const Key& key) {
  if (!tombstones_.contains(key)) return false;
  site_.send(from, Status{.key = key, .stage = Status::Stage::kFreed});
  return true;
}

bool Datasets::on_status(const Address& from, const wire::In<Status>& status) {
  const Key& key = status.key;
  inquests_.on_status(from, status);
  if (status.stage == Status::Stage::kFreed) {
    if (key.is_path()) return false;
    forget(key);
    return true;
  }
  if (answer_if_freed(from, key)) return true;
  Dataset* dataset = find_dataset(key);
  if (dataset != nullptr) dataset->on_heard(from, status);
  if (status.role == Role::kProvisional && status.asks != Status::Asks::kNothing &&
      (dataset == nullptr || !dataset->is_putting())) {
    site_.send(from, wire::ReleaseDataset{key});  // The put is over, or was an earlier life's.
    return true;
  }
  if (status.asks == Status::Asks::kNothing && !keepers_.contains(key)) return true;
  if (!keepers_.contains(key) && !loans_.has(key) && !Keeper::take_heap(site_, from, status)) {
    if (from == site_.self()) loans_.ask(key);
    site_.send(from, Advice{.key = key, .is_declined = 1});
    return true;
  }
  changed_.insert(key);
  return keepers_.try_emplace(key, site_, key).first->second.on_status(from, status);
}

void Datasets::on_poll(const Address& from, const wire::DatasetPoll& poll) {
  if (answer_if_freed(from, poll.key)) return;
  const Room room = poll.key.is_path() ? Room::kAmple : room_for_primary(poll.key, poll.need);
  if (const auto found = datasets_.find(poll.key); found != datasets_.end()) {
    // The store drops a copy that a peer has found damaged, and tells this layer nothing.
    if (found->second.is_damaged()) changed_.insert(poll.key);
    return found->second.send_status(from, room, poll.number);
  }
  site_.send(from, Status{.key = poll.key,
                          .is_draining = site_.is_draining(),
                          .room = room,
                          .rack = site_.settings().rack});
}

void Datasets::on_keep(const Address& from, const wire::KeepDataset& keep) {
  if (keep.key.is_path() || answer_if_freed(from, keep.key)) return;
  if (site_.is_draining()) return site_.send(from, wire::DeclineDataset{keep.key});
  const Room room = room_for_primary(keep.key, keep.need);
  if (room > std::min(keep.worst_room, Room::kBusy)) {
    return site_.send(from, wire::DeclineDataset{keep.key, room});
  }
  dataset_for(keep.key).on_keep(from, keep);
}

void Datasets::on_ask_to_vouch(const Address& from, const wire::AskToVouch& request) {
  if (answer_if_freed(from, request.key)) return;
  Dataset* dataset = find_dataset(request.key);
  if (dataset != nullptr) return dataset->on_ask_to_vouch(from, request.question);
  site_.send(from, wire::Vouch{request.key, request.question, 0});
}

void Datasets::tell_of_broken(const BrokenLinks& links, const Key& key) {
  if (const auto keeper = keepers_.find(key); keeper != keepers_.end())
    keeper->second.on_broken(links);
  if (Dataset* dataset = find_dataset(key)) dataset->on_broken(links);
  changed_.insert(key);
}

void Datasets::tell_the_rest_of_broken_links() {
  const BrokenLinks links = std::exchange(broken_, {});
  for (auto& [key, keeper] : keepers_) {
    if (!awaited_.contains(key) && keeper.on_broken(links)) schedule_.add(key, site_.beats());
  }
  for (auto& [key, dataset] : datasets_) {
    if (!awaited_.contains(key) && dataset.on_broken(links)) schedule_.add(key, site_.beats());
  }
}

// A broken link says nothing about the node: two nodes that dial each other at once break one. So
// what it may have lost is sent again, though only once in a beat, since a dial can fail at once.
// After a further reset, keys repeat their messages by themselves, but frees and listings would
// not.
void Datasets::on_reset(const Address& peer, Cause cause) {
  const bool is_refused = cause == Cause::kRefused;
  if (is_refused) site_.on_refused(peer);
  if (!is_refused && !asked_again_.insert(peer).second) {
    reset_again_.insert(peer);
    return;
  }
  broken_[peer] = is_refused;
  const BrokenLinks link{{peer, is_refused}};
  for (const Key& key : awaited_) tell_of_broken(link, key);
  tell_frees_and_listings_of_reset(peer, is_refused);
}

void Datasets::tell_frees_and_listings_of_reset(const Address& peer, bool is_refused) {
  for (Free& free : std::views::values(frees_)) {
    if (is_refused && free.awaited.erase(peer) > 0 && site_.is_member(peer)) {
      free.refusing.insert(peer);
    }
    if (free.awaited.contains(peer)) tell_of_free(free.key, {peer});
  }
  listings_.on_reset(peer, is_refused);
}

// What workers say.

bool Datasets::on_worker_message(OwnerId worker, const wire::Message& message) {
  return wire::DatasetRequestKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::In<wire::OpenDataset>& open) { return on_open(worker, open); },
          [&](const wire::DatasetProgress& progress) { return on_progress(worker, progress); },
          [&](const wire::WithdrawPut& put) { on_withdraw({worker, put.tag}); },
          [&](const wire::DrainDatasets& request) { on_drain(worker, request); },
          [&](const wire::FreeDataset& free) { return on_free({worker, free.tag}, free.key); },
          [&](const wire::ListDatasets& list) { return listings_.on_request({worker, list.tag}); },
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
  use.asked_at = site_.now();
  use.shape = std::move(shape);
  use.verify = open.verify != 0;
  if (!must_wait_its_turn(use)) wait_for_dataset(use);
  return true;
}

bool Datasets::must_wait_its_turn(const Use& use) {
  const auto found = datasets_.find(use.key);
  if (found == datasets_.end() || !found->second.is_whole() || use.is_put()) return false;
  const auto turn =
      turns_.try_emplace({use.worker, use.tag}, site_.core().admission(), found->second).first;
  if (!turn->second.has_come()) return true;
  turns_.erase(turn);
  return false;
}

// An open whose copy has been evicted or freed is in nobody's way.
void Datasets::end_turns() {
  for (auto next = turns_.begin(); next != turns_.end();) {
    const auto turn = next++;
    Use& use = uses_.at(turn->first);
    const auto found = datasets_.find(use.key);
    if (!turn->second.has_come() && found != datasets_.end() && found->second.is_whole()) continue;
    turns_.erase(turn);
    wait_for_dataset(use);
  }
}

bool Datasets::on_progress(OwnerId worker, const wire::DatasetProgress& progress) {
  const auto found = uses_.find({worker, progress.tag});
  if (found == uses_.end() || turns_.contains(found->first)) return false;
  read_bytes_ += progress.read_bytes;
  Use& use = found->second;
  if (const auto since = std::exchange(use.stalled_since, std::nullopt)) {
    if (Dataset* dataset = find_dataset(use.key)) dataset->on_loader_back(site_.beats() - *since);
  }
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
  // Not when it is answered: by then the gate that it has just passed may have closed.
  use.let_in_at = site_.core().admission().closings();
  dataset_for(use.key).add_waiter(use);
}

std::optional<Error> Datasets::objection_to_put(const Use& use) const {
  if (site_.is_draining()) {
    return not_sent({ErrorCode::kNodeUnreachable, Cause::kDraining, site_.self()});
  }
  const Need need = need_of(use.shape);
  if (is_within_quota(need)) return {};
  return Error{ErrorCode::kStoreFull,
               fmt::format("no room for {} on {}: datasets keep {} there, of a --quota of {}; free "
                           "some of them",
                           format_size(need.quota), site_.self().to_string(),
                           format_size(ledger_.totals().quota_bytes),
                           format_size(site_.settings().quota_bytes))};
}

void Datasets::on_withdraw(const RequestId& id) {
  const auto use = uses_.find(id);
  if (use == uses_.end() || !use->second.is_put()) return;
  if (use->second.image) free_everywhere(use->second.key);
  end_use(use);
}

void Datasets::on_drain(OwnerId worker, const wire::DrainDatasets& request) {
  if (!site_.is_draining()) {
    return site_.reject(worker, request.tag,
                        {ErrorCode::kCancelled,
                         fmt::format("the drain of {} was cancelled", site_.self().to_string())});
  }
  const Drains::Verdict verdict =
      drains_.poll({worker, request.tag}, request.is_all_else_gone != 0);
  if (verdict.has_begun_a_pass) schedule_all_datasets();
  site_.reply(worker, wire::Undrained{request.tag, verdict.unconfirmed, site_.drain_gains()});
}

std::uint64_t Datasets::poll_drain(bool is_all_else_gone) {
  const Drains::Verdict verdict = drains_.poll({}, is_all_else_gone);
  if (verdict.has_begun_a_pass) schedule_all_datasets();
  return verdict.unconfirmed;
}

void Datasets::on_cancel(OwnerId worker, wire::Tag tag) {
  if (const auto use = uses_.find({worker, tag}); use != uses_.end()) end_use(use);
  frees_.erase({worker, tag});
  listings_.end({worker, tag});
  drains_.end({worker, tag});
}

void Datasets::on_worker_removed(OwnerId worker) {
  auto use = uses_.lower_bound({worker, 0});
  while (use != uses_.end() && use->first.first == worker) end_use(use++);
  std::erase_if(frees_, [&](const auto& free) { return free.first.first == worker; });
  listings_.end_all_of(worker);
  drains_.end_all_of(worker);
}

void Datasets::end_use(std::map<RequestId, Use>::iterator use) {
  const Key key = use->second.key;
  Dataset* dataset = find_dataset(key);
  if (dataset != nullptr && use->second.image) {
    site_.core().admission().on_shared_use_ended(!dataset->is_kept(), use->second.let_in_at);
  }
  turns_.erase(use->first);
  uses_.erase(use);
  if (dataset != nullptr) dataset->touch();
}

// Nobody has the name of a put that did not succeed, so nobody else could free it.
void Datasets::end_put_if_failed(const Key& key, Dataset& dataset) {
  if (!dataset.has_put_failed()) return;
  dataset.end_put() ? free_everywhere(key) : dataset.drop(freed_error());
}

// Memory.

bool Datasets::reclaim(std::uint64_t bytes, std::uint64_t least, Store::Evicts /*evicts*/) {
  const std::uint64_t available = images_.returning_bytes() + ledger_.totals().evictable_bytes;
  if (available == 0 || available < least) return false;
  bytes_to_reclaim_ = std::max(bytes_to_reclaim_, bytes);
  return true;
}

void Datasets::doubt_after_a_loss() {
  const std::uint64_t round = site_.core().transfer().promotion_gate().round();
  if (std::exchange(round_, round) == round) return;
  for (auto& [key, dataset] : datasets_) {
    if (dataset.doubt()) schedule_.add(key, site_.beats());
  }
}

// Admission asks again when a slice has come back.
void Datasets::evict() {
  const std::uint64_t wanted = std::exchange(bytes_to_reclaim_, 0);
  for (std::size_t left = kKeysInSlice; left > 0 && images_.returning_bytes() < wanted; --left) {
    const std::optional<Key> oldest = ledger_.least_recently_used();
    if (!oldest) break;
    dataset_for(*oldest).drop({});
  }
}

// Time.

bool Datasets::flush() {
  const bool is_beat_due = site_.now() >= next_beat_;
  if (is_beat_due) beat();
  if (std::exchange(was_draining_, site_.is_draining()) != was_draining_) {
    if (!was_draining_) drains_.end_all();
    schedule_all_datasets();
  }
  std::ignore = site_.core().store().take_changed_images();
  doubt_after_a_loss();
  if (site_.now() >= next_slice_) visit_slice();
  if (bytes_to_reclaim_ > 0) evict();
  end_turns();
  while (const std::optional<Key> key = loans_.grant(site_.beats())) {
    changed_.insert(*key);
    if (Dataset* dataset = find_dataset(*key)) dataset->become_own_keeper();
  }
  if (site_.now() >= rest_ends_) {
    changed_.merge(std::exchange(resting_, {}));
    rest_ends_ = kNever;
  }
  const bool has_changes = !changed_.empty();
  for (const Key& key : std::exchange(changed_, {})) advance(key);
  finish_frees();
  listings_.flush();
  const bool has_spoken = images_.flush();
  const bool is_busy = !awaited_.empty() || !schedule_.is_empty() || !broken_.empty() ||
                       !frees_.empty() || listings_.is_waiting() || !tombstones_.empty() ||
                       images_.is_removing() || !inquests_.idle();
  if (is_busy && next_beat_ == kNever) next_beat_ = site_.now() + site_.beat_length();
  return is_beat_due || has_changes || has_spoken || !changed_.empty();
}

Time Datasets::deadline() const {
  const Time slice = schedule_.has_due(site_.beats()) ? next_slice_ : kNever;
  return std::min({next_beat_, slice, rest_ends_, images_.deadline()});
}

void Datasets::advance(const Key& key) {
  bool is_awaited = false;
  bool is_accounted_for = true;
  Beats next = kNoBeat;
  if (const auto found = datasets_.find(key); found != datasets_.end()) {
    Dataset& dataset = found->second;
    end_put_if_failed(key, dataset);
    dataset.advance();
    if (dataset.has_put_failed()) changed_.insert(key);
    if (dataset.is_gone()) {
      datasets_.erase(found);
    } else {
      is_awaited = dataset.is_awaited();
      is_accounted_for = dataset.is_accounted_for();
      next = dataset.next_beat();
    }
  }
  if (loans_.end_if_due(key, is_accounted_for, site_.beats())) keepers_.erase(key);
  const auto found = keepers_.find(key);
  if (found != keepers_.end() && site_.now() < found->second.rests_until()) {
    resting_.insert(key);
    rest_ends_ = std::min(rest_ends_, found->second.rests_until());
    return;
  }
  if (found != keepers_.end()) {
    Keeper& keeper = found->second;
    keeper.advance();
    if (keeper.is_idle()) {
      keepers_.erase(found);
    } else {
      is_awaited = is_awaited || keeper.is_awaited();
      next = std::min(next, keeper.next_beat());
    }
  }
  if (is_awaited) {
    awaited_.insert(key);
  } else {
    awaited_.erase(key);
    schedule_.add(key, next);
  }
}

// The beats stop when nothing is waited for.
void Datasets::beat() {
  site_.beat();
  inquests_.on_beat();
  asked_again_.clear();
  next_beat_ = kNever;
  if (!broken_.empty()) tell_the_rest_of_broken_links();
  for (const Address& peer : std::exchange(reset_again_, {})) {
    tell_frees_and_listings_of_reset(peer, false);
  }
  for (const Key& key : awaited_) visit(key);
  for (const Free& free : std::views::values(frees_)) tell_of_free(free.key, free.refusing);
  for (const Key& key : site_.census_turns().begin_beat(site_.members().size())) visit(key);
  expire_tombstones();
}

void Datasets::schedule_all_datasets() {
  for (const Key& key : std::views::keys(datasets_)) {
    if (!key.is_path()) schedule_.add(key, site_.beats());
  }
}

void Datasets::visit_slice() {
  for (std::size_t left = kKeysInSlice; schedule_.has_due(site_.beats()); --left) {
    if (left == 0) {
      next_slice_ = site_.now() + kBetweenSlices;
      return;
    }
    visit(schedule_.take());
  }
}

void Datasets::visit(const Key& key) {
  changed_.insert(key);
  if (const auto found = datasets_.find(key); found != datasets_.end()) found->second.on_beat();
  if (const auto found = keepers_.find(key); found != keepers_.end()) found->second.on_beat();
  repeat_free(key);
}

}  // namespace plasmid::datasets
