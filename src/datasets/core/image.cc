#include "datasets/core/image.h"

#include "base/check.h"
#include "requests/store_full.h"

namespace plasmid::datasets {
namespace {

// The records of a Dataset, its Image, its files and its Keeper.
constexpr std::uint64_t kHeapBytes = 5 * kKiB;

// An image takes one for each part, and splits the store's.
std::ptrdiff_t mappings_of(const wire::Shape& shape) { return std::ssize(shape.parts) + 1; }

}  // namespace

Image::Image(Images& images, const Key& key, wire::Shape shape, bool is_kept, bool takes_headroom)
    : images_(images),
      key_(key),
      shape_(std::move(shape)),
      is_kept_(is_kept),
      takes_headroom_(takes_headroom) {
  if (Layout(shape_.room()).footprint(kPage) > images_.store().capacity()) {
    give_up();
  } else {
    images_.site_.core().admission().submit(*this, Admission::Rank::kWorker);
  }
}

Allocated Image::try_allocate() {
  Store& store = images_.store();
  const std::uint64_t needed = Layout(shape_.room()).footprint(kPage);
  const Admission& admission = images_.site_.core().admission();
  const bool leaves_headroom = is_kept_ && !takes_headroom_;
  // Only a free can help. A lack of more than the whole store makes Admission evict nothing.
  if (leaves_headroom && !images_.can_keep(key_, needed))
    return short_of_bytes(store.capacity() + 1);
  const std::uint64_t wanted = leaves_headroom ? admission.with_headroom(needed, 0) : needed;
  if (wanted > store.obtainable()) return short_of_bytes(wanted - store.obtainable());
  if (std::cmp_less(store.pager().spare_mappings(), mappings_of(shape_))) return short_of_bytes(1);
  const auto use = key_.is_path() ? HeapBudget::Use::kReading : HeapBudget::Use::kSaving;
  if (!store.make_entries(1, use, kHeapBytes)) return short_of_heap();
  std::optional<Reservation> space = store.reserve(shape_.room(), kPage);
  if (!space) return short_of_holes(needed + kPage - kGranule, needed + kPage - kGranule);
  take_room(std::move(*space));
  return {};
}

void Image::take_room(Reservation space) {
  Store& store = images_.store();
  Ref nameless{.id = {images_.owner(), 0}, .size = shape_.image_size()};
  while (store.find(nameless.id) != nullptr) --nameless.id.number;
  room_ = store.add(nameless, std::move(space));
  store.drop(*room_, ErrorCode::kCancelled);
  room_->mark_dataset_room();
  store.pager().count_other_mappings(mappings_of(shape_));
  count_kept(1);
  enter(Stage::kCreating);
  images_.files_.create(room_->own.extent, shape_, [this](Result<std::string> directory) {
    if (!directory) return fail_with(std::move(directory.error()));
    parts_directory_ = std::move(*directory);
    enter(Stage::kEmpty);
  });
}

bool Image::give_up() {
  fail_with(no_room(images_.site_.core().tools(), Layout(shape_.room()).footprint(kPage)));
  return true;
}

void Image::enter(Stage stage) {
  stage_ = stage;
  images_.on_change_(key_);
}

void Image::fail_with(Error error) {
  error_ = std::move(error);
  enter(Stage::kFailed);
}

bool Image::can_fetch(const Ref& source) const {
  return is_writable() && images_.store().find(source.id) == nullptr;
}

// A worker can put any id in the store's table, by asking for a ref that it has made up.
Pin Image::adopt_room() {
  Store& store = images_.store();
  if (Copy* forged = store.find(ref_.id)) store.drop(*forged, ErrorCode::kCancelled);
  return store.adopt(ref_, room_);
}

void Image::begin_arrival(const Ref& source, const Pin& unreadable) {
  ref_ = source;
  fetched_ = unreadable ? images_.store().fetch_anew_into(room_, unreadable) : adopt_room();
  fetched_->begin_arrival();
  enter(Stage::kFetching);
}

void Image::read_back(const Ref& ref, const Pin& spilled) {
  ref_ = ref;
  spilled_ = spilled;
  images_.site_.core().tools().restorer.read_into(room_, spilled_, *this);
  enter(Stage::kReadingBack);
}

void Image::on_restored(Restored result) {
  if (result == Restored::kIntact) return install(false);
  Leases& leases = images_.site_.core().transfer().leases();
  if (result == Restored::kUnreadable) disk_failed_at_ = images_.site_.now();
  disk_failed_at_ ? leases.report_unreadable(*spilled_) : leases.drop_as_corrupt(*spilled_);
  spilled_ = {};
  enter(Stage::kEmpty);
}

void Image::end_arrival_if_over() {
  if (fetched_->is_whole() || fetched_->is_dropped()) on_got({});
}

// The Get finds a copy that has its room already, and so only fills it.
void Image::fetch(const Ref& source) {
  begin_arrival(source);
  fetch_tag_ = images_.next_tag_++;
  images_.fetches_.emplace(fetch_tag_, this);
  wire::append(images_.said_, wire::Get{fetch_tag_}, std::span(&source, 1));
}

void Image::stop_fetching() {
  images_.fetches_.erase(fetch_tag_);
  wire::append(images_.said_, wire::Cancel{fetch_tag_});
  fetched_ = {};
  enter(Stage::kEmpty);
}

// The bytes are good even if their source has gone since the last of them came.
void Image::on_got(const Failure& failure) {
  if (fetched_->is_whole() && fetched_->dropped != ErrorCode::kObjectCorrupt) return install(false);
  fetch_failure_ = failure ? failure : Failure{ErrorCode::kObjectCorrupt};
  fetched_ = {};
  enter(Stage::kEmpty);
}

void Image::install(bool is_loaded) {
  enter(Stage::kInstalling);
  images_.files_.install(room_->own.extent, is_loaded, [=, this](Result<Contents> contents) {
    if (is_retired_) return;
    if (!contents) return fail_with(std::move(contents.error()));
    contents_ = std::move(*contents);
    publish(is_loaded ? contents_.checksum : ref_.checksum);
  });
}

// A put's image stays hidden until a seal, an offer or a reader shows it.
void Image::publish(std::uint64_t checksum) {
  const Address& self = images_.site_.self();
  if (!key_.is_path()) {
    ref_ = {wire::named_by(key_).id(), shape_.image_size(), checksum, {}, self};
    if (const Pin spilled = std::exchange(spilled_, {})) {
      own_ = spilled->is_dropped() ? spilled : images_.store().rehouse(spilled, room_);
    } else {
      own_ = fetched_ ? std::exchange(fetched_, {}) : adopt_room();
    }
    return enter(Stage::kWhole);
  }
  ref_ = {{images_.owner()}, shape_.image_size(), checksum, self, self};
  do {
    ref_.id.number = images_.directory_.reserve(1);
  } while (images_.store().find(ref_.id) != nullptr);
  images_.directory_.record(ref_);
  own_ = images_.store().adopt(ref_, room_);
  images_.site_.core().publish(own_);
  enter(Stage::kWhole);
}

std::uint64_t Image::ask_for_check() {
  const bool is_checking = checks_asked_ > checks_passed_;
  checks_asked_ = checks_passed_ + (is_checking ? 2 : 1);
  if (!is_checking) begin_check();
  return checks_asked_;
}

void Image::begin_check() {
  images_.files_.check(room_->own.extent, ref_.checksum, [this](const Result<>& checked) {
    if (is_retired_) return;
    if (checked) {
      return images_.files_.mend(room_->own.extent, [this](Result<std::string> root) {
        if (!is_retired_) on_mended(std::move(root));
      });
    }
    has_failed_check_ = true;
    images_.on_change_(key_);
  });
}

// A path can be read again, but any copy of a put may be its last.
void Image::on_mended(Result<std::string> root) {
  flaw_.reset();
  if (root) {
    contents_.root = std::move(*root);
  } else {
    flaw_ = std::move(root.error());
  }
  if (flaw_ && key_.is_path()) {
    has_failed_check_ = true;
  } else if (++checks_passed_ < checks_asked_) {
    begin_check();
  }
  images_.on_change_(key_);
}

bool Image::is_damaged() const {
  if (has_failed_check_) return true;
  return own_ &&
         (own_->is_dropped() || (fetched_ && fetched_->dropped == ErrorCode::kObjectCorrupt));
}

void Image::set_kept(bool is_kept) {
  count_kept(-1);
  is_kept_ = is_kept;
  count_kept(1);
}

void Image::count_kept(int change) {
  const std::int64_t bytes = is_kept_ ? change * static_cast<std::int64_t>(room_bytes()) : 0;
  images_.kept_bytes_ += bytes;
  if (can_be_spilled(key_)) images_.spillable_bytes_ += bytes;
}

// A path's copy leaves the store when the last peer has finished reading it. A put's leaves at
// once, so that nobody counts on it, unless it must be kept and is on disk too.
void Image::withdraw() {
  if (key_.is_path()) {
    if (own_) images_.directory_.abandon(std::span(&ref_.id.number, 1), images_.site_.now());
    if (fetched_ && !fetched_->is_dropped()) images_.store().make_cache(fetched_->id);
  } else if (own_ && own_->must_be_kept() && own_->storage().is_spilled()) {
    images_.store().rehouse(own_, {});
  } else if (copy() && !copy()->is_dropped()) {
    Leases& leases = images_.site_.core().transfer().leases();
    if (has_failed_check_) leases.drop_as_corrupt(*own_);
    images_.store().drop(*copy(), ErrorCode::kObjectLost);
    if (copy()->is_visible()) leases.shares().note_change(ref_.id);
  }
  RestoreWaiter::unlink();
  own_ = fetched_ = spilled_ = {};
  set_kept(false);
}

void Image::set_returning(bool is_returning) {
  if (std::exchange(is_returning_, is_returning)) images_.returning_bytes_ -= room_bytes();
  if (is_returning) images_.returning_bytes_ += room_bytes();
}

void Image::retire() {
  is_retired_ = true;
  retired_at_ = images_.site_.beats();
  set_returning(true);
  AllocationRequest::unlink();
  if (stage_ == Stage::kFetching && key_.is_path()) stop_fetching();
  withdraw();
}

Images::Images(Site& site, Layer::Seat seat, FileHost& files,
               std::function<void(const Key&)> on_change)
    : site_(site),
      files_(files),
      on_change_(std::move(on_change)),
      heard_(seat.inbox),
      directory_({seat.worker, site.self()}, site.settings().timeout, said_) {}

std::shared_ptr<Image> Images::make(const Key& key, wire::Shape shape, bool is_kept,
                                    bool takes_headroom) {
  return {new Image(*this, key, std::move(shape), is_kept, takes_headroom), [this](Image* image) {
            retired_.emplace_back(image);
            image->retire();
          }};
}

// A disk that might not take all that could be spilled is counted on for none of it.
std::uint64_t Images::fixed_bytes(const Key& key, std::uint64_t more) const {
  const std::uint64_t spillable = spillable_bytes_ + (can_be_spilled(key) ? more : 0);
  const bool has_disk = spillable <= site_.core().tools().spiller.room_on_disk();
  return kept_bytes_ + more - (has_disk ? spillable : 0);
}

bool Images::leaves_room_to_read(std::uint64_t bytes) const {
  const std::uint64_t largest = site_.core().admission().largest_spilled();
  const std::uint64_t for_slivers = std::min({bytes, largest, store().capacity() / 16});
  return largest == 0 || bytes + for_slivers + largest <= store().capacity();
}

bool Images::flush() {
  const Buffer heard = std::exchange(heard_, {});
  for (Bytes rest = heard; const auto message = wire::take_message(rest);) on_message(*message);
  if (directory_.deadline() <= site_.now()) directory_.on_time(site_.now());
  const Buffer said = std::exchange(said_, {});
  for (Bytes rest = said; const auto message = wire::take_message(rest);) {
    check(site_.core().on_worker_message(owner(), *message), "a node understands its own worker");
  }
  if (std::exchange(retried_at_, site_.beats()) != site_.beats()) {
    retired_.splice(retired_.end(), unremoved_);
  }
  for (auto next = retired_.begin(); next != retired_.end();) remove_if_unread(next++);
  return !said.empty() || !heard.empty();
}

// An image has a pin of its own, so the view that comes with a Got is released at once.
void Images::on_message(const wire::Message& message) {
  if (const auto got = message.as<wire::Got>()) {
    const wire::Outcome& outcome = got->items.front();
    if (!outcome.failure) wire::append(said_, wire::Release{}, std::span(&outcome.value, 1));
    on_reply(got->tag, outcome.failure);
  } else if (const auto rejected = message.as<wire::Rejected>()) {
    on_reply(rejected->tag, {static_cast<ErrorCode>(rejected->code)});
  } else if (Directory::takes(message)) {
    std::ignore = directory_.on_message(message, site_.now());
  }
}

void Images::on_reply(wire::Tag tag, const Failure& failure) {
  Image** found = find_in(fetches_, tag);
  if (found == nullptr) return;
  Image& image = **found;
  fetches_.erase(tag);
  image.on_got(failure);
}

void Images::remove_if_unread(Retired::iterator entry) {
  const Pin& room = (*entry)->room_;
  if (!room) {
    retired_.erase(entry);
    return;
  }
  if ((*entry)->is_room_in_use()) {
    // What pins it may be an offer that is in line behind one that waits for this very room.
    const Beats longest =
        std::min<Beats>(site_.patience(), site_.settings().full_timeout / site_.beat_length());
    if (site_.beats() - (*entry)->retired_at_ > longest) (*entry)->set_returning(false);
    return;
  }
  being_removed_.splice(being_removed_.end(), retired_, entry);
  files_.remove(room->own.extent, [this, entry](const Result<>& removed) {
    Image& image = **entry;
    image.set_returning(false);
    if (!removed) return unremoved_.splice(unremoved_.end(), being_removed_, entry);
    store().pager().count_other_mappings(-mappings_of(image.shape_));
    being_removed_.erase(entry);
  });
}

}  // namespace plasmid::datasets
