#include "catalog/shares_part.h"

#include <algorithm>
#include <ranges>

#include "catalog/jobs_part.h"
#include "catalog/keys_part.h"
#include "catalog/members_part.h"

namespace plasmid::catalog {
namespace {

using Fate = wire::ShareStatus::Fate;
using Step = wire::ShareReport::Step;

// They load in this order, and ShareNumbers::kTable follows.
constexpr Table kCompanyRows = Table::kShares;
constexpr Table kWriterRows = Table::kShares + 1;
constexpr Table kShareRows = Table::kShares + 2;

}  // namespace

void SharesPart::write(OwnerId id, const Share& share) {
  Fields row;
  row.add(share.job).add(share.node).add(share.founder).add(std::uint8_t{share.is_open});
  row.add(share.accepted).add(share.steward).add(share.counts.objects).add(share.counts.bytes);
  row.add(share.counts.lost).add(share.counts.short_of_copies);
  host_.put(kShareRows, Fields().add(id), row);
}

void SharesPart::write(std::uint64_t incarnation, const Writer& writer) {
  Fields row;
  row.add(writer.node).add(writer.term).add(writer.company).add(writer.closed_at);
  row.add_list(writer.missing).add(std::uint8_t{writer.has_ended}).add_list(writer.excused);
  row.add(writer.company_size);
  host_.put(kWriterRows, Fields().add(incarnation), row);
}

bool SharesPart::load(Table table, FieldReader& key, FieldReader& value) {
  const auto number = [&] { return value.take<std::uint64_t>(); };
  const auto id = key.take<std::uint64_t>();
  if (table == kCompanyRows)
    return companies_.emplace(id, Company{value.take_list<Lives>()}).second;
  if (table == kWriterRows) {
    const Writer& writer = writers_[id] = {value.take<Address>(),
                                           number(),
                                           number(),
                                           number(),
                                           value.take_list<Lives>(),
                                           value.take<std::uint8_t>() != 0,
                                           value.take_list<Lives>(),
                                           number()};
    Company* company = find_in(companies_, writer.company);
    return writer.closed_at != 0 || (company != nullptr && ++company->writers > 0);
  }
  if (table == ShareNumbers::kTable) {
    Share* share = find_in(shares_, OwnerId{id});
    return share != nullptr && share->numbers.load(key.take<std::uint64_t>(), value);
  }
  if (table != kShareRows) return false;
  const Share& share = shares_[OwnerId{id}] = {value.take<JobId>(),
                                               value.take<Address>(),
                                               number(),
                                               value.take<std::uint8_t>() != 0,
                                               number(),
                                               number(),
                                               {number(), number(), number(), number()}};
  by_job_[share.job].insert(OwnerId{id});
  by_steward_[share.steward].insert(OwnerId{id});
  if (!share.is_open) return true;
  return writers_.contains(share.founder) &&
         writers_[share.founder].shares.insert(OwnerId{id}).second;
}

void SharesPart::on_loaded() {
  loaded_at_ = host_.now();
  for (const auto& [id, share] : shares_) {
    if (share.is_open || share.numbers.live() > 0) continue;
    (host_.jobs().is_unheard(share.founder) ? spared_[share.founder] : changed_).insert(id);
  }
  settle();
  host_.members().on_change([this](const MembersPart::Life& life) {
    if (life.fate == wire::LifeFate::kLeft || life.fate == wire::LifeFate::kEnded)
      on_life_ended(life.incarnation);
  });
}

std::optional<SharesPart::Contents> SharesPart::unpack(Bytes messages) {
  Contents contents;
  const wire::Cases cases{
      [&](const wire::In<wire::Company>& company) {
        contents.company = company.items;
        return std::ranges::adjacent_find(company.items, std::greater_equal()) ==
               company.items.end();
      },
      [&](const wire::In<wire::ShareReports>& reports) {
        contents.reports = reports.items;
        return std::ranges::all_of(reports.items, [](const wire::ShareReport& report) {
          return report.step <= Step::kClose && report.share != OwnerId{};
        });
      },
      [&](const wire::In<wire::SavedNumbers>& saved) {
        contents.saved = saved.items;
        return std::ranges::all_of(saved.items, wire::is_of_objects, &wire::ShareRun::run);
      },
      [&](const wire::In<wire::SilentWriters>& writers) { contents.writers = writers.items; },
      [&](const wire::In<wire::Usages>& usages) { contents.usages = usages.items; },
  };
  using Kinds = wire::Kinds<wire::Company, wire::ShareReports, wire::SavedNumbers,
                            wire::SilentWriters, wire::Usages>;
  while (const auto message = wire::take_message(messages)) {
    if (!Kinds::dispatch(*message, cases)) return std::nullopt;
  }
  return messages.empty() ? std::optional(contents) : std::nullopt;
}

bool SharesPart::on_request(const Call& call, const wire::Message& request) {
  const wire::Cases cases{
      [&](const wire::In<wire::Publish>& news) { return publish(call, news); },
      [&](const wire::In<wire::CloseShares>& result) { return close(call, result); },
      [&](const wire::In<wire::Farewell>& word) { return farewell(call, word); },
      [&](const wire::In<wire::FreeNumbers>& frees) {
        if (!wire::are_valid(frees.items)) return false;
        const std::vector<OwnerId> foreign = free(frees.items);
        settle();
        host_.reply(call, wire::ForeignShares{}, foreign);
        return true;
      },
  };
  using Changes = wire::Kinds<wire::Publish, wire::CloseShares, wire::Farewell, wire::FreeNumbers>;
  return Changes::include(request) ? Changes::dispatch(request, cases) : on_question(call, request);
}

bool SharesPart::publish(const Call& call, const wire::In<wire::Publish>& publish) {
  const std::optional<Contents> contents = unpack(publish.items);
  if (!contents) return false;
  if (contents->company && checksum_of(std::as_bytes(*contents->company)) != publish.company)
    return false;
  const bool writes = writers_.contains(call.incarnation) ||
                      std::ranges::any_of(contents->reports, &wire::ShareReport::opens);
  if (writes && !contents->company && !companies_.contains(publish.company)) {
    host_.reply(call, wire::Published{1});
    return true;
  }
  if (writes) renew(call, publish, *contents);
  std::vector<wire::ShareStatus> statuses;
  for (const wire::ShareReport& said : contents->reports)
    statuses.push_back({said.share, open(call, said)});
  save(contents->saved);
  for (const wire::ShareReport& said : contents->reports) report(call, said);
  settle();
  for (wire::ShareStatus& status : statuses) {
    const Share* share = find_in(shares_, status.share);
    if (share == nullptr) status.fate = std::max(status.fate, Fate::kGone);
    if (share != nullptr) status.lost = lost_of(*share);
  }
  for (const auto& [job, usage] : contents->usages) {
    if (host_.jobs().living(job) != nullptr) usages_[job][call.session] = usage;
  }
  host_.reply(call, wire::Published{}, statuses);
  return true;
}

// Whatever a closer has done is undone, since this has all that the writer has saved.
void SharesPart::renew(const Call& call, const wire::Publish& publish, const Contents& contents) {
  Company& company = companies_[publish.company];
  if (company.writers++ == 0 && contents.company) {
    company.lives.assign(contents.company->begin(), contents.company->end());
    host_.put(kCompanyRows, Fields().add(publish.company), Fields().add_list(company.lives));
  }
  const auto [entry, is_new] = writers_.try_emplace(call.incarnation);
  Writer& writer = entry->second;
  const std::size_t size = company.lives.size();
  if (!is_new) leave_company(writer.company);
  writer = {call.node, publish.term, publish.company,         0, {}, false,
            {},        size,         std::move(writer.shares)};
  changed_writers_.insert(call.incarnation);
}

void SharesPart::leave_company(std::uint64_t company) {
  if (company == 0 || --companies_.at(company).writers > 0) return;
  companies_.erase(company);
  host_.erase(kCompanyRows, Fields().add(company));
}

// A share is forgotten only after its founder has had the answer to kFound, so a repeat revives
// none.
Fate SharesPart::open(const Call& call, const wire::ShareReport& report) {
  if (report.step != Step::kNone && host_.jobs().living(report.job) == nullptr)
    return Fate::kJobEnded;
  if (report.step == Step::kFound && !shares_.contains(report.share)) {
    Share& share = shares_[report.share] = {report.job, call.node, call.incarnation};
    by_job_[share.job].insert(report.share);
    host_.jobs().note_founder(call.incarnation, report.share);
    set_steward(report.share, share, call.incarnation);
  }
  Share* share = find_in(shares_, report.share);
  if (share == nullptr || (report.opens() && share->founder != call.incarnation))
    return Fate::kGone;
  if (report.opens()) set_open(report.share, *share, true);
  return Fate::kKnown;
}

// A node that is cut off takes itself for the heir of all that it holds. What it has counted then
// may come only after it has resigned.
void SharesPart::report(const Call& call, const wire::ShareReport& report) {
  Share* share = find_in(shares_, report.share);
  if (share == nullptr) return;
  const bool is_founder = share->founder == call.incarnation;
  const bool has_resigned =
      !share->followers.empty() && std::ranges::count(share->followers, call.session) == 0;
  if (!is_founder && (has_resigned || hears(share->founder))) return;
  if (is_founder && report.step == Step::kClose) set_open(report.share, *share, false);
  share->counts = report.counts;
  set_steward(report.share, *share, call.incarnation);
}

void SharesPart::set_open(OwnerId id, Share& share, bool is_open) {
  if (std::exchange(share.is_open, is_open) == is_open) return;
  std::set<OwnerId>& shares = writers_.at(share.founder).shares;
  is_open ? void(shares.insert(id)) : void(shares.erase(id));
  changed_writers_.insert(share.founder);
  changed_.insert(id);
}

// Zero stands for none.
void SharesPart::set_steward(OwnerId id, Share& share, std::uint64_t steward) {
  if (const auto before = by_steward_.find(share.steward); before != by_steward_.end()) {
    before->second.erase(id);
    if (before->second.empty()) by_steward_.erase(before);
  }
  share.steward = steward;
  if (steward != 0) by_steward_[steward].insert(id);
  changed_.insert(id);
}

// Closers' answers add up within a term, since each member that has answered is fenced for it.
bool SharesPart::close(const Call& call, const wire::In<wire::CloseShares>& close) {
  const std::optional<Contents> contents = unpack(close.items);
  if (!contents || !contents->company) return false;
  save(contents->saved);
  for (const wire::Writer& said : contents->writers) {
    const auto found = writers_.find(said.incarnation);
    if (found == writers_.end() || found->second.term != said.term) continue;
    Writer& writer = found->second;
    changed_writers_.insert(said.incarnation);
    if (writer.closed_at == 0 && close.is_leaving != 0) {
      Lives both;
      std::ranges::set_union(writer.excused, *contents->company, std::back_inserter(both));
      writer.excused = both;
      continue;
    }
    if (writer.closed_at == 0) {
      writer.closed_at = host_.stamp().revision;
      writer.missing = companies_.at(writer.company).lives;
      leave_company(std::exchange(writer.company, 0));
    }
    strike_from_missing(writer, *contents->company);
    strike_from_missing(writer, writer.excused);
    changed_.insert(writer.shares.begin(), writer.shares.end());
  }
  for (const OwnerId id : changed_) ask_for_recount(id);
  settle();
  host_.reply(call, wire::SharesNoted{});
  return true;
}

void SharesPart::strike_from_missing(Writer& writer, std::span<const std::uint64_t> answered) {
  Set<std::uint64_t> processes;
  for (const std::uint64_t life : answered) processes.insert(process_of(life));
  std::erase_if(writer.missing,
                [&](std::uint64_t life) { return processes.contains(process_of(life)); });
  writer.missing.shrink_to_fit();
}

// As a founder it closes its shares, and as a witness it answers every closer, past or to come.
bool SharesPart::farewell(const Call& call, const wire::In<wire::Farewell>& farewell) {
  if (!std::ranges::all_of(farewell.items, wire::is_of_objects, &wire::ShareRun::run)) return false;
  host_.reply(call, wire::SharesNoted{});
  if (!host_.has_in_history(farewell.seen)) return true;
  save(farewell.items);
  const auto is_leaver = [&](std::uint64_t life) {
    return process_of(life) == farewell.incarnation;
  };
  for (auto& [incarnation, writer] : writers_) {
    if (incarnation == farewell.incarnation) {
      for (const OwnerId id : std::set(writer.shares)) set_open(id, shares_.at(id), false);
    } else if (writer.closed_at != 0) {
      if (std::erase_if(writer.missing, is_leaver) == 0) continue;
      changed_.insert(writer.shares.begin(), writer.shares.end());
    } else if (std::ranges::none_of(writer.excused, is_leaver)) {
      writer.excused.insert(std::ranges::lower_bound(writer.excused, farewell.incarnation),
                            farewell.incarnation);
    }
    changed_writers_.insert(incarnation);
  }
  for (const OwnerId id : changed_) ask_for_recount(id);
  settle();
  return true;
}

void SharesPart::change(std::span<const wire::ShareRun> saved,
                        std::span<const wire::ShareRun> freed) {
  save(saved);
  free(freed);
  settle();
}

void SharesPart::save(std::span<const wire::ShareRun> runs) {
  for (const auto& [id, run] : runs) {
    Share* share = find_in(shares_, id);
    if (share == nullptr) continue;
    share->numbers.save(run);
    changed_.insert(id);
  }
}

std::vector<OwnerId> SharesPart::free(std::span<const wire::ShareRun> runs) {
  std::vector<OwnerId> foreign;
  for (auto [id, run] : runs) {
    Share* share = find_in(shares_, id);
    if (share == nullptr && !host_.jobs().is_of_this_cluster(id)) foreign.push_back(id);
    if (share == nullptr) continue;
    changed_.insert(id);
    if (const std::uint64_t doubt = doubt_of(id, *share); doubt != 0 && run.contains(doubt))
      share->accepted = doubt;
    run.end = std::min(run.end, wire::kFirstDoubt / NumberSet::kWordBits);
    if (!run.is_valid()) continue;
    for (const NumberSet::Run& added : share->numbers.free(run)) {
      host_.keys().on_freed(id, added);
      for (const SessionId follower : share->followers) news_[follower].push_back({id, added});
    }
  }
  return foreign;
}

// A founder that is only silent may have saved more. So may one that has ended, if it has left a
// doubt, accepted or not. To forget their share would destroy those objects. If this
// is an old copy, a founder that has not been heard since the start may have opened it again.
void SharesPart::settle() {
  while (!changed_.empty()) {
    const OwnerId id = *changed_.begin();
    Share& share = shares_.at(id);
    const Writer* writer = closed_writer_of(share);
    const bool is_over =
        !share.is_open || (writer != nullptr && writer->has_ended && !may_lack_puts(id, *writer) &&
                           share.steward != share.founder && share.counts.objects == 0);
    const bool is_empty = is_over && share.numbers.live() == 0;
    const bool is_spared = is_empty && host_.jobs().is_unheard(share.founder);
    if (is_spared) spared_[share.founder].insert(id);
    if (is_empty && !is_spared) {
      for (const SessionId follower : share.followers) news_[follower].push_back({id});
      forget(id);
    } else {
      write(id, share);
      share.numbers.write(host_, id);
    }
    changed_.erase(id);
  }
  for (const std::uint64_t incarnation : std::exchange(changed_writers_, {})) {
    const Writer& writer = writers_.at(incarnation);
    if (!writer.shares.empty()) {
      write(incarnation, writer);
      continue;
    }
    leave_company(writer.company);
    writers_.erase(incarnation);
    host_.erase(kWriterRows, Fields().add(incarnation));
  }
}

void SharesPart::forget(OwnerId id) {
  Share& share = shares_.at(id);
  set_open(id, share, false);
  set_steward(id, share, 0);
  for (const SessionId follower : share.followers) followed_.at(follower).erase(id);
  by_job_.at(share.job).erase(id);
  if (by_job_.at(share.job).empty()) by_job_.erase(share.job);
  share.numbers.erase(host_, id);
  host_.keys().on_freed(id, {0, NumberSet::kWords, UINT64_MAX});
  host_.erase(kShareRows, Fields().add(id));
  shares_.erase(id);
  changed_.erase(id);
}

// An heir that has met no holder of a share does not know its job, and so hears of no end.
void SharesPart::on_job_ended(JobId job) {
  while (const auto* ids = find_in(by_job_, job)) {
    const OwnerId id = *ids->begin();
    const Share& share = shares_.at(id);
    const SessionId* founder = host_.session_of(share.founder);
    for (const SessionId follower : share.followers) {
      if (founder == nullptr || follower != *founder) news_[follower].push_back({id});
    }
    forget(id);
  }
  usages_.erase(job);
  settle();
}

void SharesPart::on_life_ended(std::uint64_t incarnation) {
  const auto found = writers_.find(incarnation);
  if (found == writers_.end()) return;
  found->second.has_ended = true;
  changed_writers_.insert(incarnation);
  changed_.insert(found->second.shares.begin(), found->second.shares.end());
  settle();
}

void SharesPart::on_first_heard(std::uint64_t incarnation) {
  const auto spared = spared_.find(incarnation);
  if (spared == spared_.end()) return;
  for (const OwnerId id : spared->second) {
    if (shares_.contains(id)) changed_.insert(id);
  }
  spared_.erase(spared);
  settle();
}

void SharesPart::on_closed(const Call& last) {
  if (const Set<OwnerId>* followed = find_in(followed_, last.session)) {
    for (const OwnerId id : *followed) std::erase(shares_.at(id).followers, last.session);
  }
  if (const auto writer = writers_.find(last.incarnation); writer != writers_.end())
    writer->second.hung_up_at = host_.now();
  followed_.erase(last.session);
  news_.erase(last.session);
  recounts_.erase(last.session);
  for (auto& [job, usages] : usages_) usages.erase(last.session);
}

void SharesPart::flush() {
  for (const auto& [follower, runs] : std::exchange(news_, {}))
    host_.notify(follower, wire::FreedNumbers{}, runs);
  for (const auto& [follower, ids] : std::exchange(recounts_, {}))
    host_.notify(follower, wire::Recount{}, ids);
}

}  // namespace plasmid::catalog
