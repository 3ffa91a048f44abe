#include "jobs/commits.h"

#include <algorithm>
#include <ranges>

#include "jobs/jobs.h"

namespace plasmid::jobs {

// A holder that has failed since it confirmed is a repair's concern, as it would be a moment later.
std::optional<Failure> Commits::success_if_forwarded(std::uint64_t number) const {
  const Record* record = directory_.records().find(number);
  if (record == nullptr || record->is_forwarded || record->is_being_put) return std::nullopt;
  std::optional<Failure> success;
  for (const Location& at : record->locations) {
    if (!at.is_witness()) continue;
    if (!at.is_home()) return Failure{.node = directory_.holders().address(at.holder())};
    success.emplace();
  }
  return success;
}

void Commits::add(Put& put, std::span<const std::uint64_t> numbers) const {
  std::vector<std::uint32_t> lacking;
  put.outcomes.reserve(numbers.size());
  for (std::uint32_t place = 0; place < numbers.size(); ++place) {
    const std::optional<Failure> success = success_if_forwarded(numbers[place]);
    (success ? put.places : lacking).push_back(place);
    if (success) put.outcomes.push_back(*success);
  }
  put.lacking = lacking.size();
  put.places.insert(put.places.begin(), lacking.begin(), lacking.end());
  put.outcomes.insert(put.outcomes.begin(), put.lacking, Failure{});
  for (const std::uint32_t place : put.places) put.numbers.push_back(numbers[place]);
  put.all = NumberSet::of(std::span(put.numbers).first(put.lacking));
  for (const std::uint32_t place : lacking) {
    std::optional<HolderIndex>& home = put.homes.emplace_back();
    const Record* record = directory_.records().find(numbers[place]);
    if (record == nullptr) continue;
    for (const Location& at : record->locations) {
      if (at.is_home()) home = at.holder();
    }
  }
}

std::optional<Failure> Commits::save_at_once(std::uint64_t number) {
  const std::optional<Failure> success = success_if_forwarded(number);
  if (!success ||
      !is_witnessed({.request = {}, .asked_at = {}, .numbers = {number}, .outcomes = {*success}}))
    return std::nullopt;
  cluster_.tools.jobs->publisher().on_saved({directory_.id(), number});
  return success;
}

Buffer Commits::on_request(const wire::In<wire::Replicate>& request) {
  const auto [entry, is_new] = puts_.try_emplace(request.tag, Put{request, cluster_.context.now});
  Put& put = entry->second;
  if (is_new) add(put, request.items);
  Buffer rest;
  if (put.lacking > 0) {
    wire::append(rest, wire::Replicate(request), std::span(put.numbers).first(put.lacking));
  } else if (is_new) {
    save(put);
  }
  return rest;
}

// The Directory takes a node for dead on one refused dial, or on the view's word, since a needless
// repair harms nobody. Only the Detector may fail a call.
bool Commits::has_failed(Put& put, HolderIndex home) const {
  if (!directory_.holders().is_down(home)) return false;
  Detector& detector = cluster_.tools.transfer.detector();
  const Party party{cluster_.peers.id_of(directory_.holders().address(home))};
  return detector.has_failed(put.doubted.try_emplace(home, detector, party).first->second,
                             put.began_at());
}

// A home that is back may not have taken its place again yet.
bool Commits::must_commit(Put& put, const Location& at) const {
  return at.role() == Role::kKept ||
         (at.is_home() && at.may_be_primary() && !has_failed(put, at.holder()));
}

// A home that drains, or whose copy has gone bad, may give way. Only in a long put can one have
// dropped its copy for silence.
Failure Commits::loss_of_home(Put& put, std::size_t index) const {
  const std::optional<HolderIndex> home = put.homes[index];
  if (!home) return {};
  const Address& node = directory_.holders().address(*home);
  if (node == cluster_.context.settings.self) return {};
  for (const Location& at : directory_.records().find(put.numbers[index])->locations) {
    if (at.holder() == *home && (must_commit(put, at) || !at.is_home())) return {};
  }
  if (has_failed(put, *home)) return {ErrorCode::kNodeUnreachable, Cause::kSilent, node};
  if (cluster_.context.now - put.began_at() < cluster_.context.settings.timeout / 2) return {};
  return {ErrorCode::kNodeUnreachable, Cause::kNoCopy, node};
}

bool Commits::holds_back(const wire::In<wire::Replicated>& answer) {
  const auto found = puts_.find(answer.tag);
  if (found == puts_.end()) return false;
  Put& put = found->second;
  if (put.ticket != 0) return true;
  std::ranges::copy(answer.items | std::views::take(put.lacking), put.outcomes.begin());
  for (std::size_t i = 0; i < put.lacking; ++i) {
    const Record* record = directory_.records().find(put.numbers[i]);
    if (put.outcomes[i] || record == nullptr) continue;
    if (const Failure loss = loss_of_home(put, i)) {
      put.outcomes[i] = loss;
      continue;
    }
    for (const Location& at : record->locations) {
      const Address& holder = directory_.holders().address(at.holder());
      if (at.is_witness() || !must_commit(put, at)) continue;
      if (holder != cluster_.context.settings.self) put.awaited[holder].push_back(put.numbers[i]);
    }
  }
  if (put.awaited.empty()) {
    save(put);
    return true;
  }
  put.round = cluster_.next_tag();
  put.sent_at = cluster_.context.now;
  send(put);
  return true;
}

void Commits::send(const Put& put) {
  const wire::WriteTerm term = cluster_.tools.jobs->publisher().term_of(directory_.id());
  const wire::Commit commit{directory_.id(), put.round, put.ticket != 0};
  for (const auto& [holder, numbers] : put.awaited) {
    cluster_.peers.send(cluster_.peers.id_of(holder), term);
    cluster_.peers.send(cluster_.peers.id_of(holder), commit, numbers);
  }
}

bool Commits::is_witnessed(const Put& put) const {
  const Publisher& publisher = cluster_.tools.jobs->publisher();
  Map<std::uint64_t, Publisher::Witnesses> counts;
  for (const auto& [witness, numbers] : std::views::values(put.witnessed)) {
    const Publisher::Witnesses one = publisher.count(witness);
    for (const std::uint64_t number : numbers) counts[number] += one;
  }
  std::array<std::pair<HolderIndex, Publisher::Witnesses>, 2> last{};  // They come in runs.
  for (std::size_t i = 0; i < put.numbers.size(); ++i) {
    if (put.outcomes[i]) continue;
    const Publisher::Witnesses* committed = find_in(counts, put.numbers[i]);
    Publisher::Witnesses all = committed != nullptr ? *committed : Publisher::Witnesses{};
    const Record* record = directory_.records().find(put.numbers[i]);
    for (std::size_t place = 0; record != nullptr && place < record->locations.size(); ++place) {
      const Location& at = record->locations[place];
      if (!at.is_witness()) continue;
      // It may have been asked to log the put again, and must not count twice.
      if (committed != nullptr && put.witnessed.contains(directory_.holders().address(at.holder())))
        continue;
      auto& [holder, one] = last.at(place % 2);
      if (std::exchange(holder, at.holder()) != at.holder())
        one = publisher.count({lives_.contains(holder) ? lives_.at(holder) : 0, 0});
      all += one;
    }
    if (!publisher.are_enough(directory_.id(), all)) return false;
  }
  return true;
}

void Commits::save(Put& put) {
  Jobs& jobs = *cluster_.tools.jobs;
  const std::vector<std::uint64_t> saved = put.successes();
  for (const std::uint64_t number : saved) jobs.publisher().on_saved({directory_.id(), number});
  called_saved_.remove(
      NumberSet::between(0, jobs.publisher().term_of(directory_.id()).published_below));
  called_saved_.add(NumberSet::of(saved));
  if (is_witnessed(put)) return answer(put);
  if (!waiter_) waiter_ = std::make_unique<Publisher::Waiter>();
  waiter_->wake = [&jobs, id = directory_.id()] {
    jobs.find_steward(id)->commits().on_published();
  };
  put.ticket = jobs.publisher().hurry(*waiter_);
  put.was_refused = false;
  put.round = cluster_.next_tag();
  if (cluster_.catalog.away_since() != kNever) seek_witnesses(put);
}

std::vector<std::uint64_t> Commits::Put::successes() const {
  std::vector<std::uint64_t> saved;
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    if (!outcomes[i]) saved.push_back(numbers[i]);
  }
  return saved;
}

void Commits::seek_witnesses(Put& put) {
  const std::vector<std::uint64_t> saved = put.successes();
  const std::size_t most = copies_of(directory_.id()) + 2;
  for (const Address& node :
       cluster_.tools.jobs->publisher().companions(most, cluster_.next_tag() * most))
    put.awaited[node] = saved;
  send(put);
}

void Commits::answer(Put& put) {
  const wire::Tag tag = put.request.tag;
  std::vector<Failure> outcomes(put.outcomes.size());
  for (std::size_t i = 0; i < outcomes.size(); ++i) outcomes[put.places[i]] = put.outcomes[i];
  wire::append(to_worker_, wire::Replicated{put.request.route, tag}, outcomes);
  puts_.erase(tag);
}

void Commits::on_published() {
  Publisher& publisher = cluster_.tools.jobs->publisher();
  for (auto next = puts_.begin(); next != puts_.end();) {
    Put& put = (next++)->second;
    if (put.ticket == 0) continue;
    if (publisher.has_published(put.ticket)) {
      answer(put);
    } else if (cluster_.catalog.gives_up_at(put.began_at()) <= cluster_.context.now) {
      for (Failure& outcome : put.outcomes)
        outcome = outcome ? outcome : cluster_.catalog.failure();
      answer(put);
    } else {
      publisher.wait(*waiter_);
    }
  }
}

void Commits::on_committed(PeerId from, const wire::Committed& committed) {
  const auto found =
      std::ranges::find(puts_, committed.tag, [](const auto& entry) { return entry.second.round; });
  if (found == puts_.end() || found->second.awaited.empty()) return;
  Put& put = found->second;
  if (committed.has_all == 0 && put.ticket == 0) {
    put.was_refused = !starts_again(put);
    return;
  }
  if (auto holder = put.awaited.extract(cluster_.peers.address(from))) {
    put.witnessed[holder.key()] = {{committed.incarnation, committed.fence}, holder.mapped()};
  }
  if (put.ticket != 0 && is_witnessed(put)) return answer(put);
  if (put.ticket == 0 && put.awaited.empty()) save(put);
}

// The Directory watches and replaces holders, so a commit needs no timeout of its own.
bool Commits::starts_again(Put& put) {
  const auto is_counted_on = [&](const auto& entry) {
    return std::ranges::all_of(entry.second, [&](std::uint64_t number) {
      const Record* record = directory_.records().find(number);
      return record != nullptr && std::ranges::any_of(record->locations, [&](const Location& at) {
               return must_commit(put, at) &&
                      directory_.holders().address(at.holder()) == entry.first;
             });
    });
  };
  if (std::ranges::all_of(put.awaited, is_counted_on)) return false;
  put.awaited.clear();
  put.witnessed.clear();
  put.was_refused = false;
  wire::Replicate request = put.request;
  request.age_ms += static_cast<std::uint32_t>((cluster_.context.now - put.asked_at) /
                                               std::chrono::milliseconds(1));
  wire::append(to_directory_, request, put.numbers);
  return true;
}

void Commits::on_holdings(PeerId from, std::span<const wire::Holding> holdings) {
  if (puts_.empty()) return;
  Set<std::uint64_t> damaged;
  for (const wire::Holding& holding : holdings) {
    if (holding.change == wire::Change::kDamaged) damaged.insert(holding.number);
  }
  for (Put& put : std::views::values(puts_)) {
    // The Directory forgets such a home, as it does one that has dropped its copy for silence.
    for (std::size_t i = 0; i < put.lacking && !damaged.empty(); ++i) {
      if (damaged.contains(put.numbers[i]) && put.homes[i] &&
          directory_.holders().address(*put.homes[i]) == cluster_.peers.address(from)) {
        put.homes[i].reset();
      }
    }
    if (put.was_refused) starts_again(put);
  }
}

void Commits::tick() {
  const Time now = cluster_.context.now;
  for (Put& put : std::views::values(puts_)) {
    if (put.ticket != 0) {
      seek_witnesses(put);
      continue;
    }
    const auto must_repeat = [&](const Address& holder) {
      return put.was_refused || cluster_.must_repeat(cluster_.peers.id_of(holder), put.sent_at);
    };
    if (starts_again(put) || std::ranges::none_of(std::views::keys(put.awaited), must_repeat)) {
      continue;
    }
    put.sent_at = now;
    put.was_refused = false;
    send(put);
  }
  if (waiter_) on_published();
}

// A record asks for one copy until its put asks for the rest.
bool Commits::is_open(std::uint64_t number) const {
  const Record* record = directory_.records().find(number);
  const auto has_it = [&](const Put& put) { return put.all.contains(number); };
  return record != nullptr && (record->copies < copies_of(directory_.id()) ||
                               std::ranges::any_of(std::views::values(puts_), has_it));
}

void Commits::on_ask(PeerId from, const wire::In<wire::AskCommit>& ask) {
  std::vector<std::uint64_t> over;
  std::ranges::remove_copy_if(ask.items, std::back_inserter(over),
                              [this](std::uint64_t number) { return is_open(number); });
  cluster_.peers.send(from, wire::Commit{directory_.id(), 0}, over);
}

void Provisionals::on_changed(const Share& share) {
  if (share.provisional.empty()) return;
  founders_[cluster_.peers.id_of(share.owner_node)].shares.insert(share.id);
}

void Provisionals::on_commit(PeerId from, const wire::In<wire::Commit>& commit) {
  bool has_all = true;
  for (const std::uint64_t number :
       commit.items.first(commit.is_for_log != 0 ? 0 : commit.items.size())) {
    const ObjectId id{commit.share, number};
    cluster_.shares.commit(id);
    const Copy* copy = cluster_.store.find(id);
    if (copy != nullptr && copy->primary && copy->is_visible()) continue;
    has_all = false;
    cluster_.shares.note_change(id);
  }
  if (commit.tag == 0) return;
  const std::uint64_t fence = has_all ? cluster_.tools.jobs->witness_log().add(commit) : 0;
  cluster_.peers.send(from, wire::Committed{commit.share, commit.tag, has_all,
                                            cluster_.membership().incarnation(), fence});
}

void Provisionals::on_heard(PeerId node) {
  if (const auto found = founders_.find(node); found != founders_.end())
    found->second.silent_for = 0;
}

void Provisionals::on_founder_lost(const Share& share) {
  for (const std::uint64_t number : share.provisional) doomed_.push_back({share.id, number});
}

// The put may have returned without this holder, and a later repair may count on its copy.
void Provisionals::ask(PeerId founder, Share& share) {
  boost::unordered::erase_if(share.provisional, [&](std::uint64_t number) {
    return cluster_.store.find({share.id, number}) == nullptr;
  });
  std::vector<std::uint64_t> numbers(share.provisional.begin(), share.provisional.end());
  std::ranges::sort(numbers);
  for_each_part(numbers, wire::kMostItems, [&](auto part) {
    cluster_.peers.send(founder, wire::AskCommit{share.route()}, part);
  });
}

// The view alone is not enough: just after a heal it may have a founder down that is putting.
void Provisionals::tick() {
  const bool is_dropping = has_work();
  for (auto& [node, founder] : founders_) {
    std::erase_if(founder.shares, [this](OwnerId id) {
      const Share* share = cluster_.shares.find(id);
      return share == nullptr || share->provisional.empty();
    });
    const bool is_lost = ++founder.silent_for >= kGiveUpAfter && cluster_.is_absent(node);
    const bool is_due = ++founder.age % (kTicksPerTimeout / 2) == 0;
    for (const OwnerId id : founder.shares) {
      if (is_lost && !is_dropping) on_founder_lost(*cluster_.shares.find(id));
      if (!is_lost && is_due) ask(node, *cluster_.shares.find(id));
    }
  }
  std::erase_if(founders_, [](const auto& entry) { return entry.second.shares.empty(); });
}

// To a founder that was only silent, this is like a crash of the holder.
void Provisionals::drop_some() {
  for (std::size_t i = 0; i < cluster_.context.settings.drops_in_step && has_work(); ++i) {
    const ObjectId id = doomed_.back();
    doomed_.pop_back();
    Share* share = cluster_.shares.find(id.owner);
    if (share == nullptr || share->provisional.erase(id.number) == 0) continue;
    if (Copy* copy = cluster_.store.find(id))
      cluster_.store.drop(*copy, ErrorCode::kObjectLost, Proof::kUncommitted);
    cluster_.shares.note_change(id);
  }
  if (!has_work()) doomed_.shrink_to_fit();
}

}  // namespace plasmid::jobs
