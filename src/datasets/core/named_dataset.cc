#include "datasets/core/named_dataset.h"

#include "jobs/jobs.h"

namespace plasmid::datasets {

// Only a dataset that is gone takes a put, so that is the first waiter.
const Use* NamedDataset::put() const {
  return !waiters_.empty() && waiters_.front().is_put() ? &waiters_.front() : nullptr;
}

std::optional<Need> NamedDataset::need_as_primary() const {
  if (const Use* use = put()) return need_of(use->shape);
  if (is_primary()) return need_of(source_ ? source_->shape : image_->shape());
  const auto is_accepted = [](const ImageOrder& at) { return at.stage != ImageOrder::Stage::kNew; };
  if (source_ && std::ranges::any_of(orders_, is_accepted)) return need_of(source_->shape);
  return std::nullopt;
}

const Copy* NamedDataset::only_on_disk() const {
  if (!source_ || !has_had_image()) return nullptr;
  const Copy* copy = site_.core().store().find(named_.id());
  const bool is_spilled = copy != nullptr && copy->is_in_dataset() && copy->storage().is_spilled();
  return is_spilled && !is_whole() ? copy : nullptr;
}

bool NamedDataset::is_freed() const {
  const bool has_copy = image_ && image_->copy();
  return shares().is_freed(named_.id()) ||
         (has_copy && image_->copy()->dropped == ErrorCode::kObjectFreed);
}

void NamedDataset::advance() {
  drop_if_unfit();
  take_verdicts();
  judge_orders();
  if (put() != nullptr) {
    if (!is_whole()) load(waiters_.front());
  } else if (is_whole()) {
    if (!waiters_.empty() && !Leases::Waiter::is_linked()) show();
    meet_orders();
  } else if (only_on_disk() != nullptr) {
    meet_orders();
    read_back();
  } else if (is_wanted()) {
    obtain();
  }
  if (held() != nullptr) census_.reset();
  if (!is_visible() && !is_wanted() && site_.now() >= lingers_until_) {
    lingering_.stop_waiting();
    drop_image();
  }
  account();
}

void NamedDataset::show() {
  shares().learn(named_.share);
  if (!shares().may_show(named_.id(), *image_->copy()))
    return site_.core().tools().jobs->missed_frees().look_for(named_.id(), *this);
  if (!is_visible()) site_.core().publish(image_->copy());
  shares().commit(named_.id());  // Only a put that is over gives a name.
  serve_waiters();
}

void NamedDataset::drop_if_unfit() {
  if (is_freed()) {
    const Failure freed = failure_here(ErrorCode::kObjectFreed, Cause::kNone);
    for (Use& use : waiters_) use.waiter.verdict = freed;
    refuse_all(freed);
    transfer().drop_freed(share(), std::array{named_.number});
    drop_image();
  }
  if (is_in(Stage::kFailed)) {
    refuse_all(failure_here(ErrorCode::kStoreFull, Cause::kNoRoom));
    drop_failed_image();
  }
  const bool was_never_sealed = image_ && !source_ && put() == nullptr;
  if (is_damaged() || was_never_sealed) drop_image();
  if (is_in(Stage::kFetching)) image_->end_arrival_if_over();
}

// An open that has only joined the fetch of an unreadable copy tries the disk before it fails.
void NamedDataset::take_verdicts() {
  const Time disk_failed_at =
      image_ && !is_whole() ? image_->disk_failed_at().value_or(kNever) : kNever;
  for_each_member(waiters_, [&](Use& use) {
    const Failure verdict = std::exchange(use.waiter.verdict, {});
    if (!verdict) return;
    if (disk_failed_at != kNever) drop_image();
    if (use.asked_at > disk_failed_at && only_on_disk() != nullptr) return;
    reject(use, wire::about_dataset(describe(verdict, named_.id()), named_.id()));
  });
  for_each_member(orders_, [](ImageOrder& order) {
    if (const Failure verdict = std::exchange(order.waiter.verdict, {})) refuse(order, verdict);
  });
}

// Putting.

void NamedDataset::load(Use& put) {
  if (put.is_loaded) return reject(put, {ErrorCode::kObjectCorrupt, "its copy has been changed"});
  if (!image_) make_image(put.shape);
  if (image_->is_writable() && !put.is_loading) begin_load(put);
}

std::pair<Ref, Pin> NamedDataset::seal() {
  Use& put = waiters_.front();
  source_ = Source{image_->ref(), image_->shape()};
  images_.note_change(key_);
  put.unlink();
  put.image = image_;
  return {ref(), image_->copy()};
}

// Fetching.

void NamedDataset::obtain() {
  if (source_) prepare_image();
  if (is_in(Stage::kInstalling)) return;
  for (Use& use : waiters_) follow(use.waiter, use.asked_at, nullptr);
  for (ImageOrder& order : orders_) {
    if (order.stage != ImageOrder::Stage::kMet) follow(order.waiter, order.since, &order.holder);
  }
  // The view takes a while to replace a steward that has crashed.
  const PeerId steward = shares().steward_of(shares().learn(named_.share).id);
  if (!census_ && transfer().detector().is_unreachable(steward) && is_searching()) {
    searched_for_ = kAskEvery;
    census_.emplace(site_, key_);
  }
}

// Only an open needs the files. If the disk fails, the image is fetched as if there were no copy.
void NamedDataset::read_back() {
  lingering_.stop_waiting();
  for (Use& use : waiters_) use.waiter.stop_waiting();
  for (ImageOrder& order : orders_) order.waiter.stop_waiting();
  if (waiters_.empty() || (is_in(Stage::kEmpty) && !image_->is_writable())) drop_image();
  if (waiters_.empty()) return;
  if (!image_) make_image(source_->shape);
  if (!image_->is_writable()) return;
  const Pin copy = site_.core().store().pin(named_.id());
  image_->disk_failed_at() ? image_->begin_arrival(ref(), copy) : image_->read_back(ref(), copy);
}

// The room for an order may be that of last copies. A reader does not wait for them.
void NamedDataset::prepare_image() {
  // Peers may still be reading what a failed fetch has left in the room.
  if (is_in(Stage::kEmpty) && !image_->is_writable()) drop_image();
  if (!image_) {
    asked_for_room_at_ = site_.beats();
    make_image(source_->shape,
               waiters_.empty() && orders_.front().offer.resort == wire::Resort::kPastHeadroom);
  }
  if (image_->is_writable()) image_->begin_arrival(ref());
}

// Until a holder has answered it has no size, and its founder is the best guess at a home.
Ref NamedDataset::ref() const {
  const Address& founder = shares().learn(named_.share).owner_node;
  Ref ref = source_ ? source_->image
                    : Ref{.id = named_.id(),
                          .home = shares().is_absent(founder) ? site_.self() : founder};
  ref.owner_node = founder;
  ref.kind = RefKind::kOfJob;
  return ref;
}

// Each call and each order waits for the fetch by itself, since each has a deadline of its own.
void NamedDataset::follow(ImageWaiter& waiter, Time since, const Address* pusher) {
  const bool has_room = is_in(Stage::kFetching);
  if (std::exchange(waiter.has_room, has_room) != has_room || !waiter.is_linked()) {
    waiter.stop_waiting();
    waiter.wake = [&images = images_, key = key_] { images.note_change(key); };
    Fetcher& fetcher = transfer().fetcher();
    const Ref sought = ref();
    if (has_room && pusher != nullptr) {
      fetcher.fetch(sought, image_->copy(), *pusher, Lane::kPrimaries, waiter, since);
    } else if (has_room) {
      const Lane lane = Layout(sought.size).is_small() ? Lane::kSmallReads : Lane::kLargeReads;
      fetcher.fetch(sought, image_->copy(), sought.home, lane, waiter, since);
    } else if (pusher != nullptr) {
      fetcher.monitor_push(sought, *pusher, waiter, since);
    } else {
      fetcher.monitor(sought, waiter, since);
    }
  }
  const PeerId holder = std::exchange(waiter.new_holder, kSelf);
  const Address& address = transfer().peers().address(holder);
  if (holder != kSelf && (std::exchange(holder_, address) != address || !is_polling_))
    poll_holder();
}

void NamedDataset::poll_holder() {
  if (source_ || !holder_) return;
  polled_at_ = site_.beats();
  is_polling_ = true;
  site_.send(*holder_, wire::DatasetPoll{key_});
}

void NamedDataset::linger(const ImageOrder& interrupted) {
  if (!image_ || !image_->copy() || image_->copy()->is_dropped()) return;
  lingers_until_ = site_.now() + site_.settings().timeout;
  if (!image_->copy()->is_whole()) follow(lingering_, interrupted.since, &interrupted.holder);
}

void NamedDataset::send_status(const Address& to) const {
  Status status{.key = key_, .is_kept = is_kept()};
  if (!source_ || !(held() != nullptr || is_in(Stage::kInstalling))) return site_.send(to, status);
  status.stage = Status::Stage::kWhole;
  status.image = ref();
  status.image.home = site_.self();
  status.unpacked_bytes = source_->shape.unpacked_bytes;
  site_.send(to, status, source_->shape.parts);
}

bool NamedDataset::on_status(const Address& from, const wire::In<Status>& status) {
  const bool has_copy = status.stage == Status::Stage::kWhole;
  if (census_) census_->on_status(from, has_copy);
  if (!has_copy) {
    if (from != holder_) return true;
    is_polling_ = false;
    transfer().fetcher().poll_now(named_.id());
    return true;
  }
  std::optional<Source> source = source_in(status);
  if (!source || source->image.id != named_.id()) return false;
  shares().learn(source->image);
  if (!source_) source_ = std::move(source);
  const std::array numbers{named_.number};
  transfer().fetcher().on_found({{named_.share, from}, numbers});
  return true;
}

bool NamedDataset::on_broken(const BrokenLinks& links) {
  for (const auto& [peer, is_refused] : links) {
    if (census_ && is_refused) census_->on_refused(peer);
    if (peer == holder_ && !is_refused) poll_holder();
  }
  return false;
}

bool NamedDataset::is_searching() const {
  const auto has_no_holder = [](const ImageWaiter& waiter) {
    return waiter.is_linked() && Fetcher::is_searching(waiter);
  };
  return std::ranges::any_of(waiters_, has_no_holder, &Use::waiter);
}

// One copy in reach is enough, even if this node can reach no steward that knows of it. A dataset
// is read by crowds, so the members are asked by a census, which all readers share.
void NamedDataset::on_beat() {
  if (is_wanted() && site_.beats() - polled_at_ >= kAskEvery) poll_holder();
  searched_for_ = is_searching() ? searched_for_ + 1 : 0;
  if (census_) census_->end_if_due();
  if (searched_for_ < kAskEvery) {
    census_.reset();
  } else if (!census_ || census_->is_over()) {
    census_.emplace(site_, key_);
  } else {
    census_->on_beat();
  }
}

}  // namespace plasmid::datasets
