#include "jobs/surveys.h"

#include <algorithm>
#include <ranges>

#include "jobs/roll.h"

namespace plasmid::jobs {
namespace {

constexpr std::size_t kMostInSurvey = 1024;
// Holders tell an heir of their shares one after another, as each hears of the loss.
constexpr int kSurveysInTick = 10;

}  // namespace

void Survey::follow_view() {
  Cluster& cluster = all_.cluster_;
  if (!is_put_ ||
      std::exchange(view_version_, cluster.shares.version()) == cluster.shares.version())
    return;
  std::erase_if(answered_, [&](const Life& life) { return !cluster.is_present(life); });
  std::erase_if(awaited_, [&](const auto& entry) { return !cluster.is_present(entry.first); });
  for (const PeerId node : cluster.present()) {
    const Life life = cluster.life_of(node);
    if (answered_.contains(life) || !awaited_.emplace(life, cluster.context.now).second) continue;
    quiet_for_ = 0;
    ask(node);
  }
  if (!awaited_.empty()) all_.open_.emplace(tag_, shared_from_this());
}

// A member of 3.0 is taken to know them all, at the next tick.
void Survey::ask(PeerId member) {
  if (all_.can_ask(member)) all_.cluster_.peers.send(member, wire::AskKnown{tag_}, shares_);
}

bool Survey::awaits_only_the_silent() const {
  const Cluster& cluster = all_.cluster_;
  return is_put_ && std::ranges::all_of(std::views::keys(awaited_), [&](const Life& life) {
           return cluster.shares.is_silent(cluster.peers.address(life.node));
         });
}

// The Rolls must await the member's census before this stops awaiting the member.
void Survey::on_answer(const Life& member, std::span<const OwnerId> known) {
  for (const OwnerId share : known) {
    if (Roll* roll = all_.host_.wake_roll(share)) roll->count_in(member.node);
  }
  const bool was_held = is_moving() && !awaits_only_the_silent();
  awaited_.erase(member);
  answered_.insert(member);
  if (quiet_for_ < kAskAfter) quiet_for_ = 0;
  if (is_answered() || (was_held && awaits_only_the_silent())) wake_stewards();
}

void Survey::wake_stewards() {
  for (const OwnerId share : shares_) all_.host_.wake_roll(share);
}

std::shared_ptr<Survey> Surveys::join(OwnerId share) {
  const Context& context = cluster_.context;
  if (counted_from_ <= context.now - context.settings.timeout) {
    counted_from_ = context.now;
    asked_singly_ = 0;
  }
  asked_singly_ += cluster_.roster.everyone().size();
  if (asked_singly_ <= context.settings.most_single_roll_calls) return nullptr;
  if (unput_.empty()) put_at_ = context.now + (context.length_of(1) / kSurveysInTick);
  if (unput_.empty() || unput_.back()->shares_.size() == kMostInSurvey)
    unput_.push_back(std::make_shared<Survey>(*this));
  unput_.back()->shares_.push_back(share);
  return unput_.back();
}

bool Surveys::can_ask(PeerId member) const {
  return member == kSelf || cluster_.peers.links().protocol_of(member) >= wire::kChecksSince ||
         host_.protocol_of(cluster_.peers.address(member)) >= wire::kChecksSince;
}

void Surveys::answer(PeerId from, const wire::In<wire::AskKnown>& ask) {
  std::vector<OwnerId> known;
  std::ranges::copy_if(ask.items, std::back_inserter(known), [this](OwnerId share) {
    return cluster_.shares.is_share(share) || cluster_.store.holds_any_of(share);
  });
  cluster_.peers.send(from, wire::Known{ask.tag}, known);
}

void Surveys::on_known(PeerId from, const wire::In<wire::Known>& known) {
  const auto found = open_.find(known.tag);
  if (found == open_.end()) return;
  const std::shared_ptr<Survey> survey = found->second;
  survey->follow_view();
  const Life member = cluster_.life_of(from);
  if (survey->awaited_.contains(member)) survey->on_answer(member, known.items);
}

// One in a round, since each goes to every member.
void Surveys::on_time() {
  if (unput_.empty() || put_at_ > cluster_.context.now) return;
  Survey& survey = *unput_.front();
  survey.is_put_ = true;
  survey.tag_ = cluster_.next_tag();
  survey.follow_view();
  unput_.pop_front();
}

void Surveys::tick() {
  std::erase_if(open_, [](const auto& entry) {
    return entry.second.use_count() == 1 || entry.second->is_answered();
  });
  for (const auto& [tag, survey] : open_) {
    survey->follow_view();
    std::vector<Life> too_old;
    for (auto& [member, asked_at] : survey->awaited_) {
      if (!can_ask(member.node)) too_old.push_back(member);
      if (!cluster_.must_repeat(member.node, asked_at)) continue;
      asked_at = cluster_.context.now;
      survey->ask(member.node);
    }
    for (const Life& member : too_old) survey->on_answer(member, survey->shares_);
    if (++survey->quiet_for_ == kAskAfter) survey->wake_stewards();
  }
}

}  // namespace plasmid::jobs
