#include "datasets/dataset.h"

#include <fmt/core.h>

namespace plasmid::datasets {
namespace {

using Stage = Image::Stage;
using Step = Advice::Step;

constexpr std::size_t kFailuresBeforeOwnCensus = 4;
// The first lap may have begun before the call, or have failed for a pause that is over.
constexpr std::size_t kMostLaps = 2;

}  // namespace

// A reader has the name, so the put is over, and a copy that is still provisional was not needed.
void Dataset::add_waiter(Use& use) {
  use.since = site_.beats();
  if (is_whole() && (use.verify || image_->flaw())) {
    use.checked = image_;
    use.check = image_->ask_for_check();
  }
  waiters_.push_back(use);
  if (is_provisional()) {
    order_.reset();
    is_primary_ = false;
  }
  if (use.is_put()) {
    is_primary_ = true;
    need_ = need_of(use.shape);
    put_ = std::max(put_, Put::kLoading);
  }
  account();
}

void Dataset::touch() {
  last_use_ = site_.now();
  account();
}

void Dataset::on_loader_back(Beats pause) {
  search_.longest_pause = std::max(search_.longest_pause, pause);
}

void Dataset::on_progress(Use& loader, bool has_finished) {
  search_.last_progress = site_.beats();
  if (!has_finished) return;
  loader.is_loading = search_.is_loading = false;
  image_->on_loaded();
}

// A path has no bad news, since its master copy can always be read again.
bool Dataset::is_bad_news(const Advice& advice) const {
  if (key_.is_path() || is_provisional()) return false;
  if (advice.is_declined != 0) return true;
  if (is_whole()) return is_primary_ && advice.stuck != ErrorCode{};
  return advice.step >= Step::kAllFailed;
}

bool Dataset::on_advice(const Address& from, const wire::In<Advice>& advice) {
  if (from != keeper_) return true;
  if (from != site_.self() && is_bad_news(advice)) {
    turn_to(site_.self());
    return true;
  }
  unanswered_since_.reset();
  refusals_ = 0;
  if (advice.cleared == doubt_) doubt_ = 0;
  count_.primaries = advice.primaries;
  if (advice.is_declined != 0) return true;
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
  if (advice.items.empty() || search_.failed.is_barred(advice.image) ||
      advice.image.id.owner == images_.owner()) {
    return true;
  }
  const Source source{advice.image,
                      {{advice.items.begin(), advice.items.end()}, advice.unpacked_bytes}};
  if (!source.shape.is_sound() || source.shape.image_size() != source.image.size) return false;
  search_.source = source;
  return true;
}

void Dataset::advance() {
  drop_if_unfit();
  if (is_whole()) {
    serve_waiters();
  } else if (is_wanted()) {
    obtain();
  }
  review_custody();
  if (!is_whole() && !is_wanted()) {
    image_.reset();
    search_ = {};
  }
  account();
  report(false);
}

void Dataset::drop_if_unfit() {
  if (is_in(Stage::kFailed)) drop_failed_image();
  if (is_damaged()) {
    image_->withdraw();
    image_.reset();
    order_.reset();
    is_primary_ = is_putting();
    search_.has_met_damage = true;
  }
}

// The image has one clock for its wait for room. A call that joined the wait has not had its own
// --full-timeout yet, so it goes on with a new image.
void Dataset::drop_failed_image() {
  const Error error = image_->error();
  const bool is_full = error.code == ErrorCode::kStoreFull;
  const Time latest = std::max(image_made_at_, site_.now() - site_.settings().full_timeout);
  List<Use> latecomers;
  for_each_member(waiters_, [&](Use& use) {
    if (!is_full || use.asked_at <= latest || use.is_loading || use.is_put()) return;
    use.unlink();
    latecomers.push_back(use);
  });
  resign(is_full);
  drop(error);
  waiters_.swap(latecomers);
}

void Dataset::serve_waiters() {
  search_ = {};
  image_->set_primary(is_primary_);
  if (is_putting()) put_ = Put::kCopying;
  for_each_member(waiters_, [&](Use& use) {
    if (use.is_put() && key_.copies > 1 && count_.primaries < key_.copies) {
      if (count_.stuck == ErrorCode{}) return;
      const bool are_full = count_.stuck == ErrorCode::kStoreFull;
      return reject(
          use, {are_full ? ErrorCode::kStoreFull : ErrorCode::kNodeUnreachable,
                fmt::format("cannot make {} copies: too few members {}{}", key_.copies,
                            are_full ? "have room" : "are in service", site_.note_on_misfit())});
    }
    if (use.checked.lock() == image_ && !image_->has_passed(use.check)) return;
    if (const auto& flaw = image_->flaw(); flaw && !use.is_put()) return reject(use, *flaw);
    if (use.is_put()) put_ = Put::kNone;
    use.unlink();
    use.image = image_;
    touch();
    const Contents& contents = image_->contents();
    site_.reply(use.worker, wire::DatasetOpened{use.tag, contents.entries}, contents.root);
  });
}

void Dataset::obtain() {
  if (search_.is_loading) watch_load();
  if (image_) watch_fetch();
  if (!search_.is_loading && !is_in(Stage::kFetching) && !is_in(Stage::kInstalling)) {
    start_fetch_or_load();
  }
  if (key_.is_path()) return;
  if (search_.step == Step::kAllFailed) end_lap();
  fail_if_lost();
}

Use* Dataset::find_loader() {
  const auto found = std::ranges::find_if(
      waiters_, [](const Use& use) { return use.can_load() && !use.is_loading; });
  return found == waiters_.end() ? nullptr : &*found;
}

// A pause that one loader has come back from is the filesystem's, so the next loader will meet it
// too.
bool Dataset::has_load_stalled() const {
  const Beats patience = std::max(site_.patience(), 2 * search_.longest_pause);
  return search_.is_loading && site_.beats() - search_.last_progress >= patience;
}

// A loader that has stalled may go on at any time, so its files are never used for anything else.
// When it says that it has finished, it starts to wait again.
void Dataset::watch_load() {
  const auto loader = std::ranges::find_if(waiters_, &Use::is_loading);
  if (loader != waiters_.end()) {
    if (!has_load_stalled() || (!search_.source && find_loader() == nullptr)) return;
    loader->is_loading = false;
    loader->stalled_since = search_.last_progress;
    loader->unlink();
  }
  search_.is_loading = false;
  image_.reset();
}

// A fetch has its own verdicts. It is given up sooner only if it stands still and there is a better
// way.
void Dataset::watch_fetch() {
  if (const Failure failure = image_->take_fetch_failure()) {
    search_.has_met_damage = search_.has_met_damage || failure.code == ErrorCode::kObjectCorrupt;
    note_failure(image_->ref());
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

// After several failures this node is its own keeper, and so hears only of sources that it can
// reach.
void Dataset::note_failure(const Ref& source) {
  search_.failed.add(source);
  search_.last_failure = site_.beats();
  search_.source.reset();
  search_.step = Step::kWait;
  if (search_.failed.count() == kFailuresBeforeOwnCensus && !is_provisional())
    turn_to(site_.self());
}

// A path's shape is known from the start, so its files are made while another node reads it.
void Dataset::start_fetch_or_load() {
  Use* loader = find_loader();
  if (search_.source ? awaits_promotions() : loader == nullptr) return;
  const wire::Shape& shape = search_.source ? search_.source->shape : loader->shape;
  if (!image_ || image_->shape() != shape) {
    image_ = images_.make(key_, shape, is_primary_, repair_ordered_at());
    image_made_at_ = site_.now();
  }
  search_.last_progress = site_.beats();
  const bool is_to_load = !search_.source && (search_.step == Step::kLoad || loader->is_put());
  if (search_.source && image_->can_fetch(search_.source->image)) {
    image_->fetch(search_.source->image);
  } else if (is_to_load && image_->is_writable()) {
    loader->is_loading = search_.is_loading = true;
    site_.reply(loader->worker, wire::LoadDataset{loader->tag}, image_->parts_directory());
  } else if (is_in(Stage::kEmpty) && (search_.source || is_to_load)) {
    return watch_blockage();
  }
  search_.blocked_since.reset();
}

// Peers may still be reading what an earlier fetch left in this room, or under the source's id.
void Dataset::watch_blockage() {
  if (!search_.blocked_since) search_.blocked_since = site_.beats();
  if (site_.beats() - *search_.blocked_since < site_.patience()) return;
  search_.blocked_since.reset();
  if (!image_->is_writable()) {
    image_.reset();
  } else {
    note_failure(Ref(search_.source->image));
  }
}

// Holders that answer keep a call from timing out, so it is the laps that end it.
void Dataset::end_lap() {
  if (site_.beats() - search_.last_failure < kAskEvery) return;
  search_.failed = {};
  search_.step = Step::kWait;
  for_each_member(waiters_, [&](Use& use) {
    if (++use.laps >= kMostLaps && site_.beats() - use.since >= site_.patience() / 2) {
      reject(use, lost_error());
    }
  });
  if (++search_.laps >= kMostLaps) resign(false);
}

// Silence fails a waiter only if that waiter has sat through it. A holder may have been polled
// only some beats into the call, so a dead connection to it is given time to be replaced.
void Dataset::fail_if_lost() {
  if (!search_.has_found_none || is_in(Stage::kInstalling)) return;
  const auto has_waited_out = [&](Beats since) {
    return (search_.step == Step::kNoneExists && !is_in(Stage::kFetching)) ||
           site_.beats() - std::max(since, search_.last_seen) >= site_.patience();
  };
  const bool may_hear_more = search_.step != Step::kNoneExists && site_.has_found_dead_link();
  for_each_member(waiters_, [&](Use& use) {
    if (may_hear_more && site_.now() - use.asked_at < site_.longest_patience()) return;
    if (has_waited_out(use.since)) reject(use, lost_error());
  });
  if (has_waited_out(0)) resign(false);
}

Error Dataset::lost_error() const {
  return search_.has_met_damage
             ? Error{ErrorCode::kObjectCorrupt, "every copy that was found is damaged"}
             : Error{ErrorCode::kObjectLost,
                     "no member answers with a copy" + site_.note_on_misfit()};
}

// A loader is not listening. It asks again when it has finished.
void Dataset::reject(Use& use, const Error& error) {
  use.unlink();
  if (!std::exchange(use.is_loading, false)) site_.reject(use.worker, use.tag, error);
}

void Dataset::drop(const Error& why) {
  for_each_member(waiters_, [&](Use& use) { reject(use, why); });
  if (is_whole()) image_->set_primary(false);
  if (image_) image_->set_kept(false);
  image_.reset();
  is_primary_ = false;
  order_.reset();
  handover_.reset();
  inquiries_.clear();
  search_ = {};
  account();
}

WaitReason Dataset::wait_reason() const {
  if (is_in(Stage::kWaitingForRoom)) return {WaitReason::Kind::kRoom};
  if (!is_in(Stage::kFetching)) return {};
  return {WaitReason::Kind::kLink, site_.core().transfer().peers().id_of(image_->ref().home)};
}

}  // namespace plasmid::datasets
