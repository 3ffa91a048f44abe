#include "datasets/core/path_dataset.h"

#include "jobs/jobs.h"

namespace plasmid::datasets {
namespace {

constexpr std::size_t kFailuresBeforeOwnCensus = 4;

}  // namespace

void PathDataset::on_loader_back(Beats pause) {
  search_.longest_pause = std::max(search_.longest_pause, pause);
}

void PathDataset::on_progress(Use& loader, bool has_finished) {
  search_.last_progress = site_.beats();
  if (has_finished) search_.is_loading = false;
  Dataset::on_progress(loader, has_finished);
}

bool PathDataset::on_advice(const Address& from, const wire::In<Advice>& advice) {
  if (from != keeper_) return true;
  unanswered_since_.reset();
  refusals_ = 0;
  search_.step = advice.step == Step::kLoad && advice.turn != turn_ ? Step::kWait : advice.step;
  if (advice.step != Step::kFetch) {
    search_.source.reset();
    return true;
  }
  if (advice.items.empty() || search_.failed.is_barred(advice.image) ||
      advice.image.id.owner == images_.owner()) {
    return true;
  }
  search_.source = source_in(advice);
  return search_.source.has_value();
}

void PathDataset::advance() {
  if (is_in(Stage::kFailed)) {
    drop_failed_image();
    search_ = {};
  }
  has_job_ended_ = has_job_ended_ || site_.core().tools().jobs->ledger().has_ended(job_in(key_));
  if (is_damaged() || (has_job_ended_ && !is_in_use())) drop_image();
  if (is_whole()) {
    search_ = {};
    serve_waiters();
  } else if (is_wanted()) {
    obtain();
  }
  if (!is_whole() && !is_wanted()) {
    image_.reset();
    search_ = {};
  }
  account();
  report(false);
}

void PathDataset::obtain() {
  if (search_.is_loading) watch_load();
  if (image_) watch_fetch();
  if (!search_.is_loading && !is_in(Stage::kFetching) && !is_in(Stage::kInstalling)) {
    start_fetch_or_load();
  }
}

Use* PathDataset::find_loader() {
  const auto found = std::ranges::find_if(
      waiters_, [](const Use& use) { return use.can_load() && !use.is_loading; });
  return found == waiters_.end() ? nullptr : &*found;
}

// A pause that one loader has come back from is the filesystem's, so the next loader will meet it
// too.
bool PathDataset::has_load_stalled() const {
  const Beats patience = std::max(site_.patience(), 2 * search_.longest_pause);
  return search_.is_loading && site_.beats() - search_.last_progress >= patience;
}

// A loader that has stalled may go on at any time, so its files are never used for anything else.
// When it says that it has finished, it starts to wait again.
void PathDataset::watch_load() {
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
void PathDataset::watch_fetch() {
  if (image_->take_fetch_failure()) note_failure(image_->ref());
  if (!is_in(Stage::kFetching)) return;
  // A fetch that fails forgets its blocks, which is no progress.
  const std::uint64_t arrived = image_->arrived_bytes();
  if (arrived > std::exchange(search_.arrived_bytes, arrived))
    search_.last_progress = site_.beats();
  const bool has_better_way =
      search_.step == Step::kLoad || (search_.source && search_.source->image != image_->ref());
  if (has_better_way && site_.beats() - search_.last_progress >= kAskEvery) image_->stop_fetching();
}

// After several failures this node is its own keeper, and so hears only of sources that it can
// reach.
void PathDataset::note_failure(const Ref& source) {
  search_.failed.add(source);
  search_.source.reset();
  search_.step = Step::kWait;
  if (search_.failed.count() == kFailuresBeforeOwnCensus) turn_to(site_.self());
}

// A path's shape is known from the start, so its files are made while another node reads it.
void PathDataset::start_fetch_or_load() {
  Use* loader = find_loader();
  if (!search_.source && loader == nullptr) return;
  const wire::Shape& shape = search_.source ? search_.source->shape : loader->shape;
  if (!image_ || image_->shape() != shape) make_image(shape);
  search_.last_progress = site_.beats();
  const bool is_to_load = !search_.source && search_.step == Step::kLoad;
  if (search_.source && image_->can_fetch(search_.source->image)) {
    image_->fetch(search_.source->image);
  } else if (is_to_load && image_->is_writable()) {
    search_.is_loading = true;
    begin_load(*loader);
  } else if (is_in(Stage::kEmpty) && (search_.source || is_to_load)) {
    return watch_blockage();
  }
  search_.blocked_since.reset();
}

// Peers may still be reading what an earlier fetch left in this room, or under the source's id.
void PathDataset::watch_blockage() {
  if (!search_.blocked_since) search_.blocked_since = site_.beats();
  if (site_.beats() - *search_.blocked_since < site_.patience()) return;
  search_.blocked_since.reset();
  if (!image_->is_writable()) {
    image_.reset();
  } else {
    note_failure(Ref(search_.source->image));
  }
}

}  // namespace plasmid::datasets
