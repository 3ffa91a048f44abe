#include "datasets/dataset.h"

#include <fmt/core.h>

namespace plasmid::datasets {
namespace {

using Asks = Status::Asks;
using Stage = Image::Stage;
using Step = Advice::Step;

// A holder's reports are how a keeper notices a lost primary, and how a holder that was away hears
// of a free.
constexpr Beats kPrimaryReportsEvery = 10;
constexpr Beats kCacheReportsEvery = 40;
constexpr std::size_t kKeepersTried = 16;

}  // namespace

void Dataset::add_waiter(Use& use) {
  use.since = site_.beats();
  waiters_.push_back(use);
  is_primary_ = is_primary_ || use.is_put();
}

void Dataset::on_progress(Use& loader, bool has_finished) {
  search_.last_progress = site_.beats();
  if (!has_finished) return;
  loader.is_loading = search_.is_loading = false;
  image_->on_loaded();
}

// A path has no bad news, since its master copy can always be read again.
bool Dataset::is_bad_news(const Advice& advice) const {
  if (key_.is_path()) return false;
  if (is_whole()) return is_primary_ && advice.stuck != ErrorCode{};
  return advice.step >= Step::kNoneAnswered;
}

bool Dataset::on_advice(const Address& from, const wire::In<Advice>& advice) {
  if (from != keeper_) return true;
  if (from != site_.self() && is_bad_news(advice)) {
    turn_to(site_.self());
    return true;
  }
  unanswered_since_.reset();
  count_ = static_cast<const Advice&>(advice);
  search_.step = advice.step;
  if (advice.step != Step::kFetch) {
    search_.source.reset();
    search_.holder.reset();
    search_.has_found_none = search_.has_found_none || advice.step >= Step::kNoneAnswered;
    return true;
  }
  if (std::exchange(search_.holder, advice.image.home) != advice.image.home) {
    search_.holder_named = site_.beats();
  }
  search_.has_found_none = false;
  if (advice.items.empty() || has_failed(advice.image) || advice.image.id.owner == images_.owner())
    return true;
  const Source source{advice.image,
                      {{advice.items.begin(), advice.items.end()}, advice.unpacked_bytes}};
  if (!source.shape.is_sound() || source.shape.image_size() != source.image.size) return false;
  search_.source = source;
  return true;
}

// The keeper that gave the order knows a source, and is waiting to hear of the new primary.
void Dataset::on_keep(const Address& from, bool as_primary) {
  if (as_primary && !is_wanted()) search_.last_seen = site_.beats();
  is_primary_ = as_primary;
  if (as_primary && from != keeper_) turn_to(from);
}

void Dataset::advance() {
  if (is_in(Stage::kFailed)) drop(Error(image_->error()));
  if (is_whole() && image_->is_damaged()) {
    image_.reset();
    is_primary_ = false;
    search_.has_met_damage = true;
  }
  if (is_whole()) {
    serve_waiters();
  } else if (is_wanted()) {
    obtain();
  }
  if (!is_whole() && !is_wanted()) {
    image_.reset();
    search_ = {};
  }
  report(false);
}

void Dataset::serve_waiters() {
  search_ = {};
  image_->set_primary(is_primary_);
  for_each_member(waiters_, [&](Use& use) {
    if (use.is_put() && key_.copies > 1 && count_.primaries < key_.copies) {
      if (count_.stuck == ErrorCode{}) return;
      const bool are_full = count_.stuck == ErrorCode::kStoreFull;
      return reject(use, {are_full ? ErrorCode::kStoreFull : ErrorCode::kNodeUnreachable,
                          fmt::format("cannot make {} copies: too few of the nodes in --peers {}",
                                      key_.copies, are_full ? "have room" : "are in service")});
    }
    use.unlink();
    use.image = image_;
    touch();
    site_.reply(use.worker, wire::DatasetOpened{use.tag}, image_->contents().root);
  });
}

void Dataset::obtain() {
  if (search_.is_loading) watch_load();
  if (image_) watch_fetch();
  if (!search_.is_loading && !is_in(Stage::kFetching) && !is_in(Stage::kInstalling)) {
    start_fetch_or_load();
  }
  if (!key_.is_path()) fail_if_lost();
}

Use* Dataset::find_loader() {
  const auto found = std::ranges::find_if(
      waiters_, [](const Use& use) { return use.can_load() && !use.is_loading; });
  return found == waiters_.end() ? nullptr : &*found;
}

bool Dataset::has_load_stalled() const {
  return search_.is_loading && site_.beats() - search_.last_progress >= site_.patience();
}

// A loader that has stalled may go on at any time, so its files are never used for anything else.
// When it says that it has finished, it starts to wait again.
void Dataset::watch_load() {
  const auto loader = std::ranges::find_if(waiters_, &Use::is_loading);
  if (loader != waiters_.end()) {
    if (!has_load_stalled() || (!search_.source && find_loader() == nullptr)) return;
    loader->is_loading = false;
    loader->unlink();
  }
  search_.is_loading = false;
  image_.reset();
}

// A fetch has its own verdicts. It is given up sooner only if it stands still and there is a better
// way. After several failures this node is its own keeper, and so hears only of sources that it can
// reach.
void Dataset::watch_fetch() {
  if (const Failure failure = image_->take_fetch_failure()) {
    search_.failed[search_.failures++ % search_.failed.size()] = image_->ref().id;
    search_.has_met_damage = search_.has_met_damage || failure.code == ErrorCode::kObjectCorrupt;
    search_.source.reset();
    search_.step = Step::kWait;
    if (search_.failures == search_.failed.size()) turn_to(site_.self());
  }
  if (!is_in(Stage::kFetching)) return;
  // A fetch that fails forgets its blocks, which is no progress.
  const std::uint64_t arrived = image_->arrived_bytes();
  if (arrived > std::exchange(search_.arrived_bytes, arrived)) {
    search_.last_progress = search_.last_seen = site_.beats();
  }
  const bool has_better_way =
      search_.step == Step::kLoad || (search_.source && search_.source->image != image_->ref());
  if (has_better_way && site_.beats() - search_.last_progress >= kAskEvery) image_->stop_fetching();
}

// A path's shape is known from the start, so its files are made while another node reads it.
void Dataset::start_fetch_or_load() {
  Use* loader = find_loader();
  if (!search_.source && loader == nullptr) return;
  const wire::Shape& shape = search_.source ? search_.source->shape : loader->shape;
  if (!image_ || image_->shape() != shape) image_ = images_.make(key_, shape);
  search_.last_progress = site_.beats();
  if (search_.source) {
    if (image_->can_fetch(search_.source->image)) image_->fetch(search_.source->image);
  } else if (image_->is_writable() && (search_.step == Step::kLoad || loader->is_put())) {
    loader->is_loading = search_.is_loading = true;
    site_.reply(loader->worker, wire::LoadDataset{loader->tag}, image_->parts_directory());
  }
}

// Silence fails a waiter only if that waiter has sat through it.
void Dataset::fail_if_lost() {
  if (!search_.has_found_none || is_in(Stage::kInstalling)) return;
  const auto has_waited_out = [&](Beats since) {
    return (search_.step == Step::kNoneExists && !is_in(Stage::kFetching)) ||
           site_.beats() - std::max(since, search_.last_seen) >= site_.patience();
  };
  const Error lost = search_.has_met_damage
                         ? Error{ErrorCode::kObjectCorrupt, "every copy that was found is damaged"}
                         : Error{ErrorCode::kObjectLost, "no node in --peers answers with a copy"};
  for_each_member(waiters_, [&](Use& use) {
    if (has_waited_out(use.since)) reject(use, lost);
  });
  if (has_waited_out(0)) is_primary_ = false;
}

// A loader is not listening. It asks again when it has finished.
void Dataset::reject(Use& use, const Error& error) {
  use.unlink();
  if (!std::exchange(use.is_loading, false)) site_.reject(use.worker, use.tag, error);
}

void Dataset::drop(const Error& why) {
  for_each_member(waiters_, [&](Use& use) { reject(use, why); });
  if (is_whole()) image_->set_primary(false);
  image_.reset();
  is_primary_ = false;
  search_ = {};
}

Asks Dataset::what_to_ask() const {
  if (is_whole()) return key_.is_path() ? Asks::kNothing : Asks::kCount;
  if (!is_wanted() || std::ranges::any_of(waiters_, &Use::is_put)) return Asks::kNothing;
  if (!key_.is_path()) return Asks::kSource;
  // Asking while it waits for room would only cost the keeper one census after another.
  if (is_in(Stage::kWaitingForRoom)) return Asks::kNothing;
  return is_in(Stage::kCreating) || has_load_stalled() ? Asks::kSource : Asks::kSourceOrLoad;
}

Status Dataset::status() const {
  Status status{.key = key_,
                .failed = search_.failed,
                .asks = what_to_ask(),
                .is_primary = is_primary_,
                .is_draining = site_.is_draining() && !key_.is_path(),
                .rack = site_.settings().rack};
  if (is_whole() || is_in(Stage::kFetching)) status.image = image_->ref();
  if (is_whole()) {
    status.stage = Status::Stage::kWhole;
    status.unpacked_bytes = image_->shape().unpacked_bytes;
  } else if (is_in(Stage::kInstalling) || (search_.is_loading && !has_load_stalled())) {
    status.stage = Status::Stage::kLoading;
  }
  return status;
}

// Only the keeper is asked anything. Others that poll are only told.
void Dataset::send_status(const Address& to, bool has_room) {
  Status said = status();
  said.has_room = has_room || room_bytes() > 0;
  if (to != keeper_) said.asks = Asks::kNothing;
  site_.send(to, said, is_whole() ? image_->shape().parts : std::vector<std::uint64_t>());
}

void Dataset::send_copy(const Address& to, wire::Tag tag) const {
  const Contents& contents = image_->contents();
  const Duration idle = is_in_use() ? Duration() : site_.now() - last_use_;
  site_.send(to,
             wire::DatasetCopy{tag, key_, contents.file_bytes, idle.count(), contents.user,
                               site_.self(), is_primary_},
             contents.label);
}

bool Dataset::awaits_primaries() const {
  if (key_.is_path() || !is_whole()) return false;
  return std::ranges::any_of(waiters_, &Use::is_put) || (is_primary_ && site_.is_draining());
}

void Dataset::report(bool even_if_unchanged) {
  if (awaits_primaries() && keeper_ != site_.self()) {
    // The former keeper must not go on counting a primary that has begun to drain.
    if (const auto former = std::exchange(keeper_, site_.self())) send_status(*former, false);
    unanswered_since_.reset();
    even_if_unchanged = true;
  }
  const Status latest = status();
  if (std::exchange(reported_, latest) == latest && !even_if_unchanged) return;
  if (latest.asks == Asks::kNothing) {
    unanswered_since_.reset();
    if (!keeper_) return;
  } else if (!unanswered_since_) {
    unanswered_since_ = site_.beats();
  }
  if (!keeper_) keeper_ = ranked(key_, site_.members()).front();
  reported_at_ = site_.beats();
  send_status(*keeper_, false);
}

void Dataset::turn_to(const Address& keeper) {
  keeper_ = keeper;
  unanswered_since_.reset();
  search_.step = Step::kWait;
  report(true);
}

// Those that rank after the present keeper, up to this node, which is always the last.
std::vector<Address> Dataset::next_keepers() const {
  std::vector<Address> next = ranked(key_, site_.members());
  next.erase(std::ranges::find(next, site_.self()), next.end());
  const auto present = std::ranges::find(next, keeper_);
  next.erase(next.begin(), present == next.end() ? present : present + 1);
  next.resize(std::min(next.size(), kKeepersTried));
  next.push_back(site_.self());
  return next;
}

void Dataset::on_heard(const Address& node, const Status& status) {
  if (unanswered_since_) answering_.insert(node);
  if (status.stage == Status::Stage::kWhole && !has_failed(status.image)) {
    search_.last_seen = site_.beats();
  }
}

void Dataset::ask_again(const Address& peer) {
  if (peer == keeper_ && reported_.asks != Asks::kNothing) report(true);
}

void Dataset::on_refused(const Address& peer) {
  if (unanswered_since_ && peer == keeper_) turn_to(next_keepers().front());
}

// The keeper's successors are all tried at once, so that several silent ones cost one wait.
void Dataset::watch_keeper() {
  const Beats silence = site_.beats() - *unanswered_since_;
  if (silence == kAskEvery) {
    answering_ = {site_.self()};
    for (const Address& node : next_keepers()) site_.send(node, wire::DatasetPoll{key_});
  } else if (silence >= kAnswerWithin) {
    std::vector<Address> next = next_keepers();
    std::erase_if(next, [&](const Address& node) { return !answering_.contains(node); });
    turn_to(next.front());
  }
}

// The keeper gets time to name another holder first, so that a holder's death does not make every
// reader take a census.
void Dataset::watch_holder() {
  const Beats silence = site_.beats() - std::max(search_.last_seen, search_.holder_named);
  if (silence >= kAskEvery) site_.send(*search_.holder, wire::DatasetPoll{key_});
  if (silence >= kAskEvery + kAnswerWithin && keeper_ != site_.self()) turn_to(site_.self());
}

// A holder that is at rest goes back to the head of the ranking, in case that has recovered.
void Dataset::on_beat() {
  if (unanswered_since_) watch_keeper();
  if (search_.holder && !key_.is_path()) watch_holder();
  if (reported_.asks == Asks::kNothing) return;
  const bool is_at_rest = is_whole() && !awaits_primaries();
  const Beats at_rest = is_primary_ ? kPrimaryReportsEvery : kCacheReportsEvery;
  if (site_.beats() - reported_at_ < (is_at_rest ? at_rest : kAskEvery)) return;
  if (is_at_rest && !unanswered_since_) keeper_.reset();
  report(true);
}

}  // namespace plasmid::datasets
