#include "jobs/closer.h"

#include <algorithm>
#include <ranges>

namespace plasmid::jobs {
namespace {

constexpr std::size_t kMostInFrame = 1024;

}  // namespace

bool Closer::is_first() const {
  const std::vector<Address>& members = cluster_.roster.everyone();
  return !members.empty() && members.front() == cluster_.context.settings.self;
}

void Closer::on_new_view() {
  if (!is_first()) return;
  looks_ = 0;
  look();
}

// A catalog that has just started hears nobody yet.
void Closer::on_catalog_connected() {
  if (is_first() && !cluster_.catalog.is_embedded())
    due_ = std::min(due_, cluster_.context.now + cluster_.context.length_of(kAskAfter));
}

// The catalog may find a node silent only after the view has.
void Closer::look_later(bool has_found) {
  constexpr int kAlwaysLooks = 4;
  constexpr int kMostDoublings = 8;
  if ((++looks_ >= kAlwaysLooks || cluster_.catalog.is_embedded()) && !has_found) return;
  due_ = std::min(due_, cluster_.context.now + cluster_.context.length_of(
                                                   kBriefly << std::min(looks_, kMostDoublings)));
}

void Closer::on_time() {
  const Context& context = cluster_.context;
  if (deadline() > context.now) return;
  due_ = kNever;
  if (writers_.empty()) {
    if (!cluster_.roster.membership().has_joined()) return look_later(true);
    pending_ = cluster_.catalog.ask(wire::AskAbandoned{}, catalog::Patience::kForever,
                                    [this](const catalog::Reply& reply) { on_abandoned(reply); });
    return;
  }
  std::erase_if(awaited_, [this](const auto& entry) { return cluster_.is_absent(entry.first); });
  if (awaited_.empty() || context.now - began_at_ >= context.settings.timeout) return close();
  for (const auto& [node, member] : awaited_) {
    if (member.asked_at <= context.now - context.length_of(kAskAfter) ||
        cluster_.must_repeat(node, member.asked_at)) {
      ask(node);
    }
  }
  due_ = context.now + context.length_of(1);
}

// A writer that is cut off from the catalog alone could not open its shares again.
void Closer::on_abandoned(const catalog::Reply& reply) {
  const auto writers = reply.as<wire::SilentWriters>();
  const auto unkept = reply.as<wire::Unkept>();
  if (!writers || !unkept) return look_later(true);
  tell_heirs(unkept->items);
  for (const wire::Writer& writer : writers->items) {
    const membership::Member* member = cluster_.roster.view().find(writer.node);
    const bool runs =
        writer.node == cluster_.context.settings.self
            ? writer.incarnation == cluster_.context.settings.incarnation
            : member != nullptr && !member->is_absent() &&
                  membership::could_own(member->record.incarnation, OwnerId{writer.incarnation});
    if (!runs && writers_.size() < kMostInFrame) writers_.push_back(writer);
  }
  if (writers_.empty()) return look_later(!writers->items.empty() || !unkept->items.empty());
  tag_ = cluster_.next_tag();
  began_at_ = cluster_.context.now;
  due_ = began_at_ + cluster_.context.length_of(1);
  for (const PeerId node : cluster_.present()) ask(node);
}

// No holder tells an heir of a share whose every copy has gone.
void Closer::tell_heirs(std::span<const wire::UnkeptShare> shares) {
  std::map<Address, std::vector<wire::UnkeptShare>> by_founder;
  for (const wire::UnkeptShare& share : shares) by_founder[share.route.node].push_back(share);
  for (const auto& [founder, routes] : by_founder) {
    const PeerId heir = cluster_.shares.ranking_of(founder).front();
    for_each_part(routes, kMostInFrame,
                  [&](auto part) { cluster_.peers.send(heir, wire::Inherit{}, part); });
  }
}

void Closer::ask(PeerId node) {
  awaited_[node].asked_at = cluster_.context.now;
  cluster_.peers.send(node, wire::AskWitnessed{tag_}, writers_);
}

void Closer::on_witnessed(PeerId from, const wire::In<wire::Witnessed>& witnessed) {
  const auto member = awaited_.find(from);
  if (witnessed.tag != tag_ || member == awaited_.end()) return;
  if (witnessed.first != 0 && witnessed.first != member->second.received) return;
  for (const auto& [share, run] : witnessed.items) {
    if (wire::is_of_objects(run)) found_[share].add(run);
  }
  member->second = {cluster_.context.now, witnessed.first + witnessed.items.size()};
  if (member->second.received < witnessed.total) return;
  answered_.insert(witnessed.incarnation);
  awaited_.erase(member);
  if (awaited_.empty()) close();
}

// The writers are named only with the last of what was found.
void Closer::close() {
  std::vector<wire::ShareRun> saved;
  while (!found_.empty() && saved.size() < wire::kMostShareRuns) {
    auto& [share, numbers] = *found_.begin();
    for (const NumberSet::Run& run : numbers.take_runs(wire::kMostShareRuns - saved.size()))
      saved.push_back({share, run});
    if (numbers.empty()) found_.erase(found_.begin());
  }
  awaited_.clear();
  Buffer items;
  wire::append(items, wire::SavedNumbers{}, saved);
  wire::append(items, wire::Company{}, std::vector(answered_.begin(), answered_.end()));
  if (found_.empty()) wire::append(items, wire::SilentWriters{}, writers_);
  const auto on_reply = [this](const catalog::Reply& reply) {
    if (!found_.empty() && !reply.failure) return close();
    writers_.clear();
    answered_.clear();
    found_.clear();
    look_later(true);
  };
  pending_ =
      cluster_.catalog.ask(wire::CloseShares{}, items, catalog::Patience::kForever, on_reply);
}

void WitnessLog::on_term(const wire::WriteTerm& term) {
  const auto [entry, is_new] = logs_.try_emplace(term.share, Log{term});
  Log& log = entry->second;
  Founder& founder = founders_[log.latest.founder];
  founder.is_unchanged = false;
  if (is_new) founder.shares.insert(term.share);
  log.latest.term = std::max(log.latest.term, term.term);
  if (term.published_below <= log.latest.published_below) return;
  log.latest.published_below = term.published_below;
  std::erase_if(log.numbers, [&](std::uint64_t number) { return number < term.published_below; });
  if (log.numbers.capacity() > 1024 + (4 * log.numbers.size())) log.numbers.shrink_to_fit();
}

const wire::WriteTerm* WitnessLog::term_of(OwnerId share) const {
  const auto log = logs_.find(share);
  return log == logs_.end() ? nullptr : &log->second.latest;
}

std::uint64_t WitnessLog::add(const wire::In<wire::Commit>& commit) {
  Log* log = find_in(logs_, commit.share);
  if (log == nullptr || is_sealed_) return UINT64_MAX;
  log->numbers.insert(log->numbers.end(), commit.items.begin(), commit.items.end());
  return founders_.at(log->latest.founder).fence;
}

bool WitnessLog::add(const ObjectId& object) {
  Log* log = find_in(logs_, object.owner);
  if (log == nullptr || is_sealed_) return false;
  Founder& founder = founders_.at(log->latest.founder);
  if (founder.fence >= log->latest.term) return false;
  founder.is_unchanged = false;
  log->numbers.push_back(object.number);
  return true;
}

void WitnessLog::remove(OwnerId share, std::span<const std::uint64_t> numbers) {
  Log* log = find_in(logs_, share);
  if (log == nullptr || log->numbers.empty()) return;
  Set<std::uint64_t> freed;
  for (const std::uint64_t number : numbers) {
    if (number >= log->latest.published_below) freed.insert(number);
  }
  if (freed.empty()) return;
  std::erase_if(log->numbers, [&](std::uint64_t number) { return freed.contains(number); });
}

std::vector<wire::ShareRun> WitnessLog::fence(std::span<const wire::Writer> writers) {
  std::vector<wire::ShareRun> runs;
  for (const wire::Writer& writer : writers) {
    Founder& founder = founders_[writer.incarnation];
    founder.fence = std::max(founder.fence, writer.term);
    founder.is_unchanged = false;
    for (const OwnerId share : founder.shares) {
      std::vector<std::uint64_t>& numbers = logs_.at(share).numbers;
      if (const Share* known = cluster_.shares.find(share))
        std::erase_if(numbers, [&](std::uint64_t number) { return known->freed.contains(number); });
      std::ranges::sort(numbers);
      for (const NumberSet::Run& run : NumberSet::of(numbers).runs()) runs.push_back({share, run});
    }
  }
  return runs;
}

std::vector<wire::ShareRun> WitnessLog::seal() {
  is_sealed_ = true;
  std::vector<wire::Writer> all;
  for (const std::uint64_t founder : std::views::keys(founders_)) all.push_back({founder, 0});
  return fence(all);
}

void WitnessLog::follow_drain() {
  const bool is_draining = cluster_.context.draining;
  if (std::exchange(is_draining_, is_draining) || !is_draining) return;
  leaving_ = cluster_.catalog.ask(wire::AskAbandoned{cluster_.membership().incarnation()},
                                  catalog::Patience::kForever,
                                  [this](const catalog::Reply& reply) { testify(reply); });
}

// A log that is too long for one request is left to a closer.
void WitnessLog::testify(const catalog::Reply& reply) {
  const auto writers = reply.as<wire::SilentWriters>();
  if (!writers || writers->items.empty()) return;
  Buffer items;
  wire::append(items, wire::SavedNumbers{}, fence(writers->items));
  wire::append(items, wire::Company{}, std::array{cluster_.membership().incarnation()});
  wire::append(items, *writers);
  if (items.size() > wire::kLargestCatalogRequest / 2) return;
  leaving_ = cluster_.catalog.ask(wire::CloseShares{1}, items, catalog::Patience::kForever, {});
}

void WitnessLog::on_ask(PeerId from, const wire::In<wire::AskWitnessed>& ask) {
  const std::vector<wire::ShareRun> runs = fence(ask.items);
  wire::Witnessed head{ask.tag, cluster_.membership().incarnation(), 0, runs.size()};
  do {
    const auto part = std::span(runs).subspan(head.first);
    cluster_.peers.send(from, head, part.first(std::min(part.size(), kMostInFrame)));
  } while ((head.first += kMostInFrame) < runs.size());
}

void WitnessLog::forget(OwnerId share) {
  if (const Log* log = find_in(logs_, share)) founders_.at(log->latest.founder).shares.erase(share);
  logs_.erase(share);
}

void WitnessLog::on_round() {
  if (founders_.empty() || pending_) return;
  std::vector<std::uint64_t> lives;
  for (auto& [incarnation, founder] : founders_ | std::views::take(wire::kMostShareRuns)) {
    founder.is_unchanged = true;
    lives.push_back(incarnation);
  }
  const auto on_reply = [this](const catalog::Reply& reply) {
    const auto open = reply.as<wire::Company>();
    std::erase_if(founders_, [&](const auto& entry) {
      const auto& [incarnation, founder] = entry;
      if (!open || !founder.is_unchanged || std::ranges::binary_search(open->items, incarnation))
        return false;
      for (const OwnerId share : founder.shares) logs_.erase(share);
      return true;
    });
  };
  pending_ = cluster_.catalog.ask(wire::AskWriters{}, lives, catalog::Patience::kForever, on_reply);
}

}  // namespace plasmid::jobs
