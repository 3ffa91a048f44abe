// The part of a Dataset that tells the keeper how things stand, and chooses that keeper.
#include "datasets/dataset.h"

namespace plasmid::datasets {
namespace {

using Asks = Status::Asks;
using Stage = Image::Stage;
using Step = Advice::Step;

// A holder's reports are how a keeper notices a lost primary, and how a holder that was away hears
// of a free. Cached copies report as often as primaries, since one may have become the last, and a
// keeper has primaries made only while some holder asks.
constexpr Beats kHolderReportsEvery = 10;
constexpr std::size_t kKeepersTried = 16;
constexpr std::size_t kRefusalsBeforeAllAreTried = 3;

}  // namespace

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
                .failed = search_.failed.marks(),
                .asks = what_to_ask(),
                .role = role(),
                .is_draining = site_.is_draining() && !key_.is_path(),
                .is_leaving = is_leaving(),
                .rack = site_.settings().rack};
  if (is_whole() || is_in(Stage::kFetching)) status.image = image_->ref();
  if (is_primary_ && is_in(Stage::kFetching)) status.arrived_bytes = search_.arrived_bytes;
  if (is_whole()) {
    status.stage = Status::Stage::kWhole;
    status.doubt = doubt_;
    status.unpacked_bytes = image_->shape().unpacked_bytes;
  } else if (is_in(Stage::kInstalling) || (search_.is_loading && !has_load_stalled())) {
    status.stage = Status::Stage::kLoading;
  } else if (is_in(Stage::kWaitingForRoom)) {
    status.stage = Status::Stage::kWaitingForRoom;
  }
  return status;
}

// Only the keeper is asked anything. Others that poll are only told.
void Dataset::send_status(const Address& to, Room room, Serial poll) {
  Status said = status();
  said.poll = poll;
  said.room = room;
  if (to != keeper_) said.asks = Asks::kNothing;
  site_.send(to, said, is_whole() ? image_->shape().parts : std::vector<std::uint64_t>());
}

bool Dataset::awaits_primaries() const {
  if (key_.is_path() || !is_whole()) return false;
  if (is_putting()) return true;
  // A cached copy's keeper usually knows of enough primaries, which saves a census.
  return site_.is_draining() && is_leaving() &&
         (is_primary_ || handover_->waited() >= kAskEvery + kAnswerWithin);
}

void Dataset::report(bool even_if_unchanged) {
  if (awaits_primaries() && keeper_ != site_.self()) {
    // The former keeper must not go on counting a primary that has begun to drain.
    if (const auto former = std::exchange(keeper_, site_.self())) send_status(*former);
    unanswered_since_.reset();
    even_if_unchanged = true;
  }
  const Status latest = status();
  // A crowd of readers that had to search for themselves must not each count the primaries.
  if (keeper_ == site_.self() && latest.asks == Asks::kCount && reported_.asks == Asks::kSource &&
      !is_primary_ && !awaits_primaries()) {
    keeper_ = first_ranked(key_, site_.keepers());
    if (keeper_ != site_.self()) send_status(site_.self());
  }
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

void Dataset::turn_to(const Address& keeper) {
  keeper_ = keeper;
  unanswered_since_.reset();
  search_.step = Step::kWait;
  report(true);
}

// Those that rank after the present keeper, up to this node, which is always the last.
std::vector<Address> Dataset::next_keepers() const {
  std::vector<Address> next = ranked(key_, site_.keepers());
  next.erase(std::ranges::find(next, site_.self()), next.end());
  const auto present = std::ranges::find(next, keeper_);
  next.erase(next.begin(), present == next.end() ? present : present + 1);
  if (refusals_ < kRefusalsBeforeAllAreTried) next.resize(std::min(next.size(), kKeepersTried));
  next.push_back(site_.self());
  return next;
}

void Dataset::on_heard(const Address& node, const Status& status) {
  if (!answering_.empty()) answering_.insert(node);
  if (status.stage == Status::Stage::kWhole) search_.last_seen = site_.beats();
}

bool Dataset::on_broken(const BrokenLinks& links) {
  const auto link = keeper_ ? links.find(*keeper_) : links.end();
  if (link == links.end()) return false;
  const bool is_refused = link->second;
  if (!is_refused && reported_.asks != Asks::kNothing) report(true);
  if (is_refused && unanswered_since_ && !is_provisional()) on_keeper_refused();
  return true;
}

// Each refusal can take a beat, and most members may be down.
void Dataset::on_keeper_refused() {
  if (++refusals_ < kRefusalsBeforeAllAreTried) {
    turn_to(next_keepers().front());
  } else if (answering_.empty() || refusals_ == kRefusalsBeforeAllAreTried) {
    poll_next_keepers();
  }
}

void Dataset::poll_next_keepers() {
  answering_ = {site_.self()};
  polled_keepers_at_ = site_.beats();
  for (const Address& node : next_keepers()) site_.send(node, wire::DatasetPoll{key_});
}

// The keeper's successors are all tried at once, so that several silent ones cost one wait. A
// provisional copy has no keeper but the put's node, and ends when that node falls silent.
void Dataset::watch_keeper() {
  const Beats now = site_.beats();
  if (is_provisional()) {
    if (now - std::max(*unanswered_since_, search_.last_seen) < site_.patience()) return;
    drop({});  // It is not a refusal: a put's node that was only paused gives its order again.
  } else if (answering_.empty()) {
    if (now - *unanswered_since_ >= kAskEvery) poll_next_keepers();
  } else if (now - polled_keepers_at_ >= kAnswerWithin - kAskEvery) {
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
  if (silence >= kAskEvery + kAnswerWithin && keeper_ != site_.self() && !is_provisional()) {
    turn_to(site_.self());
  }
}

Beats Dataset::next_report() const {
  if (reported_.asks == Asks::kNothing) return kNoBeat;
  if (!is_at_rest() || is_in_doubt()) return reported_at_ + kAskEvery;
  return reported_at_ + kHolderReportsEvery;
}

// A holder that is at rest goes back to the head of the ranking, in case that has recovered.
void Dataset::on_beat() {
  if (unanswered_since_) watch_keeper();
  if (search_.holder && !key_.is_path()) watch_holder();
  if (site_.beats() < next_report()) return;
  if (is_at_rest() && !unanswered_since_) keeper_.reset();
  report(true);
}

Beats Dataset::next_beat() const {
  const Beats soon = site_.beats() + 1;
  if (!is_whole() || is_provisional() || (unanswered_since_ && !answering_.empty())) return soon;
  const Beats keeper_overdue = unanswered_since_ ? *unanswered_since_ + kAskEvery : kNoBeat;
  return std::max(std::min(next_report(), keeper_overdue), soon);
}

}  // namespace plasmid::datasets
