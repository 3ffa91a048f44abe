#include "datasets/core/datasets.h"

#include <fmt/core.h>

#include <ranges>

#include "jobs/jobs.h"
#include "ownership/holder/shares.h"
#include "requests/store_full.h"

namespace plasmid::datasets {
namespace {

constexpr std::size_t kKeysInSlice = 256;
constexpr Duration kBetweenSlices = std::chrono::milliseconds(1);

}  // namespace

Datasets::Datasets(Core& core, FileHost& files)
    : site_(core),
      images_(site_, core.attach(*this), files, [this](const Key& key) { changed_.insert(key); }) {
  core.admission().set_reclaimer(*this);
  core.transfer().set_image_maker(*this);
}

Dataset& Datasets::dataset_for(const Key& key) {
  changed_.insert(key);
  std::unique_ptr<Dataset>& dataset = datasets_[key];
  if (!dataset && key.is_path())
    dataset = std::make_unique<PathDataset>(site_, images_, ledger_, key);
  if (!dataset) dataset = std::make_unique<NamedDataset>(site_, images_, ledger_, key);
  return *dataset;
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
  return wire::DatasetPeerKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::In<Status>& status) { return on_status(from, status); },
          [&](const wire::DatasetPoll& poll) { on_poll(from, poll); },
          [&](const wire::In<Advice>& advice) {
            auto* path = find_as<PathDataset>(advice.key);
            return path == nullptr || path->on_advice(from, advice);
          },
          [&](const wire::AskForLeads& question) { inquests_.on_ask(from, question); },
          [&](const wire::In<wire::DatasetLeads>& leads) {
            if (Keeper* keeper = find_keeper(leads.key)) keeper->on_leads(leads);
            if (auto* named = find_as<NamedDataset>(leads.key)) named->on_leads(leads);
          },
          [&](const wire::ListDatasets& request) { listings_.send_page(from, request); },
          [&](const wire::In<wire::DatasetCopy>& copy) { listings_.on_copy(from, copy); },
          [&](const wire::In<wire::DatasetList>& end) { listings_.on_end_of_page(from, end); },
      });
}

bool Datasets::on_status(const Address& from, const wire::In<Status>& status) {
  const Key& key = status.key;
  inquests_.on_status(from, status);
  Dataset* dataset = find_dataset(key);
  if (dataset != nullptr && !dataset->on_status(from, status)) return false;
  if (!key.is_path() || (status.asks == Asks::kNothing && !keepers_.contains(key))) return true;
  changed_.insert(key);
  return keepers_.try_emplace(key, site_, key).first->second.on_status(from, status);
}

void Datasets::on_poll(const Address& from, const wire::DatasetPoll& poll) {
  const auto found = datasets_.find(poll.key);
  if (found == datasets_.end()) return site_.send(from, Status{.key = poll.key});
  // Nothing tells this layer when a peer has found a path's copy damaged.
  if (found->second->is_damaged()) changed_.insert(poll.key);
  found->second->send_status(from);
}

void Datasets::take(ImageOrder& order) {
  const Ref& ref = order.offer.ref;
  const Key key = wire::name_of(ref.id, ref.owner_node);
  if (key.is_path() || ref.id.number > wire::kLastImageNumber) {
    return order.answer({ErrorCode::kInvalidArgument, Cause::kWrongRef, site_.self()});
  }
  dynamic_cast<NamedDataset&>(dataset_for(key)).add_order(order);
}

void Datasets::on_ended(const ImageOrder& order) {
  const Ref& ref = order.offer.ref;
  auto* named = find_as<NamedDataset>(wire::name_of(ref.id, ref.owner_node));
  if (order.is_interrupted) named->linger(order);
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
    if (!awaited_.contains(key) && dataset->on_broken(links)) schedule_.add(key, site_.beats());
  }
}

// A broken link says nothing about the node: two nodes that dial each other at once break one. So
// what it may have lost is sent again, though only once in a beat, since a dial can fail at once.
// After a further reset, keys repeat their messages by themselves, but listings would not.
void Datasets::on_reset(const Address& peer, Cause cause) {
  const bool is_refused = cause == Cause::kRefused;
  if (!is_refused && !asked_again_.insert(peer).second) {
    reset_again_.insert(peer);
    return;
  }
  broken_[peer] = is_refused;
  const BrokenLinks link{{peer, is_refused}};
  for (const Key& key : awaited_) tell_of_broken(link, key);
  listings_.on_reset(peer, is_refused);
}

// What workers say.

bool Datasets::on_worker_message(OwnerId worker, const wire::Message& message) {
  return wire::DatasetRequestKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::In<wire::OpenDataset>& open) { return on_open(worker, open); },
          [&](const wire::DatasetProgress& progress) { return on_progress(worker, progress); },
          [&](const wire::FreeDataset& free) { return on_free(worker, free); },
          [&](const wire::ListDatasets& list) {
            return listings_.on_request({worker, list.tag}, list.is_hasty != 0);
          },
      });
}

bool Datasets::on_open(OwnerId worker, const wire::In<wire::OpenDataset>& open) {
  wire::Shape shape{{open.items.begin(), open.items.end()}, open.unpacked_bytes};
  const bool may_load = open.key.is_path() || !shape.parts.empty();
  if (open.only_checks != 0 ? !shape.parts.empty() : may_load && !shape.is_sound()) return false;
  const auto [entry, is_new] = uses_.try_emplace({worker, open.tag});
  if (!is_new) return false;
  Use& use = entry->second;
  use.worker = worker;
  use.tag = open.tag;
  use.key = open.key;
  use.asked_at = site_.now();
  use.shape = std::move(shape);
  use.verify = open.verify != 0;
  use.only_checks = open.only_checks != 0;
  use.batch = open.batch;
  use.has_more = open.has_more != 0;
  if (use.only_checks || !must_wait_its_turn(use)) wait_for_dataset(use);
  return true;
}

bool Datasets::must_wait_its_turn(const Use& use) {
  const auto found = datasets_.find(use.key);
  if (found == datasets_.end() || !found->second->is_whole() || use.is_put()) return false;
  const auto turn =
      turns_.try_emplace({use.worker, use.tag}, site_.core().admission(), *found->second).first;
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
    if (!turn->second.has_come() && found != datasets_.end() && found->second->is_whole()) continue;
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
    if (auto* path = find_as<PathDataset>(use.key)) path->on_loader_back(site_.beats() - *since);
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
  if (objection) return site_.reject(use.worker, use.tag, *objection);
  // Not when it is answered: by then the gate that it has just passed may have closed.
  use.let_in_at = site_.core().admission().closings();
  dataset_for(use.key).add_waiter(use);
}

std::optional<Error> Datasets::objection_to_put(const Use& use) const {
  const auto found = datasets_.find(use.key);
  if (found != datasets_.end() && !found->second->is_gone()) {
    return Error{ErrorCode::kInvalidArgument, "a put needs a new name"};
  }
  const Need need = need_of(use.shape);
  if (site_.is_draining() || ledger_.is_within(site_.settings().quota_bytes, need)) return {};
  return Error{ErrorCode::kStoreFull,
               fmt::format("no room for {} on {}: datasets keep {} there, of a --quota of {}; free "
                           "some of them",
                           format_size(need.quota), site_.self().to_string(),
                           format_size(ledger_.totals().quota_bytes),
                           format_size(site_.settings().quota_bytes))};
}

// A drain saves whatever is sealed on other nodes for good, so nothing is sealed before the whole
// batch is here. The worker then gets the answer to a seal, and goes on as usual.
void Datasets::on_put_loaded(Use& last) {
  if (std::exchange(last.is_loaded, true)) return;
  if (last.has_more) return site_.reply(last.worker, wire::Done{last.tag});
  std::vector<NamedDataset*> batch;
  const OwnerId share = wire::named_by(last.key).share.owner;
  const auto first = uses_.lower_bound({last.worker, last.batch != 0 ? 0 : last.tag});
  for (auto& [id, use] : std::ranges::subrange(first, uses_.upper_bound({last.worker, last.tag}))) {
    if (use.batch != last.batch) continue;
    auto* named = batch.emplace_back(find_as<NamedDataset>(use.key));
    if (named == nullptr || named->loaded_put() != &use || batch.size() > wire::kMostItems ||
        wire::named_by(use.key).share.owner != share) {
      last.unlink();
      changed_.insert(last.key);
      return site_.reject(last.worker, last.tag,
                          {ErrorCode::kSystem, "it cannot be saved together with the others"});
    }
  }
  std::vector<Ref> refs(batch.size());
  std::vector<Pin> copies(batch.size());
  for (std::size_t i = 0; i < batch.size(); ++i) std::tie(refs[i], copies[i]) = batch[i]->seal();
  Worker& worker = *site_.core().workers().at(last.worker);
  if (worker.owner() != nullptr) worker.save_here(last.tag, refs, copies);
  for (NamedDataset* named : batch) named->touch();
}

// It is the free of a job's object.
bool Datasets::on_free(OwnerId worker, const wire::FreeDataset& free) {
  if (free.key.is_path()) return false;
  const wire::Named named = wire::named_by(free.key);
  const Share& share = site_.core().transfer().roster().shares().learn(named.share);
  Buffer request;
  wire::append(request, wire::Free{share.route(), free.tag}, std::array{named.number});
  Bytes bytes = request;
  return site_.core().on_worker_message(worker, *wire::take_message(bytes));
}

void Datasets::on_cancel(OwnerId worker, wire::Tag tag) {
  if (const auto use = uses_.find({worker, tag}); use != uses_.end()) end_use(use);
  listings_.end({worker, tag});
}

void Datasets::on_worker_removed(OwnerId worker) {
  auto use = uses_.lower_bound({worker, 0});
  while (use != uses_.end() && use->first.first == worker) end_use(use++);
  listings_.end_all_of(worker);
}

void Datasets::end_use(std::map<RequestId, Use>::iterator use) {
  const Key key = use->second.key;
  Dataset* dataset = find_dataset(key);
  if (dataset != nullptr && use->second.image) {
    site_.core().admission().on_shared_use_ended(dataset->could_yield_room(),
                                                 use->second.let_in_at);
  }
  turns_.erase(use->first);
  uses_.erase(use);
  if (dataset != nullptr) dataset->touch();
}

// Memory.

bool Datasets::reclaim(std::uint64_t bytes, std::uint64_t least) {
  const std::uint64_t available = images_.returning_bytes() + ledger_.totals().evictable_bytes;
  if (available < least) {
    const Spiller& spiller = site_.core().tools().spiller;
    // A write has just ended, and this layer has yet to count that image.
    if (ledger_.totals().in_writing > spiller.images_in_writing()) return true;
    if (available + ledger_.spillable_bytes(spiller.room_to_try()) < least) return false;
    images_.ask_to_spill(least - available);
    return !spiller.is_failing();
  }
  if (available == 0) return false;
  bytes_to_reclaim_ = std::max(bytes_to_reclaim_, bytes);
  return true;
}

// Offers, handovers and frees change the copies of puts.
void Datasets::follow_store() {
  for (const ObjectId& id : site_.core().store().take_changed_images()) {
    const Share* share = site_.core().transfer().roster().shares().find(id.owner);
    if (share != nullptr) changed_.insert(wire::name_of(id, share->owner_node));
  }
}

void Datasets::follow_jobs() {
  for (const JobId job : site_.core().tools().jobs->ledger().ended_since(ends_seen_)) {
    Key first;
    copy_bytes(bytes_of(job), std::as_writable_bytes(std::span(first.digest)));
    for (auto next = datasets_.lower_bound(first);
         next != datasets_.end() && job_in(next->first) == job; ++next)
      changed_.insert(next->first);
  }
}

// Admission asks again when a slice has come back.
void Datasets::evict() {
  const std::uint64_t wanted = std::exchange(bytes_to_reclaim_, 0);
  for (std::size_t left = kKeysInSlice; left > 0 && images_.returning_bytes() < wanted; --left) {
    const std::optional<Key> oldest = ledger_.least_recently_used();
    if (!oldest) break;
    dataset_for(*oldest).evict();
  }
}

// Images may take the room to read back while the disk has room for them. They are then written at
// once, since other things may fill it.
void Datasets::spill() {
  const Spiller& spiller = site_.core().tools().spiller;
  std::uint64_t wanted = images_.take_bytes_to_spill();
  if (ledger_.totals().spillable_bytes == 0) return;
  const bool clears_headroom = site_.now() >= clears_headroom_at_ &&
                               spiller.images_in_writing() == 0 &&
                               !images_.leaves_room_to_read(images_.kept_bytes());
  if (clears_headroom) wanted = std::max<std::uint64_t>(wanted, 1);
  if (wanted == 0) return;
  const std::vector<Key> keys = ledger_.choose_to_spill(wanted, spiller.room_to_try()).keys;
  for (const Key& key : keys | std::views::take(kKeysInSlice)) dataset_for(key).spill();
  if (spiller.images_in_writing() == 0) clears_headroom_at_ = site_.now() + site_.beat_length();
}

// Time.

bool Datasets::flush() {
  const bool is_beat_due = site_.now() >= next_beat_;
  if (is_beat_due) beat();
  follow_store();
  follow_jobs();
  if (site_.now() >= next_slice_) visit_slice();
  if (bytes_to_reclaim_ > 0) evict();
  spill();
  end_turns();
  if (site_.now() >= rest_ends_) {
    changed_.merge(std::exchange(resting_, {}));
    rest_ends_ = kNever;
  }
  const bool has_changes = !changed_.empty();
  for (const Key& key : std::exchange(changed_, {})) advance(key);
  listings_.flush();
  const bool has_spoken = images_.flush();
  follow_store();
  const bool is_busy = !awaited_.empty() || !schedule_.is_empty() || !broken_.empty() ||
                       listings_.is_waiting() || images_.is_removing() || !inquests_.idle();
  if (is_busy && next_beat_ == kNever) next_beat_ = site_.now() + site_.beat_length();
  return is_beat_due || has_changes || has_spoken || !changed_.empty();
}

Time Datasets::deadline() const {
  const Time slice = schedule_.has_due(site_.beats()) ? next_slice_ : kNever;
  return std::min({next_beat_, slice, rest_ends_, images_.deadline()});
}

void Datasets::advance(const Key& key) {
  bool is_awaited = false;
  Beats next = kNoBeat;
  if (const auto found = datasets_.find(key); found != datasets_.end()) {
    Dataset& dataset = *found->second;
    dataset.advance();
    auto* named = dynamic_cast<NamedDataset*>(&dataset);
    if (Use* put = named != nullptr ? named->loaded_put() : nullptr) on_put_loaded(*put);
    if (dataset.is_gone()) {
      datasets_.erase(found);
    } else {
      is_awaited = dataset.is_wanted();
      next = dataset.next_beat();
    }
  }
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
  for (const Address& peer : std::exchange(reset_again_, {})) listings_.on_reset(peer, false);
  for (const Key& key : awaited_) visit(key);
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
  if (const auto found = datasets_.find(key); found != datasets_.end()) found->second->on_beat();
  if (const auto found = keepers_.find(key); found != keepers_.end()) found->second.on_beat();
}

}  // namespace plasmid::datasets
