#include "datasets/keeper.h"

#include <ranges>

namespace plasmid::datasets {
namespace {

using Asks = Status::Asks;
using Step = Advice::Step;

constexpr Beats kCensusLasts = 3;
constexpr Beats kBetweenCalmPolls = 12;  // A primary reports by itself more often than this.
constexpr Beats kBetweenRepairTries = 10;
constexpr std::size_t kSourcesPolled = 3;
constexpr std::size_t kSuccessorsPolled = 3;

bool wants_source(const Status& status) { return status.asks >= Asks::kSource; }

}  // namespace

bool Keeper::on_status(const Address& from, const wire::In<Status>& status) {
  wire::Shape shape{{status.items.begin(), status.items.end()}, status.unpacked_bytes};
  const bool is_whole = status.stage == Status::Stage::kWhole;
  if (is_whole && (!shape.is_sound() || shape.image_size() != status.image.size)) return false;
  if (is_whole) room_ = shape.room();
  members_[from] = {static_cast<const Status&>(status), std::move(shape), site_.beats(), {}};
  // The status may have crossed an order, and is then no sign that the node has failed to obey.
  if (is_lately_ordered(from)) members_[from].status.is_primary = 1;

  if (!is_whole) {
    std::erase(sources_, from);
  } else if (std::ranges::find(sources_, from) == sources_.end()) {
    sources_.push_back(from);
  }
  if (loader_ == from && status.asks != Asks::kSourceOrLoad) loader_.reset();
  if (census_) census_->awaited.erase(from);
  return true;
}

void Keeper::on_refused(const Address& peer) {
  members_.erase(peer);
  std::erase(sources_, peer);
  if (loader_ == peer) loader_.reset();
  if (census_) census_->awaited.erase(peer);
}

void Keeper::ask_again(const Address& peer) {
  if (is_lately_ordered(peer)) site_.send(peer, wire::KeepDataset{key_, 1});
  if (members_.contains(peer) || (census_ && census_->awaited.contains(peer))) poll(peer);
}

bool Keeper::is_lately_ordered(const Address& node) const {
  const auto order = ordered_.find(node);
  return order != ordered_.end() && site_.beats() - order->second < kAnswerWithin;
}

void Keeper::on_beat() {
  const Beats now = site_.beats();
  if (census_ && census_->is_over) census_.reset();
  if (census_) std::ranges::for_each(census_->awaited, [&](const Address& node) { poll(node); });
  std::erase_if(sources_, [&](const Address& node) { return !is_fresh(members_.at(node)); });
  if (loader_ && !is_fresh(members_.at(*loader_))) loader_.reset();
  std::erase_if(members_, [&](const auto& entry) {
    const Member& member = entry.second;
    return now - member.heard > (member.status.is_primary != 0 ? site_.patience() : kAnswerWithin);
  });

  const auto all = std::views::values(members_);
  if (std::ranges::all_of(all, [](const Member& m) { return m.status.asks == Asks::kNothing; })) {
    return;
  }
  if (!key_.is_path() && now % kBetweenCalmPolls == 0) poll_successors();
  const bool is_sought = std::ranges::any_of(all, wants_source, &Member::status);
  const auto first_sources = sources_ | std::views::take(is_sought ? kSourcesPolled : 0);
  for (const auto& [node, member] : members_) {
    const bool is_primary = member.status.is_primary != 0;
    const bool is_awaited = member.status.stage == Status::Stage::kLoading ||
                            (is_primary && is_changing_primaries_) ||
                            std::ranges::count(first_sources, node) > 0;
    const Beats silence = now - member.heard;
    if ((is_awaited && silence >= kAskEvery) || (is_primary && silence >= kBetweenCalmPolls)) {
      poll(node);
    }
  }
}

void Keeper::tell_freed() const {
  for (const auto& [node, member] : members_) {
    if (member.status.asks != Asks::kNothing || member.is_whole()) {
      site_.send(node, Status{.key = key_, .stage = Status::Stage::kFreed});
    }
  }
}

// This node may have missed a free too, and with enough primaries it would never take a census.
void Keeper::poll_successors() {
  const std::vector<Address> all = ranked(key_, site_.members());
  const std::size_t self = std::ranges::find(all, site_.self()) - all.begin();
  for (std::size_t step = 1; step <= kSuccessorsPolled && step < all.size(); ++step) {
    site_.send(all[(self + step) % all.size()], wire::DatasetPoll{key_});
  }
}

void Keeper::poll(const Address& node) { site_.send(node, wire::DatasetPoll{key_, room_}); }

// Starts one if there is none.
bool Keeper::has_census() {
  if (!census_) {
    const std::vector<Address> all = site_.members();
    census_ = {.began = site_.beats(), .awaited = {all.begin(), all.end()}};
    for (const Address& node : all) poll(node);
  }
  return census_->is_over;
}

void Keeper::advance() {
  if (census_ && (census_->awaited.empty() || site_.beats() - census_->began >= kCensusLasts)) {
    census_->is_over = true;
  }
  if (!key_.is_path()) count_primaries();
  for (auto& [node, member] : members_) {
    if (member.status.asks == Asks::kNothing || !is_fresh(member)) continue;
    const Advice advice = advise(node, member);
    if (std::exchange(member.told, advice) == advice) continue;
    std::span<const std::uint64_t> parts;
    if (advice.step == Step::kFetch && advice.image != member.status.image) {
      const auto is_named = [&](const Address& source) {
        return members_.at(source).status.image == advice.image;
      };
      parts = members_.at(*std::ranges::find_if(sources_, is_named)).shape.parts;
    }
    site_.send(node, advice, parts);
  }
}

Advice Keeper::advise(const Address& asker, const Member& member) {
  Advice advice{.key = key_, .primaries = primaries_, .stuck = stuck_};
  if (!wants_source(member.status)) return advice;
  for (const Address& node : sources_) {
    const Status& source = members_.at(node).status;
    if (std::ranges::count(member.status.failed, source.image.id) > 0) continue;
    advice.step = Step::kFetch;
    advice.image = source.image;
    advice.unpacked_bytes = source.unpacked_bytes;
    return advice;
  }
  if (loader_ != asker && (is_being_loaded_by_other_than(asker) || !has_census())) return advice;
  if (member.status.asks == Asks::kSourceOrLoad) {
    loader_ = asker;
    advice.step = Step::kLoad;
  } else {
    advice.step =
        has_census() && census_->awaited.empty() ? Step::kNoneExists : Step::kNoneAnswered;
  }
  return advice;
}

bool Keeper::is_being_loaded_by_other_than(const Address& asker) const {
  return loader_ || std::ranges::any_of(members_, [&](const auto& entry) {
           const auto& [node, member] = entry;
           return node != asker && member.status.stage == Status::Stage::kLoading &&
                  is_fresh(member);
         });
}

void Keeper::count_primaries() {
  std::size_t all = 0;
  std::size_t counted = 0;
  bool is_asked = false;
  primaries_ = 0;
  for (const Member& member : std::views::values(members_)) {
    all += member.status.is_primary != 0 ? 1 : 0;
    counted += member.counts() ? 1 : 0;
    primaries_ += member.counts() && member.is_whole() ? 1 : 0;
    is_asked = is_asked || member.status.asks == Asks::kCount;
  }
  is_changing_primaries_ = primaries_ != key_.copies || all != key_.copies;
  if (counted < key_.copies) {
    if (is_asked) add_primaries(key_.copies - counted);
  } else if (primaries_ >= key_.copies) {
    ordered_.clear();
    short_since_.reset();
    stuck_ = {};
    if (all > key_.copies) demote_surplus();
  }
}

// Cached copies are promoted first, since that moves nothing.
void Keeper::add_primaries(std::size_t count) {
  const Beats now = site_.beats();
  if (!short_since_) {
    short_since_ = now;
    if (census_ && census_->is_over) census_.reset();  // It is from before the shortage.
  }
  if (now < retry_at_ || !has_census()) return;
  std::vector<Address> able;
  std::vector<Address> able_to_fetch;
  std::set<wire::Rack> used;
  bool are_some_full = false;
  for (const auto& [node, member] : members_) {
    if (member.counts()) used.insert(member.status.rack);
    if (member.status.is_primary != 0 || member.status.is_draining != 0) continue;
    const bool can = member.status.has_room != 0 && !ordered_.contains(node);
    if (can) (member.is_whole() ? able : able_to_fetch).push_back(node);
    are_some_full = are_some_full || !can;
  }
  able = ranked(key_, std::move(able));
  std::ranges::copy(ranked(key_, std::move(able_to_fetch)), std::back_inserter(able));
  put_new_racks_first(able, std::move(used));
  for (const Address& node : able | std::views::take(count)) {
    ordered_[node] = site_.beats();
    members_.at(node).status.is_primary = 1;
    site_.send(node, wire::KeepDataset{key_, 1});
  }
  if (able.size() >= count || (!census_->awaited.empty() && now - *short_since_ < site_.patience()))
    return;
  stuck_ = are_some_full ? ErrorCode::kStoreFull : ErrorCode::kNodeUnreachable;
  retry_at_ = now + kBetweenRepairTries;
  ordered_.clear();
}

// The first node of each rack that is not `used` moves to the front. Knowing of fewer nodes never
// moves a node further back, which demote_surplus() relies on.
void Keeper::put_new_racks_first(std::vector<Address>& nodes, std::set<wire::Rack> used) const {
  auto front = nodes.begin();
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    if (used.insert(members_.at(*node).status.rack).second) std::rotate(front++, node, node + 1);
  }
}

// A primary is demoted only in favour of enough that rank before it, so two keepers with different
// views cannot demote all of them between them.
void Keeper::demote_surplus() {
  std::vector<Address> sound;
  std::vector<Address> surplus;
  for (const auto& [node, member] : members_) {
    if (member.status.is_primary == 0 || !is_fresh(member)) continue;
    if (member.status.is_draining != 0) surplus.push_back(node);
    if (member.counts() && member.is_whole()) sound.push_back(node);
  }
  if (sound.size() < key_.copies) return;
  sound = ranked(key_, std::move(sound));
  put_new_racks_first(sound, {});
  surplus.insert(surplus.end(), sound.begin() + key_.copies, sound.end());
  for (const Address& node : surplus) {
    members_.at(node).status.is_primary = 0;
    site_.send(node, wire::KeepDataset{key_, 0});
  }
}

}  // namespace plasmid::datasets
