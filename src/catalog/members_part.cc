#include "catalog/members_part.h"

#include <algorithm>

#include "catalog/jobs_part.h"

namespace plasmid::catalog {
namespace {

using wire::LifeFate;

constexpr Duration kLongestProbe = std::chrono::hours(24);

bool has_its_name(const wire::Life& life) { return life.fate <= LifeFate::kRetired; }

// Workers get the names in lines, with tabs between the fields.
std::optional<std::string> name_in(const wire::Join& join) {
  std::string name(join.name.begin(), std::ranges::find(join.name, '\0'));
  const bool is_printable = std::ranges::all_of(name, [](char c) { return c > ' ' && c <= '~'; });
  if (name.empty() || name.size() > wire::kLongestName || !is_printable) return std::nullopt;
  return name;
}

}  // namespace

bool MembersPart::load(Table table, FieldReader& key, FieldReader& value) {
  Life life;
  life.incarnation = key.take<std::uint64_t>();
  life.term = value.take<std::uint32_t>();
  life.changed_at = value.take<std::uint32_t>();
  life.lapses = value.take<std::uint32_t>();
  life.rejoins = value.take<std::uint32_t>();
  life.address = value.take<Address>();
  life.rack = value.take<wire::Rack>();
  life.fate = value.take<LifeFate>();
  life.has_drained = value.take<std::uint8_t>();
  life.timeout = Duration(value.take<std::int64_t>());
  life.name = value.take_list<std::string>();
  life.protocol = value.take<std::uint16_t>();
  life.was_refusing = value.take<std::uint64_t>();
  if (table != Table::kMembers || life.fate > LifeFate::kRemoved || life.term == 0 ||
      life.changed_at < life.term || changes_.contains(life.changed_at)) {
    return false;
  }
  index(lives_[life.incarnation] = life, true);
  return true;
}

void MembersPart::index(const Life& life, bool is_added) {
  if (is_added) {
    changes_[life.changed_at] = life.incarnation;
    if (life.fate != LifeFate::kMember) former_[life.changed_at] = life.incarnation;
    by_address_.emplace(life.address, life.term, life.incarnation);
    if (has_its_name(life)) by_name_[life.name] = life.incarnation;
  } else {
    changes_.erase(life.changed_at);
    former_.erase(life.changed_at);
    by_address_.erase({life.address, life.term, life.incarnation});
    if (has_its_name(life)) by_name_.erase(life.name);
  }
}

void MembersPart::set_fate(Life& life, LifeFate fate) {
  const std::uint32_t next = version() + 1;
  index(life, false);
  if (life.term == 0) life.term = next;
  life.changed_at = next;
  if ((life.lapses % 2 == 0) != (fate == LifeFate::kMember) && fate < LifeFate::kLeft)
    ++life.lapses;
  life.fate = fate;
  index(life, true);
  Fields row;
  row.add(life.term).add(life.changed_at).add(life.lapses).add(life.rejoins).add(life.address);
  row.add(life.rack).add(life.fate).add(life.has_drained).add(std::int64_t{life.timeout.count()});
  host_.put(Table::kMembers, Fields().add(life.incarnation),
            row.add_list(life.name).add(life.protocol).add(life.was_refusing));
  has_news_ = true;
  for (const auto& listener : listeners_) listener(life);
}

const MembersPart::Life* MembersPart::find(std::uint64_t incarnation) const {
  const auto found = lives_.find(incarnation);
  return found == lives_.end() ? nullptr : &found->second;
}

MembersPart::Life* MembersPart::find_to_change(std::uint64_t incarnation) {
  return lives_.contains(incarnation) ? &lives_.at(incarnation) : nullptr;
}

const MembersPart::Life* MembersPart::at(const Address& address) const {
  auto last = by_address_.upper_bound({address, UINT32_MAX, UINT64_MAX});
  if (last == by_address_.begin() || std::get<Address>(*--last) != address) return nullptr;
  return find(std::get<std::uint64_t>(*last));
}

std::set<std::uint64_t> MembersPart::holders_of(const Address& address,
                                                const std::string& name) const {
  std::set<std::uint64_t> holders;
  if (const Life* last = at(address); last != nullptr && has_its_name(*last))
    holders.insert(last->incarnation);
  if (by_name_.contains(name)) holders.insert(by_name_.at(name));
  return holders;
}

bool MembersPart::on_request(const Call& call, const wire::Message& request) {
  return handle(call, request, nullptr);
}

// A request that begins an inquiry is handled again when that is over.
bool MembersPart::handle(const Call& call, const wire::Message& request, const Inquiry* over) {
  const std::size_t inquiries = inquiries_.size();
  const wire::Cases cases{
      [&](const wire::In<wire::Join>& join) { return on_join(call, join, over); },
      [&](const wire::Leave& leave) { on_leave(call, leave); },
      [&](const wire::Retire& retire) { return on_retire(call, retire, over); },
      [&](const wire::RemoveLives& remove) { return on_remove(call, remove, over); },
      [&](const wire::EndCluster& end) {
        host_.reply(call, wire::MembersDone{});
        if (end.is_trial == 0) host_.end_cluster();
      },
  };
  const bool is_handled = wire::MemberRequestKinds::dispatch(request, cases);
  if (inquiries_.size() > inquiries) wire::append(inquiries_.back().request, request);
  return is_handled;
}

bool MembersPart::on_join(const Call& call, const wire::In<wire::Join>& join, const Inquiry* over) {
  const std::optional<std::string> name = name_in(join);
  Duration timeout(join.timeout_ns);
  if (!name || call.incarnation == 0 || timeout <= Duration() || timeout > kLongestProbe)
    return false;
  for (Inquiry& inquiry : inquiries_) {
    if (inquiry.silent.erase(call.incarnation) > 0) inquiry.has_answer = true;
  }
  for (const std::uint64_t ended : join.items) {
    Life* life = find_to_change(ended);
    if (life != nullptr && !life->has_ended() && ended != call.incarnation)
      set_fate(*life, LifeFate::kEnded);
  }
  if (Life* known = find_to_change(call.incarnation)) {
    readmit(*known, join);
    follow(call, join.version);
    return true;
  }
  const std::set<std::uint64_t> holders = holders_of(call.node, *name);
  // One that has joined before and is forgotten must not take the name back from its successor.
  if (!holders.empty() && (join.version != 0 || (over != nullptr && over->has_answer))) {
    host_.reply(call, wire::Verdict{wire::Verdict::kTaken});
    return true;
  }
  if (!holders.empty() &&
      (over == nullptr || over->leads_elsewhere || !std::ranges::includes(over->silent, holders))) {
    for (const std::uint64_t holder : holders) timeout = std::max(timeout, find(holder)->timeout);
    host_.notify(call.session, wire::NameInUse{over != nullptr && over->leads_elsewhere});
    inquire(call, holders, timeout);
    inquiries_.back().awaits_dial = can_dial_;
    if (can_dial_) to_dial_.push_back(call.node);
    return true;
  }
  for (const std::uint64_t holder : holders) set_fate(lives_.at(holder), LifeFate::kDisplaced);
  Life& life = lives_[call.incarnation] = {{.incarnation = call.incarnation,
                                            .rejoins = join.rejoins,
                                            .address = call.node,
                                            .rack = join.rack,
                                            .protocol = call.protocols.newest},
                                           *name,
                                           timeout};
  set_fate(life, LifeFate::kMember);
  follow(call, join.version);
  return true;
}

// Only a process that runs can raise its `rejoins`, so a late request of a dead one revives
// nothing.
void MembersPart::readmit(Life& life, const wire::Join& join) {
  const bool has_rejoined = join.rejoins > life.rejoins;
  if (life.fate == LifeFate::kDisplaced || (!has_rejoined && life.fate != LifeFate::kRetired))
    return;
  life.rejoins = std::max(life.rejoins, join.rejoins);
  const bool is_taken =
      at(life.address) != &life || (life.has_ended() && by_name_.contains(life.name));
  set_fate(life, is_taken ? LifeFate::kDisplaced : LifeFate::kMember);
}

void MembersPart::follow(const Call& call, std::uint32_t version) {
  Buffer reply = changes_since(version);
  wire::append(reply, wire::Verdict{wire::Verdict::kKnown, host_.options().retire_after.count()});
  host_.send(call.session, call.tag, reply);
  followers_[call.session] = this->version();
}

void MembersPart::tell_followers() {
  std::map<std::uint32_t, Buffer> news;
  for (auto& [session, sent] : followers_) {
    if (sent == version()) continue;
    if (!news.contains(sent)) news[sent] = changes_since(sent);
    host_.send(session, 0, news[sent]);
    sent = version();
  }
}

// The latest come first, so that no life stands for its name after it has lost that.
Buffer MembersPart::changes_since(std::uint32_t version) const {
  Buffer changes;
  for (auto next = changes_.rbegin(); next != changes_.rend() && next->first > version; ++next) {
    const Life& life = lives_.at(next->second);
    wire::append<wire::Life>(changes, life, life.name);
  }
  return changes;
}

void MembersPart::on_leave(const Call& call, const wire::Leave& leave) {
  Life* life = find_to_change(leave.incarnation);
  const bool is_own_word = leave.incarnation == call.incarnation;
  const bool is_news = life != nullptr && leave.rejoins >= life->rejoins &&
                       (!life->has_ended() || (is_own_word && life->fate == LifeFate::kEnded));
  if (is_news) {
    life->rejoins = leave.rejoins;
    life->has_drained = leave.has_drained != 0 ? 1 : 0;
    set_fate(*life, is_own_word ? LifeFate::kLeft : LifeFate::kEnded);
  }
  host_.reply(call, wire::MembersDone{});
}

bool MembersPart::on_retire(const Call& call, const wire::Retire& retire, const Inquiry* over) {
  Life* life = find_to_change(retire.incarnation);
  if (life != nullptr && life->fate == LifeFate::kMember && life->lapses == retire.lapses) {
    if (over == nullptr) {
      inquire(call, {life->incarnation}, life->timeout);
      return true;
    }
    if (!over->has_answer) {
      life->was_refusing = retire.is_refusing;
      set_fate(*life, LifeFate::kRetired);
    }
  }
  host_.reply(call, wire::MembersDone{});
  return true;
}

bool MembersPart::on_remove(const Call& call, const wire::RemoveLives& remove,
                            const Inquiry* over) {
  std::set<std::uint64_t> lives;
  Duration timeout{};
  bool is_repeat = false;
  const Life* named = at(remove.address);
  for (const auto& [incarnation, life] : lives_) {
    // A machine may have come back under its name with another address.
    const bool has_had_name =
        named != nullptr && life.name == named->name && life.fate == LifeFate::kDisplaced;
    if (life.address != remove.address && !has_had_name) continue;
    const bool has_changed = life.changed_at > remove.version;
    is_repeat = is_repeat || (has_changed && life.has_ended());
    if (life.has_ended() || (has_changed && life.fate == LifeFate::kMember) ||
        (remove.only_displaced != 0 && life.fate != LifeFate::kDisplaced) ||
        (over != nullptr && !over->silent.contains(life.incarnation))) {
      continue;
    }
    lives.insert(life.incarnation);
    timeout = std::max(timeout, life.timeout);
  }
  if (over == nullptr && remove.is_forced == 0 && !lives.empty()) {
    inquire(call, lives, timeout / 2);
    return true;
  }
  const Life* last = at(remove.address);
  std::set<std::uint64_t> driving;
  std::ranges::copy_if(lives, std::inserter(driving, driving.end()), [&](std::uint64_t life) {
    // A successor of the release before does not say whether a driver has connected to it.
    return life == last->incarnation || last->protocol >= wire::kChecksSince;
  });
  const bool ends_jobs = !driving.empty();
  if (!ends_jobs && last != nullptr) driving.insert(last->incarnation);
  const std::string jobs = host_.jobs().names_of_driven(driving);
  if (ends_jobs) host_.jobs().end_driven(driving);
  for (const std::uint64_t life : lives) set_fate(lives_.at(life), LifeFate::kRemoved);
  last = at(remove.address);
  if (lives.empty() && !is_repeat && remove.is_forced == 0 && last != nullptr &&
      (!last->has_ended() || remove.only_displaced != 0)) {
    host_.refuse(
        call, ErrorCode::kInvalidArgument,
        "is running; stop it, and it leaves by itself; --force would free its workers' objects" +
            (jobs.empty() ? "" : ", and end " + jobs));
  } else {
    tell_followers();
    host_.reply(call, wire::Removed{}, ends_jobs ? jobs : "");
  }
  return true;
}

// A life without a session answers by connecting.
void MembersPart::inquire(const Call& call, std::set<std::uint64_t> lives, Duration length) {
  for (const std::uint64_t life : lives) {
    if (const SessionId* session = host_.session_of(life))
      host_.notify(*session, wire::ProbeLife{});
  }
  const Duration tick = tick_length(length);
  inquiries_.push_back({call, {}, std::move(lives), tick, host_.now() + tick, kTicksPerTimeout});
}

void MembersPart::on_dialed(const Address& address, bool leads_elsewhere) {
  for (Inquiry& inquiry : inquiries_) {
    if (inquiry.call.node == address && std::exchange(inquiry.awaits_dial, false))
      inquiry.leads_elsewhere = leads_elsewhere;
  }
}

void MembersPart::on_cancel(const Call& call) {
  inquiries_.remove_if([&](const Inquiry& inquiry) {
    return inquiry.call.session == call.session && inquiry.call.tag == call.tag;
  });
}

void MembersPart::on_closed(const Call& last) {
  followers_.erase(last.session);
  inquiries_.remove_if(
      [&](const Inquiry& inquiry) { return inquiry.call.session == last.session; });
}

// Silence is counted in ticks, so a catalog that was itself paused has probed for only one.
void MembersPart::flush() {
  const Time now = host_.now();
  std::list<Inquiry> over;
  for (auto next = inquiries_.begin(); next != inquiries_.end();) {
    Inquiry& inquiry = *next++;
    if (inquiry.next_tick <= now) {
      inquiry.next_tick = now + inquiry.tick;
      if (inquiry.ticks_left > 0) --inquiry.ticks_left;
    }
    const auto has_ended = [this](std::uint64_t life) {
      return find(life) == nullptr || find(life)->has_ended();
    };
    if (has_news_) std::erase_if(inquiry.silent, has_ended);
    if ((inquiry.ticks_left == 0 && !inquiry.awaits_dial) || inquiry.silent.empty())
      over.splice(over.end(), inquiries_, std::prev(next));
  }
  for (const Inquiry& inquiry : over) {
    Bytes kept = inquiry.request;
    handle(inquiry.call, wire::take_message(kept).value(), &inquiry);
  }
  if (!std::exchange(has_news_, false)) return;
  tell_followers();
  while (former_.size() > kMostFormer) {
    const std::uint64_t oldest = former_.begin()->second;
    index(lives_.at(oldest), false);
    lives_.erase(oldest);
    host_.erase(Table::kMembers, Fields().add(oldest));
  }
}

Time MembersPart::deadline() const {
  Time first = kNever;
  for (const Inquiry& inquiry : inquiries_) first = std::min(first, inquiry.next_tick);
  return first;
}

}  // namespace plasmid::catalog
