#include "replication/drain.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace plasmid {

wire::Undrained Drain::take_step(wire::Drain::Step step) {
  polled_at_ = context_.ticks;
  handovers_.follow_damage();
  std::uint64_t objects = 0;
  if (is_for_good_) {
    if (step == wire::Drain::kStart) {
      handovers_.add_new_copies();
      calling_ = answered_ = std::nullopt;  // The witnesses must answer during the caller's drain.
    }
    objects = step == wire::Drain::kStop ? 1 : poll();
  } else if (step == wire::Drain::kStart) {
    lapses_after_ = kTicksPerTimeout;
    fewest_left_ = UINT64_MAX;
    advanced_.clear();
    start();
  } else if (step == wire::Drain::kStop && context_.draining) {
    context_.draining = false;
    ++stops_;
    close(false);
  } else if (step == wire::Drain::kFinish && is_confirmed()) {
    close(true);
  } else if (context_.draining) {
    objects = step == wire::Drain::kPoll ? poll() : 1;
  }
  if (step == wire::Drain::kPoll) has_succeeded_ = context_.draining && objects == 0;
  return {.objects = objects, .gains = gains_, .stops = stops_};
}

void Drain::start_for_good() {
  is_for_good_ = true;
  handovers_.prepare_to_exit();
  start();  // The witnesses of a drain that is open may have begun to drain since.
}

void Drain::start() {
  context_.draining = is_open_ = true;
  calling_ = answered_ = std::nullopt;
  fresh_for_ = context_.length_of(kBriefly);
  handovers_.begin_drain();
}

void Drain::close(bool has_succeeded) {
  is_open_ = false;
  has_succeeded_ = has_succeeded;
  calling_ = answered_ = std::nullopt;
  handovers_.end_drain(has_succeeded);
}

// Returns how many objects stand in the way. The roll calls go on when none does, so that the
// answer is still fresh when all else has left too.
std::uint64_t Drain::poll() {
  if (!is_open_) start();  // It has lapsed, or another call has finished first.
  const std::uint64_t left = handovers_.unconfirmed();
  last_copies_ = handovers_.last_copies();
  const std::uint64_t successes = handovers_.successes() + handovers_.rescues();
  const bool has_moved = std::exchange(successes_, successes) != successes;
  if (left + last_copies_.count < fewest_left_ && has_moved) {
    advanced_.clear();
    ++gains_;
  }
  fewest_left_ = std::min(fewest_left_, left + last_copies_.count);
  if (left == 0 && roster_.shares().are_records_handed_on()) {
    keep_calling_roll(&Drain::is_confirmed);
  } else if (is_for_good_ && last_copies_.count == last_copies_.expired) {
    keep_calling_roll(&Drain::has_saved_last_copies);
  }
  if (left > 0) return left;
  if (!roster_.shares().are_records_handed_on()) return 1;
  return is_confirmed() ? 0 : 1;
}

void Drain::keep_calling_roll(bool (Drain::*is_enough)() const) {
  if (calling_ && calling_->missing.empty()) {
    answered_ = std::exchange(calling_, std::nullopt);
    if (is_older_than(fresh_for_ / 2)) {  // The links may simply be slow.
      fresh_for_ *= 2;
      ++gains_;
    }
  }
  if (!calling_ && (!(this->*is_enough)() || is_older_than(fresh_for_ / 2))) call_roll();
}

bool Drain::has_saved_last_copies() const {
  return answered_ && !is_older_than(fresh_for_) && answered_->rescues == handovers_.rescues() &&
         last_copies_.count == last_copies_.expired;
}

bool Drain::is_confirmed() const {
  return answered_ && !is_older_than(fresh_for_) &&
         answered_->successes == handovers_.successes() && handovers_.unconfirmed() == 0;
}

void Drain::call_roll() {
  const auto witnesses = std::views::keys(handovers_.vouches().lives());
  calling_ = {context_.now,
              handovers_.successes(),
              handovers_.rescues(),
              {witnesses.begin(), witnesses.end()}};
  ping_the_missing();
  if (witnesses.empty()) answered_ = std::exchange(calling_, std::nullopt);
}

void Drain::ping_the_missing() {
  for (const PeerId node : calling_->missing) {
    peers_.send(node, wire::NodePing{context_.now.time_since_epoch().count()});
  }
}

void Drain::on_pong(PeerId node, const wire::NodePong& pong) {
  if (!calling_ || !calling_->missing.contains(node)) return;
  if (pong.sent < calling_->began.time_since_epoch().count()) return;
  if (pong.incarnation != handovers_.vouches().lives().at(node)) return start();
  calling_->missing.erase(node);
}

void Drain::on_advanced(PeerId from, const wire::Advanced& advanced) {
  if (advanced.bytes > 0) handovers_.vouches().on_progress(from);
  const ObjectId id{advanced.route.owner, advanced.number};
  if (!context_.draining || store_.find(id) == nullptr) return;
  std::uint64_t& best = advanced_[id];
  if (advanced.bytes <= best) return;
  best = advanced.bytes;
  handovers_.on_advanced(id);
  ++gains_;
}

// A drain that has failed or was interrupted is no longer polled, and must not keep readers' room
// for good. Its caller may only be slow, so it gets twice the time if it comes back.
void Drain::tick() {
  if (is_open_) handovers_.tick();
  if (is_open_ && !is_for_good_ && context_.ticks - polled_at_ >= lapses_after_) {
    lapses_after_ *= 2;
    close(false);
  }
  if (!calling_ || calling_->missing.empty() || ++calling_->age < kBriefly) return;
  const auto is_absent = [this](PeerId node) { return roster_.is_absent(peers_.address(node)); };
  const bool has_failed =
      calling_->age >= kTicksPerTimeout ||
      (calling_->age >= kAskAfter && std::ranges::any_of(calling_->missing, is_absent));
  has_failed ? start() : ping_the_missing();
}

}  // namespace plasmid
