#include "catalog/machine.h"

#include <fmt/core.h>

#include <functional>

#include "base/units.h"
#include "catalog/jobs_part.h"
#include "catalog/keys_part.h"
#include "catalog/members_part.h"
#include "catalog/shares_part.h"
#include "catalog/streams.h"

namespace plasmid::catalog {
namespace {

constexpr Table kHead = Table::kHistory;       // Written at every commit.
constexpr Table kLists = Table::kHistory + 1;  // The epochs and the former clusters.
constexpr std::size_t kTablesOfPart = 16;

std::string text_of(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <class T>
void push_bounded(std::vector<T>& list, const T& item, std::size_t most) {
  if (list.size() >= most) list.erase(list.begin());
  list.push_back(item);
}

}  // namespace

Batch Machine::first_batch(std::uint64_t seed) {
  Machine machine({.seed = seed}, {});
  machine.history_.cluster = machine.draw_id();
  machine.stamp();
  return machine.take_round().batch;
}

Machine::Machine(const Options& options, Time now)
    : options_(options), now_(now), random_(options.seed) {
  make_parts();
}

Machine::~Machine() = default;

void Machine::make_parts() {
  parts_ = {std::make_unique<MembersPart>(*this), std::make_unique<JobsPart>(*this),
            std::make_unique<SharesPart>(*this), std::make_unique<KeysPart>(*this)};
}

MembersPart& Machine::members() { return static_cast<MembersPart&>(*parts_[0]); }
JobsPart& Machine::jobs() { return static_cast<JobsPart&>(*parts_[1]); }
SharesPart& Machine::shares() { return static_cast<SharesPart&>(*parts_[2]); }
KeysPart& Machine::keys() { return static_cast<KeysPart&>(*parts_[3]); }

Result<> Machine::load(const Rows& rows) {
  make_parts();
  for (const auto& [row_key, row_value] : rows) {
    FieldReader key(std::as_bytes(std::span(row_key)));
    FieldReader value(std::as_bytes(std::span(row_value)));
    const auto table = key.take<Table>();
    const std::size_t part = static_cast<std::size_t>(table) / kTablesOfPart;
    bool is_known = table == kHead || table == kLists;
    if (is_known) load_history(table, value);
    if (history_.writers.oldest > wire::kProtocolVersion) {
      return fail(
          ErrorCode::kSystem,
          fmt::format("a much newer Plasmid has written it; run one that speaks protocol {}",
                      history_.writers.oldest));
    }
    // The next release's further parts stay as they are, for its return.
    if (part > parts_.size() && history_.writers.newest > wire::kProtocolVersion) continue;
    if (part > 0 && part <= parts_.size()) is_known = parts_[part - 1]->load(table, key, value);
    if (is_known && !key.is_damaged() && !value.is_damaged()) continue;
    return fail(ErrorCode::kSystem,
                fmt::format("a row of table {} makes no sense: it is damaged, or a newer Plasmid's",
                            static_cast<int>(table)));
  }
  if (history_.cluster == 0 || history_.epochs.empty())
    return fail(ErrorCode::kSystem, "it has no cluster's id");
  is_loaded_ = true;
  taken_ = history_.position();
  if (history_.cluster == led_cluster_ && !history_.has(committed_)) {
    disputer_ = {};
    dispute({&committed_, 1}, kNever);
  }
  for (const auto& part : parts_) part->on_loaded();
  return {};
}

void Machine::await_witnesses() {
  if (history_.revision > 1) started_at_ = now_;
}

Time Machine::opens_at() const { return started_at_ + (redial_period(options_.timeout) * 3 / 2); }

void Machine::unload() {
  is_loaded_ = has_own_epoch_ = is_stamped_ = ends_cluster_ = false;
  history_ = {};
  round_ = {};
  disputed_until_ = Time::min();
  make_parts();
  dismiss_all(Cause::kCatalogAway);
}

void Machine::load_history(Table table, FieldReader& value) {
  if (table == kHead) {
    history_.cluster = value.take<std::uint64_t>();
    history_.revision = value.take<std::uint64_t>();
    history_.is_outdated = value.take<std::uint8_t>() != 0;
    const auto newest = value.take<std::uint16_t>();
    history_.writers = std::max(wire::Protocols{}, {newest, value.take<std::uint16_t>()});
  } else {
    history_.epochs = value.take_list<std::vector<History::Epoch>>();
    history_.former_clusters = value.take_list<std::vector<std::uint64_t>>();
  }
}

// It takes no revision of its own. Nodes that saw one of an old copy would refuse the latest.
void Machine::write_head() {
  const std::uint8_t is_outdated = history_.is_outdated ? 1 : 0;
  Fields head = Fields().add(history_.cluster).add(history_.revision).add(is_outdated);
  head.add(history_.writers.newest).add(history_.writers.oldest);
  round_.batch.rows[kHeadKey] = text_of(head.bytes());
}

void Machine::write_lists() {
  put(kLists, {}, Fields().add_list(history_.epochs).add_list(history_.former_clusters));
}

wire::CatalogPosition Machine::stamp() {
  if (!std::exchange(is_stamped_, true)) ++history_.revision;
  if (!std::exchange(has_own_epoch_, true)) {
    const std::uint64_t epoch = History::epoch_after(taken_, draw_id());
    push_bounded(history_.epochs, {epoch, history_.revision}, History::kMostEpochs);
    write_lists();
  }
  return history_.position();
}

void Machine::write(Table table, const Fields& key, const Fields* value) {
  stamp();
  auto& row = round_.batch.rows[text_of(bytes_of(table)) + text_of(key.bytes())];
  row = value != nullptr ? std::optional(text_of(value->bytes())) : std::nullopt;
  round_bytes_ += key.bytes().size() + (row ? row->size() : 0);
}

void Machine::put(Table table, const Fields& key, const Fields& value) {
  write(table, key, &value);
}
void Machine::erase(Table table, const Fields& key) { write(table, key, nullptr); }

// take_round() fills in the ping.
Buffer& Machine::outbox(SessionId id) {
  Buffer& said = round_.said[id];
  if (said.empty()) wire::append(said, wire::CatalogPing{});
  return said;
}

void Machine::send(SessionId session, wire::Tag tag, Bytes messages) {
  const auto found = sessions_.find(session);
  if (found == sessions_.end() || found->second.stage != Stage::kWelcomed) return;
  append_data(outbox(session), tag, messages);
  round_bytes_ += messages.size() + sizeof(wire::CatalogData);
}

const SessionId* Machine::session_of(std::uint64_t incarnation) const {
  const auto found = by_incarnation_.find(incarnation);
  return found == by_incarnation_.end() ? nullptr : &found->second;
}

Time Machine::heard_at(SessionId session) const {
  const auto found = sessions_.find(session);
  if (found == sessions_.end()) return Time::min();
  return options_.is_embedded ? now_ : found->second.heard_at;
}

SessionId Machine::open() {
  const SessionId id{++last_session_};
  sessions_.emplace(id, Session{{id}});
  return id;
}

bool Machine::on_message(SessionId id, const wire::Message& message) {
  Session& session = sessions_.at(id);
  session.heard_at = now_;
  if (session.stage == Stage::kDismissed) return true;
  if (session.stage == Stage::kAwaitsHello) {
    return wire::Kinds<wire::CatalogHello>::dispatch(
        message, [&](const auto& hello) { on_hello(session, hello); });
  }
  const bool is_request = wire::Kinds<wire::CatalogData, wire::CatalogCancel>::dispatch(
      message, [](const auto& /*decoded*/) {});
  if (!is_request || (session.held.empty() && has_room_for(session)))
    return execute(session, message);
  if (session.held.empty()) turns_.push_back(id);
  wire::append(session.held.emplace_back(), message);
  session.held_bytes += session.held.back().size();
  return true;
}

bool Machine::has_room_for(const Session& session) const {
  if (options_.is_embedded) return true;
  const auto said = round_.said.find(session.caller.session);
  return round_bytes_ + unsent_ <= kLargestRound &&
         session.unsent + (said != round_.said.end() ? said->second.size() : 0) < kShareOfSession;
}

// Each session has one message in its turn.
void Machine::execute_held() {
  for (auto next = turns_.begin(); next != turns_.end();) {
    const auto turn = next++;
    const auto found = sessions_.find(*turn);
    if (found == sessions_.end() || found->second.held.empty()) {
      turns_.erase(turn);
      continue;
    }
    Session& session = found->second;
    if (!has_room_for(session)) continue;
    const Buffer held = std::move(session.held.front());
    session.held.pop_front();
    session.held_bytes -= held.size();
    session.heard_at = now_;
    Bytes encoded = held;
    execute(session, wire::take_message(encoded).value());
    turns_.splice(turns_.end(), turns_, turn);
    if (next == turns_.end()) next = turn;
  }
}

bool Machine::execute(Session& session, const wire::Message& message) {
  const SessionId id = session.caller.session;
  const wire::Cases cases{[&](const wire::CatalogPing& ping) {
                            session.last_ping = ping.number;
                            outbox(id);
                          },
                          [&](const wire::In<wire::CatalogData>& data) { on_data(session, data); },
                          [&](const wire::CatalogCancel& cancel) {
                            Call call = session.caller;
                            call.tag = cancel.tag;
                            for (const auto& part : parts_) part->on_cancel(call);
                          }};
  using FromNode = wire::Kinds<wire::CatalogPing, wire::CatalogData, wire::CatalogCancel>;
  return FromNode::dispatch(message, cases);
}

void Machine::on_hello(Session& session, const wire::CatalogHello& hello) {
  if (!is_loaded_ && hello.protocols.newest >= wire::kChecksSince) {
    wire::append(outbox(session.caller.session),
                 wire::CatalogWelcome{.refusal = Cause::kCatalogAway}, leader_);
    return end(session);
  }
  if (const Cause cause = objection_to(hello); cause != Cause::kNone)
    return dismiss(session, cause);
  if (const SessionId* older = session_of(hello.incarnation))
    dismiss(sessions_.at(*older), Cause::kReset);
  session.caller.node = hello.node;
  session.caller.incarnation = hello.incarnation;
  session.caller.protocols = hello.protocols;
  protocols_.insert(hello.protocols);
  session.stage = Stage::kWelcomed;
  session.timeout = std::chrono::milliseconds(std::max(hello.timeout_ms, 100U));
  timeouts_.insert(session.timeout);
  adopt_timeout();
  by_incarnation_.emplace(hello.incarnation, session.caller.session);
  wire::append(outbox(session.caller.session),
               wire::CatalogWelcome{history_.cluster, options_.timeout.count()});
  if (hello.protocols.newest >= wire::kChecksSince && history_.epochs.size() > 1)
    wire::append(outbox(session.caller.session), wire::CatalogEpochs{}, history_.ends_of_epochs());
}

// Nodes that have seen less would accept an old copy, and take all that it lacks for ended or
// freed. So one that has seen more stops it for all. That is for good if the node is simply ahead.
// If both have gone their own ways, the node may be the one that has followed an old copy.
void Machine::dispute(std::span<const wire::CatalogPosition> lacking, Time until) {
  disputed_until_ = std::max(disputed_until_, until);
  const auto is_proof = std::bind_front(&History::continues, taken_);
  if (std::ranges::any_of(lacking, is_proof) && !std::exchange(history_.is_outdated, true))
    write_head();
  dismiss_all(Cause::kCatalogOld);
}

Cause Machine::objection_to(const wire::CatalogHello& hello) {
  if (!is_loaded_) return Cause::kCatalogAway;
  if (hello.cluster != 0 && hello.cluster != history_.cluster) {
    const bool has_ended = std::ranges::count(history_.former_clusters, hello.cluster) > 0;
    return has_ended ? Cause::kCatalogEnded : Cause::kCatalogOther;
  }
  std::vector lacking(hello.followed.begin(), hello.followed.end());
  lacking.push_back(hello.seen);
  std::erase_if(lacking, [this](const auto& position) { return history_.has(position); });
  if (!lacking.empty()) {
    disputer_ = hello.node;
    if (hello.surpassed == taken_) lacking.push_back({taken_.epoch, taken_.revision + 1});
    const std::chrono::milliseconds timeout(hello.timeout_ms);
    dispute(lacking, now_ + std::max<Duration>(options_.timeout, timeout));
  }
  if (disputer()) return Cause::kCatalogOld;
  return would_be_misfit(hello) ? Cause::kWrongVersion : Cause::kNone;
}

// The catalog speaks to the releases before and after its own, but those cannot speak to each
// other. A member is never shut out for a newcomer.
bool Machine::would_be_misfit(const wire::CatalogHello& hello) {
  const MembersPart::Life* life = members().find(hello.incarnation);
  if (protocols_.empty() || (life != nullptr && life->fate == wire::LifeFate::kMember))
    return false;
  return !hello.protocols.overlap(*protocols_.begin()) ||
         !hello.protocols.overlap(*protocols_.rbegin());
}

std::optional<Address> Machine::disputer() const {
  return history_.is_outdated || now_ < disputed_until_ ? std::optional(disputer_) : std::nullopt;
}

void Machine::on_data(Session& session, const wire::In<wire::CatalogData>& data) {
  if (session.request.size() <= wire::kLargestCatalogRequest) extend(session.request, data.items);
  if (data.has_more != 0) return;
  Call call = session.caller;
  call.tag = data.tag;
  const Buffer request = std::exchange(session.request, {});
  // The next cluster must not hear of it, and this one is being erased.
  if (!ends_cluster_) on_request(call, request);
}

void Machine::on_request(const Call& call, Bytes request) {
  const bool is_too_large = request.size() > wire::kLargestCatalogRequest;
  const auto message = wire::take_message(request);
  const auto takes_it = [&](const auto& part) { return part->on_request(call, *message); };
  if (!is_too_large && message && request.empty() && std::ranges::any_of(parts_, takes_it)) {
    ++counts_.requests[message->kind];
    return;
  }
  ++counts_.refusals;
  refuse(call, ErrorCode::kInvalidArgument,
         is_too_large ? fmt::format("a request to the catalog may have at most {}",
                                    format_size(wire::kLargestCatalogRequest))
                      : fmt::format("the catalog does not understand a request of kind {}; upgrade "
                                    "it to the nodes' Plasmid",
                                    message ? message->kind : 0));
}

void Machine::adopt_timeout() {
  if (options_.takes_nodes_timeout && !timeouts_.empty()) options_.timeout = *timeouts_.rbegin();
}

void Machine::end(Session& session) {
  if (std::exchange(session.stage, Stage::kDismissed) != Stage::kWelcomed) return;
  session.request = {};
  session.held.clear();
  session.held_bytes = 0;
  timeouts_.erase(timeouts_.find(session.timeout));
  protocols_.erase(protocols_.find(session.caller.protocols));
  adopt_timeout();
  by_incarnation_.erase(session.caller.incarnation);
  if (!is_loaded_) return;
  for (const auto& part : parts_) part->on_closed(session.caller);
}

void Machine::on_closed(SessionId id) {
  end(sessions_.at(id));
  sessions_.erase(id);
  round_.said.erase(id);
}

// To close the connection here could destroy the replies that are on their way.
void Machine::dismiss(Session& session, Cause cause) {
  wire::append(outbox(session.caller.session), wire::CatalogWelcome{.refusal = cause});
  end(session);
}

void Machine::dismiss_all(Cause cause) {
  if (by_incarnation_.empty()) return;
  for (auto& [id, session] : sessions_) {
    if (session.stage == Stage::kWelcomed) dismiss(session, cause);
  }
}

void Machine::begin_next_cluster() {
  dismiss_all(Cause::kCatalogEnded);
  make_parts();
  round_.batch = {.erases_all = true};
  push_bounded(history_.former_clusters, std::exchange(history_.cluster, draw_id()),
               History::kMostFormerClusters);
  write_lists();
  for (const auto& part : parts_) part->on_loaded();
}

Machine::Round Machine::take_round() {
  if (now_ < opens_at()) return {};
  started_at_ = Time::min();
  execute_held();
  if (is_loaded_ && disputed_until_ != kNever) {
    committed_ = taken_;
    led_cluster_ = history_.cluster;
  }
  if (is_loaded_ && !disputer()) {
    for (const auto& part : parts_) part->flush();
  }
  if (std::exchange(ends_cluster_, false)) begin_next_cluster();
  if (is_stamped_) write_head();
  if (is_loaded_) taken_ = history_.position();
  for (auto& [id, said] : round_.said) {
    // A node of release 3.0 takes any position for its own, even with a dismissal.
    const wire::CatalogPing ping{is_loaded_ ? taken_ : committed_, sessions_.at(id).last_ping};
    copy_bytes(bytes_of(ping), MutableBytes(said).subspan(sizeof(wire::Prefix)));
  }
  is_stamped_ = false;
  round_bytes_ = 0;
  Round round = std::exchange(round_, {});
  execute_held();  // Ahead of what has yet to come.
  return round;
}

Time Machine::deadline() const {
  if (now_ < opens_at()) return opens_at();
  if (!round_.batch.empty() || is_stamped_ || ends_cluster_ || !round_.said.empty()) return now_;
  if (!is_loaded_) return kNever;
  const auto may_go_on = [this](SessionId id) {
    const auto found = sessions_.find(id);
    return found == sessions_.end() || has_room_for(found->second);
  };
  if (std::ranges::any_of(turns_, may_go_on)) return now_;
  if (disputer()) return history_.is_outdated ? kNever : disputed_until_;
  Time earliest = kNever;
  for (const auto& part : parts_) earliest = std::min(earliest, part->deadline());
  return earliest;
}

}  // namespace plasmid::catalog
