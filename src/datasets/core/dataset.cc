#include "datasets/core/dataset.h"

#include "base/check.h"

namespace plasmid::datasets {
namespace {

Error unsound_copy() { return {ErrorCode::kObjectCorrupt, "this node's copy has been dropped"}; }

}  // namespace

void Dataset::add_waiter(Use& use) {
  if (use.only_checks && !is_whole()) return reject(use, unsound_copy());
  use.since = site_.beats();
  if (is_whole() && (use.verify || image_->flaw())) {
    use.checked = image_;
    use.check = image_->ask_for_check();
  }
  waiters_.push_back(use);
  account();
}

void Dataset::touch() {
  last_use_ = site_.now();
  account();
}

void Dataset::make_image(const wire::Shape& shape, bool takes_headroom) {
  image_ = images_.make(key_, shape, keeps_room(), takes_headroom);
  image_made_at_ = site_.now();
}

void Dataset::begin_load(Use& loader) {
  loader.is_loading = true;
  site_.reply(loader.worker, wire::LoadDataset{loader.tag}, image_->parts_directory());
}

void Dataset::on_progress(Use& loader, bool has_finished) {
  if (!has_finished) return;
  loader.is_loading = false;
  image_->on_loaded();
}

// It may have been retained since the Ledger last heard of it. A path's copy is never the last.
void Dataset::evict() {
  if (!key_.is_path() && is_visible() && !is_kept() && !is_in_use() && !held()->is_dropped() &&
      site_.core().store().shelter_if_in_doubt(image_->copy())) {
    site_.core().admission().note_change();
  }
  if (!keeps_room() && !is_in_use()) drop_image();
  account();
}

void Dataset::spill() {
  account();
  if (accounted_.amounts.spillable_bytes > 0 && spiller().write_image(image_->copy())) account();
}

void Dataset::count_room_to_read(std::uint64_t bytes) {
  if (bytes == room_to_read_) return;
  site_.core().admission().note_change();
  if (room_to_read_ > 0) spiller().count_room_to_read(room_to_read_, -1);
  if ((room_to_read_ = bytes) > 0) spiller().count_room_to_read(bytes, 1);
}

void Dataset::drop_image() {
  for_each_member(waiters_, [this](Use& use) {
    if (use.only_checks) reject(use, unsound_copy());
  });
  if (is_whole()) {
    const Copy& copy = *image_->copy();
    check(is_damaged() || !copy.must_be_kept() || is_spilled() ||
              site_.core().store().is_fetched_anew(copy),
          "only damage or a free takes a primary away");
    if (!key_.is_path()) spilled_contents_ = std::make_unique<Contents>(image_->contents());
    image_->withdraw();
  }
  image_.reset();
}

// The image has one clock for its wait for room. A call that joined the wait has not had its own
// --full-timeout yet, so it goes on with a new image.
void Dataset::drop_failed_image() {
  const Error error = image_->error();
  const bool is_full = error.code == ErrorCode::kStoreFull;
  const Time latest = std::max(image_made_at_, site_.now() - site_.settings().full_timeout);
  for_each_member(waiters_, [&](Use& use) {
    if (!is_full || use.asked_at <= latest || use.is_loading || use.is_put()) reject(use, error);
  });
  drop_image();
}

void Dataset::serve_waiters() {
  for_each_member(waiters_, [&](Use& use) {
    if (use.checked.lock() == image_ && !image_->has_passed(use.check)) return;
    if (const auto& flaw = image_->flaw()) return reject(use, *flaw);
    use.unlink();
    use.image = image_;
    touch();
    const Contents& contents = image_->contents();
    site_.reply(use.worker, wire::DatasetOpened{use.tag, contents.entries}, contents.root);
  });
}

// A loader is not listening. It asks again when it has finished.
void Dataset::reject(Use& use, const Error& error) {
  use.unlink();
  use.waiter.stop_waiting();
  if (use.is_loaded && use.has_more) return;  // The last of its batch fails in its stead.
  if (!std::exchange(use.is_loading, false)) site_.reject(use.worker, use.tag, error);
}

WaitReason Dataset::wait_reason() const {
  if (is_in(Stage::kWaitingForRoom)) return {WaitReason::Kind::kRoom};
  if (is_in(Stage::kReadingBack)) return {WaitReason::Kind::kDisk};
  if (!is_in(Stage::kFetching)) return {};
  return {WaitReason::Kind::kLink, site_.core().transfer().peers().id_of(image_->ref().home)};
}

void Dataset::account() {
  if (image_) image_->set_kept(keeps_room());
  count_room_to_read(is_spilled() ? room_of_image() : 0);
  Ledger::Entry entry;
  Ledger::Amounts& amounts = entry.amounts;
  amounts.whole = is_visible() ? 1 : 0;
  amounts.bytes = room_bytes();
  if (const std::optional<Need> need = need_as_primary()) {
    amounts.primaries = 1;
    amounts.quota_bytes = need->quota;
    amounts.promised_bytes = amounts.bytes == 0 && !is_spilled() ? need->room : 0;
  } else if (image_ && !key_.is_path()) {
    amounts.cached_puts = 1;
  }
  amounts.in_writing = is_whole() && spiller().is_writing(*held()) ? 1 : 0;
  const bool can_yield = could_yield_room() && (is_visible() || !is_kept());
  if (is_whole() && !is_in_use() && can_yield && amounts.in_writing == 0) {
    (keeps_room() ? amounts.spillable_bytes : amounts.evictable_bytes) = amounts.bytes;
    entry.last_use = last_use_;
  }
  ledger_.replace(key_, std::exchange(accounted_, entry), entry);
}

}  // namespace plasmid::datasets
