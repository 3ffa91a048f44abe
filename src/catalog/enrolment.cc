#include "catalog/enrolment.h"

namespace plasmid::catalog {

Enrolment::Enrolment(const Context& context, Client& client, Roster& roster)
    : context_(context), client_(client), roster_(roster) {
  client_.follow(*this);
}

void Enrolment::join() {
  if (has_left_) return;
  const Settings& settings = context_.settings;
  must_join_ = false;
  joined_as_ = membership_.incarnation();
  wire::Join join{settings.timeout.count(),
                  version_,
                  static_cast<std::uint32_t>(settings.incarnation - joined_as_),
                  settings.rack,
                  {}};
  (settings.name.empty() ? settings.self.to_string() : settings.name)
      .copy(join.name.data(), wire::kLongestName);
  request_ = client_.ask(join, std::span(settings.ended_lives), Patience::kForever,
                         std::bind_front(&Enrolment::on_verdict, this));
}

void Enrolment::on_verdict(const Reply& reply) {
  for (Bytes rest = reply.messages; const auto message = wire::take_message(rest);)
    on_catalog_notice(*message);
  const auto verdict = reply.as<wire::Verdict>();
  if (!verdict || verdict->outcome != wire::Verdict::kKnown) {
    obstacle_ = Obstacle::kTaken;
    check_at_ = context_.now + context_.settings.timeout;
    return;
  }
  obstacle_ = Obstacle::kNone;
  retire_after_ = Duration(verdict->retire_after_ns);
  membership_.note_joined(client_.is_embedded());
  roster_.refresh_soon();
}

void Enrolment::on_catalog_notice(const wire::Message& notice) {
  const wire::Cases cases{
      [&](const wire::In<wire::Life>& life) { learn(life); },
      [&](const wire::ProbeLife& /*probe*/) { must_join_ = true; },
      [&](const wire::NameInUse& news) {
        if (obstacle_ == Obstacle::kTaken) return;
        obstacle_ = news.leads_elsewhere != 0 ? Obstacle::kLeadsElsewhere : Obstacle::kProbing;
      },
  };
  wire::Kinds<wire::Life, wire::ProbeLife, wire::NameInUse>::dispatch(notice, cases);
}

void Enrolment::learn(const wire::In<wire::Life>& life) {
  version_ = std::max(version_, life.changed_at);
  membership_.learn(life);
  if (life.incarnation == context_.settings.incarnation && life.fate == wire::LifeFate::kRetired)
    must_join_ = true;
  const membership::Member* latest = roster_.view().find(life.address);
  if (latest != nullptr && latest->record.term == life.term) {
    const bool is_refuser = life.fate == wire::LifeFate::kRetired && life.was_refusing != 0;
    is_refuser ? void(retired_refusers_.insert(life.address))
               : void(retired_refusers_.erase(life.address));
  }
  const auto known = members_.find(life.address);
  if (life.fate == wire::LifeFate::kMember) {
    members_[life.address] = {life, {life.items.begin(), life.items.end()}};
  } else if (known != members_.end() && known->second.incarnation == life.incarnation) {
    members_.erase(known);
  }
}

std::string Enrolment::name_of(const Address& address) const {
  const auto member = members_.find(address);
  return member == members_.end() ? address.to_string() : member->second.name;
}

std::uint16_t Enrolment::oldest_protocol() const {
  std::uint16_t oldest = client_.protocol();
  for (const auto& [address, member] : members_) oldest = std::min(oldest, member.protocol);
  return oldest;
}

void Enrolment::leave(bool has_drained) {
  has_left_ = true;
  check_at_ = kNever;
  const std::uint64_t own = context_.settings.incarnation;
  const auto rejoins = static_cast<std::uint32_t>(own - membership_.incarnation());
  request_ = client_.ask(wire::Leave{own, rejoins, has_drained ? 1U : 0U}, Patience::kForever,
                         [](const Reply& /*reply*/) {});
  membership_.leave();
}

void Enrolment::flush() {
  if (has_left_) return;
  const Time now = context_.now;
  membership_.set_catalog_away_since(client_.away_since());
  if (check_at_ <= now) {
    check_at_ = kNever;
    obstacle_ == Obstacle::kTaken ? join() : report_absences();
  }
  if (client_.is_connected() && (must_join_ || joined_as_ != membership_.incarnation())) join();
  if (std::exchange(roster_version_, roster_.version()) != roster_.version() && members_.size() > 1)
    check_at_ = std::min(check_at_, now + (context_.settings.timeout / 2));
}

// The catalog's own probe takes a timeout, which counts towards --retire-after.
void Enrolment::report_absences() {
  const Time now = context_.now;
  const Duration timeout = context_.settings.timeout;
  const auto report = [this](Member& member, const auto& request) {
    if (!member.report)
      member.report = client_.ask(request, Patience::kForever, [](const Reply& /*reply*/) {});
  };
  for (auto& [address, member] : members_) {
    if (address != context_.settings.self && roster_.view().is_gone(address, member.in_view()))
      report(member, wire::Leave{member.incarnation, member.rejoins});
  }
  for (const Address& address : membership_.subjects_down()) {
    const auto member = members_.find(address);
    if (member == members_.end()) continue;
    const Time due = roster_.view().find(address)->absent_since + retire_after_ - timeout;
    if (due <= now)
      report(member->second, wire::Retire{member->second.incarnation, member->second.lapses,
                                          is_refused_by && is_refused_by(address) ? 1U : 0U});
    check_at_ = std::min(check_at_, std::max(due, now + timeout));
  }
}

}  // namespace plasmid::catalog
