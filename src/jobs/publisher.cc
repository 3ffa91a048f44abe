#include "jobs/publisher.h"

#include <algorithm>
#include <ranges>

#include "jobs/jobs.h"

namespace plasmid::jobs {
namespace {

// A node publishes once in a period, which is a tick at most. After a lull it may do so this often
// at once, so that the counts of a few puts are there when their program looks.
constexpr int kBurstOfPublications = 8;
constexpr int kPeriodsForUsage = 4;

}  // namespace

NumberSet& Publisher::News::all_saved() {
  saved.add(NumberSet::of(just_saved));
  just_saved.clear();
  return saved;
}

Publisher::News& Publisher::news_of(OwnerId share, Own& own) {
  own.has_withheld_counts = false;
  News& news = news_[share];
  news.job = own.key.first;
  news.counts = own.counts;
  return news;
}

void Publisher::set_phase(Own& own, Own::Phase phase) {
  unclosed_ -= own.phase != Own::Phase::kClosed ? 1 : 0;
  unclosed_ += phase != Own::Phase::kClosed ? 1 : 0;
  own.phase = phase;
  own.unlink();
  own.idle_since = cluster_.context.now;
  if (phase == Own::Phase::kOpen) (own.outstanding.empty() ? idle_ : putting_).push_back(own);
}

// A drain may make do with fewer default copies, so those have a share of their own.
std::optional<OwnerId> Publisher::open(const wire::JobInfo& job, std::uint8_t copies,
                                       Waiter& waiter) {
  const bool is_default = job.has_default_copies != 0 && job.has_named_copies == 0;
  const auto [entry, is_new] =
      current_.try_emplace({job.id, is_default ? std::uint8_t{0} : copies});
  if (is_new) {
    entry->second = jobs_.take_share_id(job.id, copies);
    foundings_.emplace(entry->second, job);
    ++unclosed_;
  }
  Own& own = find_or_make(own_, entry->second);
  if (own.phase == Own::Phase::kOpen) return entry->second;
  if (is_new || own.phase == Own::Phase::kClosed) {
    std::tie(own.key, own.id) = *entry;
    set_phase(own, Own::Phase::kOpening);
    news_of(entry->second, own).step = is_new ? Step::kFound : Step::kReopen;
    is_urgent_ = true;
  }
  wait(waiter);
  return std::nullopt;
}

void Publisher::replace(OwnerId share) {
  const Own* own = find_stable(own_, share);
  const auto entry = own != nullptr ? current_.find(own->key) : current_.end();
  if (entry != current_.end() && entry->second == share) current_.erase(entry);
}

void Publisher::on_reserved(const ObjectId& first, std::uint64_t count) {
  Own& own = *own_.at(first.owner);
  own.outstanding[first.number] = count;
  own.reserved_below = first.number + count;
  set_phase(own, own.phase);
}

void Publisher::on_saved(const ObjectId& id) {
  Own* own = find_stable(own_, id.owner);
  if (own == nullptr || cluster_.shares.is_freed(id)) return;
  News& news = news_of(id.owner, *own);
  news.just_saved.push_back(id.number);
  if (news.just_saved.size() >= wire::kMostItems) news.all_saved();
}

void Publisher::on_failed(OwnerId share, std::span<const std::uint64_t> numbers) {
  jobs_.abandon(share, numbers);
}

void Publisher::on_settled(const ObjectId& id) {
  Own* own = find_stable(own_, id.owner);
  if (own == nullptr) return;
  const auto reservation = std::prev(own->outstanding.upper_bound(id.number));
  if (--reservation->second == 0) own->outstanding.erase(reservation);
  if (!own->outstanding.empty()) return;
  set_phase(*own, own->phase);
  if (own->has_withheld_counts) news_of(id.owner, *own);
}

bool Publisher::has_open_puts(OwnerId share) const {
  const Own* own = find_stable(own_, share);
  return own != nullptr && !own->outstanding.empty();
}

// A holder that has answered a closer in this term may have done so before it heard of the put.
Publisher::Witnesses Publisher::count(const Witness& witness) const {
  if (witness.fence >= term_) return {};
  return {std::ranges::binary_search(company_.lives, witness.incarnation) ? 1U : 0U,
          std::ranges::binary_search(sent_company_.lives, witness.incarnation) ? 1U : 0U};
}

bool Publisher::are_enough(OwnerId share, const Witnesses& witnesses) const {
  return witnesses.confirmed >= wire::witnesses_needed(share, company_.lives.size()) &&
         witnesses.sent >= wire::witnesses_needed(share, sent_company_.lives.size());
}

std::vector<Address> Publisher::companions(std::size_t most, std::size_t from) const {
  const std::vector<Address>& members = cluster_.roster.everyone();
  std::vector<Address> some;
  for (std::size_t i = 0; i < members.size() && some.size() < most; ++i) {
    const Address& node = members[(from + i) % members.size()];
    const Witnesses is_in = count({cluster_.roster.view().find(node)->record.incarnation, 0});
    if (is_in.confirmed != 0 && is_in.sent != 0) some.push_back(node);
  }
  return some;
}

wire::WriteTerm Publisher::term_of(OwnerId share) {
  std::uint64_t first = 0;
  if (const Own* own = find_stable(own_, share))
    first = own->outstanding.empty() ? own->reserved_below : own->outstanding.begin()->first;
  for (auto* all : {&news_, &sent_}) {
    if (const auto found = all->find(share); found != all->end())
      first = std::min(first, found->second.all_saved().next().value_or(first));
  }
  return {share, cluster_.context.settings.incarnation, term_, first};
}

std::vector<wire::ShareRun> Publisher::unpublished() {
  std::vector<wire::ShareRun> runs;
  for (auto* all : {&news_, &sent_}) {
    for (auto& [id, news] : *all) {
      for (const NumberSet::Run& run : news.all_saved().runs()) runs.push_back({id, run});
    }
  }
  return runs;
}

// What a put changes is sent when it is over.
void Publisher::report(const Share& share, const wire::ShareCounts& counts, NumberSet found) {
  if (Own* own = find_stable(own_, share.id)) {
    const wire::ShareCounts before = std::exchange(own->counts, counts);
    if (!own->outstanding.empty() && counts.objects > before.objects && !news_.contains(share.id) &&
        counts.lost == before.lost && counts.short_of_copies == before.short_of_copies) {
      own->has_withheld_counts = true;
      return;
    }
  }
  News& news = news_[share.id];
  news.job = share.job.id;
  news.counts = counts;
  news.saved.add(found);
}

void Publisher::on_catalog_notice(const wire::Message& notice) {
  const auto recount = notice.as<wire::Recount>();
  for (const OwnerId share : recount ? recount->items : std::span<const OwnerId>()) {
    if (Steward* steward = jobs_.find_steward(share)) steward->recount();
  }
}

// An heir's last counts are still sent.
void Publisher::forget(OwnerId share) {
  Own* own = find_stable(own_, share);
  if (own == nullptr) return;
  replace(share);
  set_phase(*own, Own::Phase::kClosed);
  own_.erase(share);
  foundings_.erase(share);
  news_.erase(share);
}

std::uint64_t Publisher::hurry(Waiter& waiter) {
  is_urgent_ = true;
  wait(waiter);
  return term_ + (is_sending_ ? 2 : 1);
}

bool Publisher::has_news() const {
  return has_news_of_shares() || is_sending_ || cluster_.shares.usages().has_changed();
}

// The sooner a member that may go is left out, the fewer doubts its going causes.
void Publisher::follow_view() {
  std::vector<std::uint64_t>& lives = wanted_company_.lives;
  lives.clear();
  for (const Address& node : cluster_.roster.everyone()) {
    const membership::Member* member = cluster_.roster.view().find(node);
    if (node != cluster_.context.settings.self && member != nullptr &&
        member->record.incarnation != 0 && member->state() == membership::State::kUp) {
      lives.push_back(member->record.incarnation);
    }
  }
  std::ranges::sort(lives);
  lives.erase(std::ranges::unique(lives).begin(), lives.end());
  wanted_company_.checksum = checksum_of(std::as_bytes(std::span(lives)));
  has_new_view_ = false;
}

// What is sent then may or may not take effect, and puts must allow for both.
bool Publisher::is_away() const {
  return !cluster_.catalog.is_connected() || cluster_.catalog.away_since() != kNever;
}

Duration Publisher::period() const { return tick_length(brief_timeout(cluster_.context.settings)); }

// A node whose drain has once succeeded may be killed at any moment.
Time Publisher::closes_at() const {
  constexpr Duration kLongestInDrain = std::chrono::milliseconds(50);
  const Context& context = cluster_.context;
  if (idle_.empty()) return kNever;
  if (!context.draining) return idle_.front().idle_since + context.settings.timeout;
  return idle_.front().idle_since +
         (has_drained_ ? Duration() : std::min(period(), kLongestInDrain));
}

Time Publisher::deadline() const {
  const Context& context = cluster_.context;
  if (pending_ || is_away()) return kNever;
  const bool has_new_company =
      unclosed_ > 0 && (has_new_view_ || wanted_company_.checksum != company_.checksum);
  Time due = std::min(closes_at(), usages_due_);
  if (is_sending_ || is_urgent_ || has_new_company || !news_.empty()) due = context.now;
  if (is_sending_) return std::max(due, paced_until_);
  if (due == kNever || is_urgent_ || context.draining || paced_until_ <= context.now) return due;
  return std::max(due, paced_until_ - (kBurstOfPublications * period()));
}

void Publisher::flush() {
  const Context& context = cluster_.context;
  if (usages_due_ == kNever && cluster_.shares.usages().has_changed())
    usages_due_ = context.now + (kPeriodsForUsage * period());
  if (has_new_view_ && unclosed_ > 0) follow_view();
  has_drained_ = context.draining && (has_drained_ || jobs_.will().is_closed() ||
                                      cluster_.tools.transfer.drain().has_succeeded());
  if (deadline() > context.now) return;
  paced_until_ =
      std::clamp(paced_until_, context.now, context.now + (kBurstOfPublications * period())) +
      period();
  if (!std::exchange(is_sending_, true)) take_news();
  constexpr std::size_t kSmallCompany = 64;
  send(unclosed_ > 0 && sent_company_.lives.size() <= kSmallCompany);
}

// A closing, or a smaller company, is valid only together with all that was saved before it.
void Publisher::take_news() {
  while (closes_at() <= cluster_.context.now) {
    Own& own = idle_.front();
    set_phase(own, Own::Phase::kClosing);
    news_of(own.id, own).step = Step::kClose;
  }
  for (std::size_t room = wire::kMostShareRuns; room > 0 && !news_.empty();) {
    auto& [id, news] = *news_.begin();
    if (news.all_saved().run_count() < room) {
      room -= news.saved.run_count() + 1;
      sent_.insert(news_.extract(news_.begin()));
      continue;
    }
    News& part = sent_[id] = {news.job, Step::kNone, news.counts};
    for (const NumberSet::Run& run : news.saved.take_runs(std::exchange(room, 0)))
      part.saved.add(run);
  }
  is_urgent_ = !news_.empty();
  is_sending_all_ = news_.empty();
  if (is_sending_all_) sent_company_ = wanted_company_;
  sent_usages_ = cluster_.shares.usages().take_changed(wire::kMostShareRuns / 2);
  usages_due_ = kNever;
}

void Publisher::send(bool with_company) {
  std::vector<wire::ShareReport> reports;
  std::vector<wire::ShareRun> saved;
  for (const auto& [id, news] : sent_) {
    reports.push_back({id, news.job, news.step, news.counts});
    for (const NumberSet::Run& run : news.saved.runs()) saved.push_back({id, run});
  }
  Buffer items;
  if (with_company) wire::append(items, wire::Company{}, sent_company_.lives);
  wire::append(items, wire::ShareReports{}, reports);
  wire::append(items, wire::SavedNumbers{}, saved);
  wire::append(items, wire::Usages{}, sent_usages_);
  pending_ = cluster_.catalog.ask(wire::Publish{term_ + 1, sent_company_.checksum}, items,
                                  catalog::Patience::kForever,
                                  [this](const catalog::Reply& reply) { on_reply(reply); });
}

// One that is refused is sent again in its turn.
void Publisher::on_reply(const catalog::Reply& reply) {
  const auto published = reply.as<wire::Published>();
  if (published && published->lacks_company != 0) return send(true);
  if (!published || published->items.size() != sent_.size()) return;
  ++term_;
  if (is_sending_all_) whole_term_ = term_;
  company_ = sent_company_;
  is_sending_ = false;
  sent_usages_ = {};
  auto status = published->items.begin();
  for (const auto& [id, news] : std::exchange(sent_, {})) {
    on_status({id, status->fate, status->lost}, news.step);
    ++status;
  }
  List<Waiter> woken;
  woken.swap(waiters_);
  while (!woken.empty()) take_front(woken).wake();
}

void Publisher::on_status(const wire::ShareStatus& status, Step step) {
  using Fate = wire::ShareStatus::Fate;
  Own* own = find_stable(own_, status.share);
  if (own != nullptr && status.fate != Fate::kKnown) {
    const JobId job = own->key.first;
    forget(status.share);
    return status.fate == Fate::kJobEnded ? jobs_.on_job_ended(job) : jobs_.on_gone(status.share);
  }
  if (own != nullptr && step != Step::kNone)
    set_phase(*own, step == Step::kClose ? Own::Phase::kClosed : Own::Phase::kOpen);
  // A copy of the catalog from before this opening must not pass for one that knows the share.
  if (Share* share = step == Step::kReopen ? cluster_.shares.find(status.share) : nullptr)
    share->opened_at = cluster_.catalog.position();
  if (const auto founding = foundings_.extract(status.share))
    jobs_.found(status.share, founding.mapped());
  if (Steward* steward = jobs_.find_steward(status.share)) steward->on_lost(status.lost);
}

}  // namespace plasmid::jobs
