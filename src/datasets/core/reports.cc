// The part of a PathDataset that tells the keeper how things stand, and chooses that keeper.
#include "datasets/core/path_dataset.h"

namespace plasmid::datasets {
namespace {

constexpr std::size_t kKeepersTried = 16;
constexpr std::size_t kRefusalsBeforeAllAreTried = 3;

}  // namespace

// Asking while it waits for room would only cost the keeper one census after another.
Asks PathDataset::what_to_ask() const {
  if (is_whole() || !is_wanted() || is_in(Stage::kWaitingForRoom)) return Asks::kNothing;
  return is_in(Stage::kCreating) || has_load_stalled() ? Asks::kSource : Asks::kSourceOrLoad;
}

Status PathDataset::status() const {
  Status status{
      .key = key_, .failed = search_.failed.marks(), .asks = what_to_ask(), .turn = turn_};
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
void PathDataset::send_status(const Address& to) const {
  Status said = status();
  if (to != keeper_) said.asks = Asks::kNothing;
  site_.send(to, said, is_whole() ? image_->shape().parts : std::vector<std::uint64_t>());
}

// The keeper lets another node load as soon as this one stops offering to, so a leave to load is
// good only for the turn in which it was given.
void PathDataset::report(bool even_if_unchanged) {
  if (what_to_ask() != reported_.asks) {
    turn_ = static_cast<std::uint32_t>(site_.next_serial());
    if (search_.step == Step::kLoad) search_.step = Step::kWait;
  }
  const Status latest = status();
  if (std::exchange(reported_, latest) == latest && !even_if_unchanged) return;
  if (latest.asks == Asks::kNothing) {
    unanswered_since_.reset();
    if (!keeper_) return;
  } else if (!unanswered_since_) {
    unanswered_since_ = site_.beats();
    answering_.clear();
  }
  if (!keeper_) keeper_ = first_ranked(key_, site_.keepers());
  reported_at_ = site_.beats();
  send_status(*keeper_);
}

void PathDataset::turn_to(const Address& keeper) {
  keeper_ = keeper;
  unanswered_since_.reset();
  search_.step = Step::kWait;
  report(true);
}

// Those that rank after the present keeper, up to this node, which is always the last.
std::vector<Address> PathDataset::next_keepers() const {
  std::vector<Address> next = ranked(key_, site_.keepers());
  next.erase(std::ranges::find(next, site_.self()), next.end());
  const auto present = std::ranges::find(next, keeper_);
  next.erase(next.begin(), present == next.end() ? present : present + 1);
  if (refusals_ < kRefusalsBeforeAllAreTried) next.resize(std::min(next.size(), kKeepersTried));
  next.push_back(site_.self());
  return next;
}

bool PathDataset::on_status(const Address& from, const wire::In<Status>& /*status*/) {
  if (!answering_.empty()) answering_.insert(from);
  return true;
}

bool PathDataset::on_broken(const BrokenLinks& links) {
  const auto link = keeper_ ? links.find(*keeper_) : links.end();
  if (link == links.end()) return false;
  const bool is_refused = link->second;
  if (!is_refused && reported_.asks != Asks::kNothing) report(true);
  if (is_refused && unanswered_since_) on_keeper_refused();
  return true;
}

// Each refusal can take a beat, and most members may be down.
void PathDataset::on_keeper_refused() {
  if (++refusals_ < kRefusalsBeforeAllAreTried) {
    turn_to(next_keepers().front());
  } else if (answering_.empty() || refusals_ == kRefusalsBeforeAllAreTried) {
    poll_next_keepers();
  }
}

void PathDataset::poll_next_keepers() {
  answering_ = {site_.self()};
  polled_keepers_at_ = site_.beats();
  for (const Address& node : next_keepers()) site_.send(node, wire::DatasetPoll{key_});
}

// The keeper's successors are all tried at once, so that several silent ones cost one wait.
void PathDataset::watch_keeper() {
  const Beats now = site_.beats();
  if (answering_.empty()) {
    if (now - *unanswered_since_ >= kAskEvery) poll_next_keepers();
  } else if (now - polled_keepers_at_ >= kAnswerWithin - kAskEvery) {
    std::vector<Address> next = next_keepers();
    std::erase_if(next, [&](const Address& node) { return !answering_.contains(node); });
    turn_to(next.front());
  }
}

void PathDataset::on_beat() {
  if (unanswered_since_) watch_keeper();
  if (reported_.asks != Asks::kNothing && site_.beats() >= reported_at_ + kAskEvery) report(true);
}

}  // namespace plasmid::datasets
