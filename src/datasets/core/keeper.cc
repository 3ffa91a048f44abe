#include "datasets/core/keeper.h"

#include <ranges>

namespace plasmid::datasets {
namespace {

constexpr std::size_t kCrowd = 64;
constexpr Duration kRestForCrowd = std::chrono::microseconds(500);
constexpr std::size_t kSourcesPolled = 3;

}  // namespace

bool Keeper::on_status(const Address& from, const wire::In<Status>& status) {
  const bool is_whole = status.stage == Status::Stage::kWhole;
  std::optional<Source> source = source_in(status);
  if (is_whole && !source) return false;
  members_[from] = {static_cast<const Status&>(status),
                    source ? std::move(source->shape) : wire::Shape(),
                    site_.beats(),
                    {}};
  if (!is_whole) {
    std::erase(sources_, from);
  } else if (std::ranges::find(sources_, from) == sources_.end()) {
    sources_.push_back(from);
  }
  if (loader_ == from && status.asks != Asks::kSourceOrLoad) loader_.reset();
  if (census_) census_->on_status(from, is_whole);
  return true;
}

bool Keeper::on_broken(const BrokenLinks& links) {
  std::set<Address> broken;
  const auto note_if_broken = [&](const Address& node) {
    if (links.contains(node)) broken.insert(node);
  };
  std::ranges::for_each(std::views::keys(members_), note_if_broken);
  if (census_) std::ranges::for_each(census_->awaited(), note_if_broken);
  for (const Address& peer : broken) links.at(peer) ? on_refused(peer) : poll(peer);
  return !broken.empty();
}

void Keeper::on_refused(const Address& peer) {
  members_.erase(peer);
  std::erase(sources_, peer);
  if (loader_ == peer) loader_.reset();
  if (census_) census_->on_refused(peer);
}

bool Keeper::is_awaited() const {
  return std::ranges::any_of(std::views::values(members_), &Member::wants_source);
}

void Keeper::on_beat() {
  if (census_ && census_->is_over()) census_.reset();
  if (census_) census_->on_beat();
  forget_silent_members();
  if (is_awaited()) poll_members();
}

void Keeper::forget_silent_members() {
  std::erase_if(sources_, [&](const Address& node) { return !is_fresh(members_.at(node)); });
  if (loader_ && !is_fresh(members_.at(*loader_))) loader_.reset();
  std::erase_if(members_,
                [&](const auto& at) { return site_.beats() - at.second.heard > kAnswerWithin; });
}

void Keeper::poll_members() const {
  const auto first_sources = sources_ | std::views::take(kSourcesPolled);
  for (const auto& [node, member] : members_) {
    const bool is_relied_on = member.is_loading() || std::ranges::count(first_sources, node) > 0;
    if (is_relied_on && site_.beats() - member.heard >= kAskEvery) poll(node);
  }
}

Beats Keeper::next_beat() const {
  const Beats soon = site_.beats() + 1;
  if (census_ || loader_) return soon;
  Beats next = kNoBeat;
  for (const Member& member : std::views::values(members_)) {
    if (member.wants_source() || member.is_loading()) return soon;
    next = std::min(next, member.heard + kAnswerWithin + 1);
  }
  return std::max(next, soon);
}

// Starts one if there is none.
bool Keeper::has_census() {
  if (!census_) census_.emplace(site_, key_);
  return census_->is_over();
}

void Keeper::advance() {
  std::erase_if(sources_, [&](const Address& node) { return !is_fresh(members_.at(node)); });
  rests_until_ = site_.now() + (kRestForCrowd * (members_.size() / kCrowd));
  if (census_) census_->end_if_due();
  loading_.clear();
  for (const auto& [node, member] : members_) {
    if (member.is_loading() && is_fresh(member)) loading_.push_back(node);
  }
  for (auto& [node, member] : members_) {
    if (member.wants_source() && is_fresh(member)) advise(node, member);
  }
}

// Everyone is sent to the first source, so that there is one swarm.
const Keeper::Member* Keeper::find_source(const FailedSources& failed) const {
  for (const Address& node : sources_) {
    const Member& source = members_.at(node);
    if (!failed.is_barred(source.status.image)) return &source;
  }
  return nullptr;
}

void Keeper::advise(const Address& asker, Member& member) {
  const Member* source = find_source(FailedSources(member.status.failed));
  const Advice advice = source == nullptr ? Advice{.key = key_,
                                                   .step = step_without_source(asker, member),
                                                   .turn = member.status.turn}
                                          : Advice{key_, source->status.image,
                                                   source->shape.unpacked_bytes, Step::kFetch};
  if (std::exchange(member.told, advice) == advice) return;
  const bool needs_shape = source != nullptr && advice.image != member.status.image;
  site_.send(asker, advice, needs_shape ? source->shape.parts : std::span<const std::uint64_t>());
}

Step Keeper::step_without_source(const Address& asker, const Member& member) {
  const bool is_being_loaded =
      loader_ || std::ranges::any_of(loading_, [&](const Address& at) { return at != asker; });
  if (loader_ != asker && (is_being_loaded || !has_census())) return Step::kWait;
  if (member.status.asks != Asks::kSourceOrLoad) return Step::kWait;
  loader_ = asker;
  return Step::kLoad;
}

}  // namespace plasmid::datasets
