#include "jobs/reports.h"

#include <algorithm>
#include <ranges>

namespace plasmid::jobs {

Reports::Feed* Reports::Held::feed_to(PeerId node) {
  const auto found = std::ranges::find(feeds, node, [](const Feed& feed) { return feed.to.node; });
  return found == feeds.end() ? nullptr : &*found;
}

Reports::Feed& Reports::begin_feed(OwnerId id, Held& held, PeerId to) {
  end_feed(id, held, to);
  by_target_[cluster_.life_of(to)].insert(id);
  return held.feeds.emplace_back(Feed{cluster_.life_of(to)});
}

void Reports::end_feed(OwnerId id, Held& held, PeerId to) {
  const Feed* feed = held.feed_to(to);
  if (feed == nullptr) return;
  const auto target = by_target_.find(feed->to);
  target->second.erase(id);
  if (target->second.empty()) by_target_.erase(target);
  held.feeds.erase(held.feeds.begin() + (feed - held.feeds.data()));
}

void Reports::file_under(OwnerId id, Held& held, std::optional<Address> founder) {
  const std::optional<Address> before = std::exchange(held.founder, founder);
  if (before == founder) return;
  if (before) {
    by_founder_.at(*before).shares.erase(id);
    if (by_founder_.at(*before).shares.empty()) by_founder_.erase(*before);
  }
  if (!founder) return;
  by_founder_.try_emplace(*founder, Founder{cluster_.shares.steward_at(*founder)})
      .first->second.shares.insert(id);
}

void Reports::set_unreached(Share& share, PeerId steward) {
  if (share.unreached != steward) acted_for_.insert(share.id);
  cluster_.shares.set_unreached(share, steward);
}

// The node that made a share knows that nobody had a copy then, so a first copy needs no roll call.
Reports::Feed& Reports::feed_to_steward(OwnerId id, Held& held) {
  const PeerId steward = cluster_.shares.steward_of(id);
  file_under(id, held, cluster_.shares.find(id)->owner_node);
  const bool is_new = std::exchange(held.steward, steward) != steward;
  if (Feed* feed = held.feed_to(steward)) {
    feed->must_speak = feed->must_speak || is_new;  // It may have resigned since it last heard.
    return *feed;
  }
  Feed& feed = begin_feed(id, held, steward);
  const bool is_owner = cluster_.peers.address(steward) == cluster_.shares.find(id)->owner_node;
  if (is_owner && !held.has_had_copies) {
    feed.term = wire::kFirstTerm;
    if (steward == kSelf || feed.to.incarnation != 0) feed.omits_puts_from = 0;
  } else {
    feed.must_speak = true;
  }
  return feed;
}

// While a steward is silent, the same copies can come and go without end.
void Reports::add_change(Feed& feed, std::uint64_t number) {
  feed.changes.push_back(number);
  if (feed.changes.size() <= (2 * feed.distinct_changes) + (16 * wire::kMostHoldings)) return;
  std::ranges::sort(feed.changes, std::greater());
  feed.changes.erase(std::ranges::unique(feed.changes).begin(), feed.changes.end());
  feed.distinct_changes = feed.changes.size();
}

// A gather from many shares holds its reports back, since they would compete with it. News of a
// primary does not wait: its last holder may be about to leave.
void Reports::on_changed(Share& share) {
  constexpr std::size_t kManyShares = 3;
  Held& held = held_[share.id];
  Feed& first = feed_to_steward(share.id, held);
  first.must_speak = first.must_speak || share.job.id == JobId{};
  held.has_had_copies = true;
  bool is_pressing = busy_.size() < kManyShares || share.check_round.has_value();
  for (const auto [number, is_put] : std::exchange(share.changes, {})) {
    const std::array<std::uint64_t, 1> just{number};
    if (share.is_freed(number)) cluster_.tools.transfer.drop_freed(share.id, just);
    for (Feed& feed : held.feeds) {
      if (feed.term == wire::kNoTerm || (is_put && number >= feed.omits_puts_from)) continue;
      add_change(feed, number);
      const Copy* copy = is_pressing ? nullptr : cluster_.store.find({share.id, number});
      is_pressing = is_pressing || !share.damaged.empty() || (copy != nullptr && copy->primary);
    }
  }
  if (!share.check_round && std::ranges::none_of(held.feeds, &Feed::has_news)) return;
  busy_.insert(share.id);
  if (!is_pressing) return;
  for (Feed& feed : held.feeds) feed.is_pressing = feed.is_pressing || feed.tag != 0;
  pressing_.insert(share.id);
  due_ = std::min(due_, cluster_.context.now + std::chrono::milliseconds(2));
}

void Reports::report_later(const ObjectId& id) {
  Held& held = held_[id.owner];
  if (held.forwarded.empty())
    put_off_.emplace_back(held.forwarded_due = ticks_ + (kTicksPerTimeout / 2), id.owner);
  held.forwarded.push_back(id.number);
}

void Reports::take_forwarded(Held& held) {
  for (const std::uint64_t number : std::exchange(held.forwarded, {})) {
    for (Feed& feed : held.feeds) {
      if (feed.term != wire::kNoTerm) add_change(feed, number);
    }
  }
}

wire::Holding Reports::describe(const Share& share, std::uint64_t number) const {
  using wire::Change;
  const Copy* copy = cluster_.store.find({share.id, number});
  if (copy != nullptr && (copy->is_unreadable() || cluster_.store.is_fetched_anew(*copy))) {
    return {number, copy->size, copy->checksum, Change::kUnreadable};
  }
  if (copy != nullptr && copy->is_visible()) {
    return {number, copy->size, copy->checksum, copy->primary ? Change::kKept : Change::kHeld,
            cluster_.shares.stays_at_home(*copy)};
  }
  return {number, 0, 0, share.damaged.contains(number) ? Change::kDamaged : Change::kGone};
}

// Messages take changes from the back, and a steward takes records fastest in their order.
void Reports::list_some(OwnerId id, Feed& feed) {
  std::uint64_t beyond = UINT64_MAX;
  feed.from =
      cluster_.store.for_some_copies_of(id, *feed.from, wire::kMostHoldings, [&](const Copy& copy) {
        if (!copy.is_visible() && !cluster_.store.is_fetched_anew(copy)) return;
        if (feed.window.contains(copy.id.number)) feed.changes.push_back(copy.id.number);
        if (copy.id.number >= feed.window.end) beyond = std::min(beyond, copy.id.number);
      });
  if (beyond != UINT64_MAX) {
    feed.changes.push_back(beyond);
    feed.from.reset();
  }
  std::ranges::sort(feed.changes, std::greater());
}

void Reports::send(Share& share, Feed& feed) {
  if (feed.from && feed.changes.size() < wire::kMostHoldings) list_some(share.id, feed);
  std::vector<wire::Holding> holdings;
  holdings.reserve(std::min(feed.changes.size(), wire::kMostHoldings));
  feed.sent.reserve(holdings.capacity());
  while (!feed.changes.empty() && holdings.size() < wire::kMostHoldings) {
    feed.sent.push_back(feed.changes.back());
    holdings.push_back(describe(share, feed.changes.back()));
    feed.changes.pop_back();
    if (feed.is_to_heir && share.provisional.contains(feed.sent.back()))
      holdings.back().change = wire::Change::kGone;
    // The steward then forgets this home, though that object's scatter may still be on its way.
    if (holdings.back().change == wire::Change::kGone)
      feed.omits_puts_from = std::max(feed.omits_puts_from, feed.sent.back() + 1);
  }
  feed.must_speak = false;
  if (!feed.has_news()) {
    feed.answered_call = feed.call;
    feed.changes.shrink_to_fit();
    feed.distinct_changes = 0;
  }
  feed.tag = cluster_.next_tag();
  feed.sent_at = cluster_.context.now;
  const wire::Holdings report{.share = share.route(),
                              .tag = feed.tag,
                              .incarnation = cluster_.context.settings.incarnation,
                              .term = feed.term,
                              .call = feed.answered_call,
                              .is_anew = feed.is_anew,
                              .lacks_job = share.job.id == JobId{},
                              .has_provisional = feed.is_to_heir && !share.provisional.empty()};
  cluster_.peers.send(feed.to.node, report, holdings);
}

// The answer to CheckHolders covers only the copies that the steward has heard of.
void Reports::send(OwnerId id) {
  Share& share = *cluster_.shares.find(id);
  Held& held = held_.at(id);
  if (held.has_had_copies) feed_to_steward(id, held);
  const auto is_ready = [](const Feed& feed) { return feed.tag == 0 && feed.has_news(); };
  if (std::ranges::any_of(held.feeds, is_ready)) take_forwarded(held);
  bool is_busy = false;
  for (Feed& feed : held.feeds) {
    if (is_ready(feed)) send(share, feed);
    is_busy = is_busy || feed.tag != 0;
    const bool is_current = feed.term != wire::kNoTerm && feed.tag == 0;
    if (share.check_round && is_current && feed.to.node == cluster_.shares.steward_of(id)) {
      const std::uint64_t round = *std::exchange(share.check_round, std::nullopt);
      cluster_.peers.send(feed.to.node, wire::CheckHolders{share.route(), round});
    }
  }
  is_busy ? static_cast<void>(busy_.insert(id)) : static_cast<void>(busy_.erase(id));
}

void Reports::on_roll_call(PeerId from, const wire::RollCall& call) {
  const OwnerId id = call.share.owner;
  Held& held = held_[id];
  Feed* feed = held.feed_to(from);
  if (feed == nullptr || feed->term != call.term) {
    feed = &begin_feed(id, held, from);
    *feed = {.to = feed->to, .term = call.term, .from = call.window.first, .window = call.window};
    feed->is_anew = held.has_had_copies;
    feed->is_to_heir = call.is_founder == 0;
    const Share& share = *cluster_.shares.find(id);
    if (feed->is_anew) cluster_.shares.send_description(from, share);
  }
  feed->call = call.call;
  feed->must_speak = true;
  send(id);
}

// A steward by this node's view that is none by its own is asked again at a tick.
void Reports::on_noted(PeerId from, const wire::In<wire::HoldingsNoted>& noted) {
  Held* held = find_in(held_, noted.share);
  Feed* feed = held == nullptr ? nullptr : held->feed_to(from);
  if (feed == nullptr || feed->tag != noted.tag) return;
  Share& share = *cluster_.shares.find(noted.share);
  feed->unanswered_for = 0;
  if (from == share.unreached) set_unreached(share, kSelf);
  cluster_.tools.transfer.drop_freed(noted.share, noted.items);
  if (noted.is_steward == 0) return end_feed(noted.share, *held, from);
  for (const std::uint64_t number : std::exchange(feed->sent, {})) {
    if (!share.damaged.contains(number) || !share.changes.empty()) continue;
    if (std::ranges::count(feed->changes, number) == 0) share.damaged.erase(number);
  }
  feed->tag = 0;
  feed->is_anew = feed->is_repeated = false;
  const bool is_owed = feed->answered_call != feed->call || feed->must_speak || share.check_round;
  if (is_owed || feed->changes.empty() || feed->changes.size() >= wire::kMostHoldings) {
    return send(noted.share);
  }
  if (!std::exchange(feed->is_pressing, false)) return;
  pressing_.insert(noted.share);
  due_ = std::min(due_, cluster_.context.now + std::chrono::milliseconds(2));
}

void Reports::check_in(OwnerId id) {
  Held* held = find_in(held_, id);
  if (held == nullptr || !held->has_had_copies) return;
  feed_to_steward(id, *held).must_speak = true;
  busy_.insert(id);
}

void Reports::forget(OwnerId id) {
  Held* held = find_in(held_, id);
  if (held == nullptr) return;
  while (!held->feeds.empty()) end_feed(id, *held, held->feeds.back().to.node);
  file_under(id, *held, std::nullopt);
  held_.erase(id);
  acted_for_.erase(id);
  busy_.erase(id);
  pressing_.erase(id);
}

void Reports::follow_view(OwnerId id) {
  Held& held = held_.at(id);
  for (std::size_t index = held.feeds.size(); index-- > 0;) {
    if (!cluster_.is_present(held.feeds[index].to)) end_feed(id, held, held.feeds[index].to.node);
  }
  Share& share = *cluster_.shares.find(id);
  if (held.feed_to(share.unreached) == nullptr) set_unreached(share, kSelf);
  if (share.unreached != kSelf) acted_for_.insert(id);
  if (held.has_had_copies && feed_to_steward(id, held).must_speak) send(id);
}

// A stand-in for a founder's address may be resolved at any time.
void Reports::on_new_view() {
  std::set<OwnerId> touched = std::exchange(acted_for_, {});
  for (const auto& [life, ids] : by_target_) {
    if (!cluster_.is_present(life)) touched.insert(ids.begin(), ids.end());
  }
  for (auto& [address, founder] : by_founder_) {
    const PeerId steward = cluster_.shares.steward_at(address);
    if (std::exchange(founder.steward, steward) != steward || wire::is_stand_in(address))
      touched.insert(founder.shares.begin(), founder.shares.end());
  }
  for (const OwnerId id : touched) follow_view(id);
}

void Reports::flush() {
  if (due_ > cluster_.context.now) return;
  due_ = kNever;
  for (const OwnerId id : std::exchange(pressing_, {})) send(id);
}

// A free may have passed over the copies here. The steward would say so, but its heir only after a
// timeout, and one whose connections keep breaking never.
void Reports::ask_for_frees(Share& share, const Feed& feed) {
  if (feed.tag != 0 && (feed.is_repeated || cluster_.is_suspect(feed.to.node)))
    frees_.check_now_and_then(share);
}

// An heir cannot repair what it has never heard of, nor any steward a dataset whose holders it does
// not reach, and the view may have it up. So a holder acts in its place, which is safe. Only a few
// may, since each calls the roll.
bool Reports::may_act_for(const Feed& feed, const Share& share) const {
  const membership::Membership& membership = cluster_.roster.membership();
  const bool is_unheard = feed.term == wire::kNoTerm || feed.is_anew || feed.from;
  const bool is_cut_from_heir = is_unheard && copies_of(share.id) > 1 &&
                                feed.unanswered_for >= kTicksPerTimeout &&
                                !membership.is_overloaded() && membership.is_caught_up() &&
                                !membership.is_congested(cluster_.peers.address(feed.to.node));
  return (wire::has_images(share.id) || is_cut_from_heir) && feed.to.node == share.steward &&
         (cluster_.store.primary_bytes_of(share.id) > 0 ||
          std::ranges::count(cluster_.shares.ranking_of(share.owner_node), kSelf) > 0);
}

// No view tells of a stranger's restart, or of its death.
void Reports::on_reset(PeerId node, Cause cause) {
  const bool is_stranger = cluster_.life_of(node).incarnation == 0;
  std::vector<OwnerId> ids;
  for (auto target = by_target_.lower_bound({node, 0});
       target != by_target_.end() && target->first.node == node; ++target) {
    std::ranges::copy_if(target->second, std::back_inserter(ids),
                         [&](OwnerId id) { return is_stranger || wire::has_images(id); });
  }
  for (const OwnerId id : ids) {
    Held& held = held_.at(id);
    if (!cluster_.store.holds_any_of(id)) continue;
    Share& share = *cluster_.shares.find(id);
    const bool may_act = may_act_for(*held.feed_to(node), share);
    if (may_act) held.feed_to(node)->must_speak = true;  // An answer ends the acting.
    if (may_act && cause == Cause::kRefused) set_unreached(share, node);
    if (may_act || is_stranger) check_in(id);
    if (may_act) send(id);
  }
}

void Reports::tick() {
  // A task that gathers from a whole cluster would spend a quarter of its frames on reports.
  constexpr std::size_t kVeryManyShares = 32;
  const Ticks period = busy_.size() < kVeryManyShares ? kReportWithin : 3 * kReportWithin;
  const bool is_time = ++ticks_ >= reported_at_ + period;
  if (is_time) reported_at_ = ticks_;
  for (; !put_off_.empty() && put_off_.front().first <= ticks_; put_off_.pop_front()) {
    const OwnerId id = put_off_.front().second;
    Held* held = find_in(held_, id);
    if (held == nullptr || held->forwarded.empty() || held->forwarded_due > ticks_) continue;
    take_forwarded(*held);
    send(id);
  }
  for (const OwnerId id : std::vector(busy_.begin(), busy_.end())) {
    Held& held = held_.at(id);
    bool must_send = is_time || held.feed_to(cluster_.shares.steward_of(id)) == nullptr;
    for (Feed& feed : held.feeds) {
      ask_for_frees(*cluster_.shares.find(id), feed);
      if (feed.tag != 0 && ++feed.unanswered_for % kTicksPerTimeout == 0) {
        Share& share = *cluster_.shares.find(id);
        if (may_act_for(feed, share)) set_unreached(share, feed.to.node);
      }
      if (feed.tag == 0 || !cluster_.must_repeat(feed.to.node, feed.sent_at)) continue;
      for (const std::uint64_t number : std::exchange(feed.sent, {})) add_change(feed, number);
      feed.tag = feed.answered_call = 0;
      must_send = feed.must_speak = feed.is_repeated = true;
    }
    if (must_send) send(id);
  }
}

}  // namespace plasmid::jobs
