#include "catalog/uplink.h"

#include <algorithm>

#include "catalog/machine.h"
#include "catalog/streams.h"

namespace plasmid::catalog {
namespace {

constexpr Ticks kIdlePing = 8;
// Hanging up on a paused catalog gains nothing, unless there is another to try.
constexpr Ticks kHangUpAfter = 12;
constexpr Ticks kTryAnotherAfter = 4;
constexpr Duration kShortestTimeout = std::chrono::milliseconds(100);
constexpr SessionId kOnlySession{1};

}  // namespace

Pending::operator bool() const { return request_ && request_->uplink != nullptr; }

void Pending::Cancel::operator()(Request* request) const {
  const std::unique_ptr<Request> owned(request);
  if (request->uplink != nullptr) request->uplink->cancel(*request);
}

Uplink::Uplink(const Context& context, Peers& peers)
    : context_(context), peers_(peers), timeout_(context.settings.timeout) {
  if (!is_embedded()) set_addresses(*context.settings.catalogs);
}

Uplink::~Uplink() {
  for (const auto& [tag, request] : requests_) request->uplink = nullptr;
}

// A dial of an address that the catalog's name has lost may hang for longer than calls wait.
void Uplink::set_addresses(std::span<const Address> addresses) {
  addresses_.set_given(addresses);
  const bool is_waiting =
      stage_ == Stage::kAwaitsWelcome || (is_connected() && away_since() != kNever);
  if (is_waiting && !addresses.empty() && std::ranges::count(addresses, address_) == 0)
    lose(Cause::kNone);
}

Buffer& Uplink::outbox() { return is_embedded() ? to_embedded_ : peers_.links().outbox(link_); }

Pending Uplink::ask_encoded(Buffer request, Patience patience, OnReply on_reply) {
  auto made = std::make_unique<Request>();
  made->uplink = this;
  made->tag = ++last_tag_;
  made->began = context_.now;
  made->encoded = std::move(request);
  made->on_reply = std::move(on_reply);
  requests_.emplace(made->tag, made.get());
  if (patience == Patience::kTimeout && !is_embedded()) impatient_.push_back(*made);
  if (is_connected()) append_data(outbox(), made->tag, made->encoded);
  return Pending(made.release());
}

void Uplink::cancel(Request& request) {
  requests_.erase(request.tag);
  if (is_connected()) wire::append(outbox(), wire::CatalogCancel{request.tag});
}

void Uplink::finish(Request& request, const Reply& reply) {
  requests_.erase(request.tag);
  request.unlink();
  request.uplink = nullptr;
  request.encoded = {};
  if (const OnReply on_reply = std::move(request.on_reply)) on_reply(reply);
}

void Uplink::witness(const wire::CatalogPosition& position) {
  if (is_embedded() || position.revision <= witnessed_.revision) return;
  witnessed_ = position;
  pings_at_witness_ = pings_;
}

void Uplink::advance(const wire::CatalogPosition& to) {
  if (to.revision <= position().revision) return;
  if (to.epoch != position().epoch) std::shift_right(followed_.begin(), followed_.end(), 1);
  followed_.front() = to;
}

bool Uplink::has_followed(const wire::CatalogPosition& position) const {
  const auto covers = [&](const wire::CatalogPosition& own) {
    return own.epoch == position.epoch && own.revision >= position.revision;
  };
  return std::ranges::any_of(followed_, covers) || std::ranges::any_of(epochs_, covers);
}

Time Uplink::away_since() const {
  if (!is_connected()) return std::min(lost_at_, context_.now);
  const bool is_late = owed_since_ != kNever && owed_since_ + length_of(kAskAfter) <= context_.now;
  return is_late ? owed_since_ : kNever;
}

bool Uplink::is_given_up() const {
  const Time since = away_since();
  return since != kNever && gives_up_at(since) <= context_.now;
}

Time Uplink::gives_up_at(Time began) const {
  if (is_embedded()) return kNever;
  return std::max(std::max(began, heard_at_) + context_.length_of(kGiveUpAfter),
                  woke_at_ + context_.length_of(kConnectWithin));
}

Failure Uplink::failure() const {
  const Failure refused{ErrorCode::kNodeUnreachable, refusal_, blamed_};
  if (refused.is_of_catalog()) return refused;
  const bool is_mismatch = refusal_ == Cause::kWrongSecret || refusal_ == Cause::kWrongEncryption ||
                           refusal_ == Cause::kWrongVersion;
  return {refused.code, is_mismatch ? Cause::kCatalogRefuses : Cause::kCatalogAway, blamed_};
}

Time Uplink::connect_at() const {
  if (stage_ != Stage::kResting) return kNever;
  return addresses_.is_pass_over() ? std::max(next_pass_at_, context_.now) : context_.now;
}

Time Uplink::ping_at() const {
  if (!is_connected()) return kNever;
  return pinged_at_ + length_of(impatient_.empty() && !context_.draining ? kIdlePing : kBriefly);
}

Time Uplink::hang_up_at() const {
  if (stage_ == Stage::kHangsUp) return context_.now;
  if (owed_since_ == kNever) return kNever;
  if (!has_another_) return owed_since_ + context_.length_of(kHangUpAfter);
  // While another takes over, calls cannot afford to wait as long for a lost one in each pass.
  const bool is_lost = !is_connected() && address_ == silent_ && owed_since_ < lost_at_ + timeout_;
  return owed_since_ + context_.length_of(is_lost ? 1 : kTryAnotherAfter);
}

Time Uplink::deadline() const {
  if (is_embedded())
    return embedded_ && to_embedded_.empty() ? embedded_->deadline() : context_.now;
  return std::min({connect_at(), ping_at(), hang_up_at(),
                   impatient_.empty() ? kNever : gives_up_at(impatient_.front().began)});
}

bool Uplink::flush() {
  if (is_embedded()) return flush_embedded();
  const Time now = context_.now;
  if (due_at_ < now - context_.length_of(kBriefly)) {
    woke_at_ = now;
    if (owed_since_ != kNever) owed_since_ = now;
  }
  if (hang_up_at() <= now) {
    peers_.links().disconnect(link_);
    if (stage_ != Stage::kHangsUp) lose(Cause::kSilent);
    stage_ = Stage::kResting;
  }
  if (connect_at() <= now) connect();
  if (ping_at() <= now) ping();
  bool has_failed_any = false;
  while (!impatient_.empty() && gives_up_at(impatient_.front().began) <= now) {
    cancel(impatient_.front());
    finish(impatient_.front(), {{}, failure(), not_sent(failure())});
    has_failed_any = true;
  }
  due_at_ = deadline();
  return has_failed_any;
}

void Uplink::ping() {
  wire::append(outbox(), wire::CatalogPing{.number = ++pings_});
  pinged_at_ = context_.now;
  owed_since_ = std::min(owed_since_, context_.now);
}

bool Uplink::flush_embedded() {
  const Settings& settings = context_.settings;
  if (!embedded_) {
    const Options options{.timeout = settings.timeout,
                          .seed = ~settings.incarnation,
                          .wall_offset = settings.wall_offset,
                          .is_embedded = true};
    embedded_ = std::make_unique<Machine>(options, context_.now);
    Rows rows;
    Machine::first_batch(settings.incarnation).apply_to(rows);
    check(embedded_->load(rows) && embedded_->open() == kOnlySession, "a new catalog starts");
    address_ = blamed_ = settings.self;
    connect();
  }
  embedded_->set_time(context_.now);
  if (to_embedded_.empty() && embedded_->deadline() > context_.now) return false;
  const Buffer sent = std::exchange(to_embedded_, {});
  for (Bytes rest = sent; const auto message = wire::take_message(rest);)
    std::ignore = embedded_->on_message(kOnlySession, *message);
  const Buffer said = std::move(embedded_->take_round().said[kOnlySession]);
  for (Bytes rest = said; const auto message = wire::take_message(rest);) on_own_message(*message);
  return !sent.empty() || !said.empty();
}

void Uplink::connect() {
  const Time now = context_.now;
  lost_at_ = std::min(lost_at_, now);
  if (!is_embedded()) {
    if (addresses_.is_pass_over()) next_pass_at_ = now + redial_period(context_.settings.timeout);
    const std::optional<Address> next = addresses_.take_next();
    if (!next || *next == context_.settings.self) return;
    address_ = *next;
    if (refusal_ == Cause::kNone) blamed_ = address_;
    has_another_ = addresses_.catalogs().size() > 1;
    link_ = catalog_link_to(peers_.id_of(address_));
    owed_since_ = now;
  }
  stage_ = Stage::kAwaitsWelcome;
  const Settings& settings = context_.settings;
  const auto seen = std::ranges::max(position(), witnessed_, {}, &wire::CatalogPosition::revision);
  wire::CatalogHello hello{cluster_, seen, settings.incarnation, settings.self};
  hello.followed = followed_;
  hello.surpassed = surpassed_;
  hello.timeout_ms = static_cast<std::uint32_t>(settings.timeout / std::chrono::milliseconds(1));
  wire::append(outbox(), hello);
}

// A connection that has only broken is tried again before any other address is.
void Uplink::lose(Cause cause) {
  const bool is_away = Failure{.cause = cause}.is_silence() || cause == Cause::kCatalogAway;
  if (cause == Cause::kSilent) silent_ = address_;
  if (cause != Cause::kNone && (!is_connected() || cause != Cause::kReset)) {
    if (is_connected()) addresses_.skip(address_);
    // One catalog's refusal says more than another's silence.
    const bool is_news = !is_away || address_ == blamed_ || refusal_ == Cause::kNone;
    if (is_news) refusal_ = is_away ? Cause::kCatalogAway : cause;
    if (is_news) blamed_ = address_;
  }
  lost_at_ = std::min({lost_at_, owed_since_, context_.now});
  owed_since_ = kNever;
  received_ = {};
  stage_ = Stage::kHangsUp;
}

void Uplink::on_reset(PeerId link, Cause cause) {
  if (link != link_ || stage_ == Stage::kResting) return;
  if (stage_ != Stage::kHangsUp) lose(cause);
  stage_ = Stage::kResting;
}

bool Uplink::on_message(PeerId link, const wire::Message& message) {
  if (!is_catalog_caller(link)) return link == link_ && on_own_message(message);
  return wire::Kinds<wire::CatalogHello>::dispatch(message, [&](const auto&) { pass_on(link); });
}

// A catalog on this machine may be known here by a loopback address, which leads others astray.
void Uplink::pass_on(PeerId caller) {
  std::vector<Address> known;
  if (cluster_ != 0 && !is_embedded()) known = addresses_.catalogs();
  const Address& self = context_.settings.self;
  for (Address& address : known) {
    if (address.is_loopback() && !self.is_loopback()) address.ip = self.ip;
  }
  known.resize(std::min(known.size(), wire::kMostItems));
  const Cause cause = is_embedded() ? Cause::kAlone : Cause::kNotCatalog;
  wire::append(peers_.links().outbox(caller), wire::CatalogWelcome{.refusal = cause}, known);
}

bool Uplink::on_own_message(const wire::Message& message) {
  if (stage_ == Stage::kResting || stage_ == Stage::kHangsUp) return true;
  const wire::Cases cases{
      [&](const wire::CatalogPing& ping) { on_ping(ping); },
      [&](const wire::In<wire::CatalogWelcome>& welcome) { on_welcome(welcome); },
      [&](const wire::In<wire::CatalogEpochs>& ends) {
        if (is_connected()) epochs_.assign(ends.items.begin(), ends.items.end());
      },
      [&](const wire::In<wire::CatalogData>& data) {
        if (is_connected()) on_data(data);
      }};
  using FromCatalog =
      wire::Kinds<wire::CatalogPing, wire::CatalogWelcome, wire::CatalogEpochs, wire::CatalogData>;
  return FromCatalog::dispatch(message, cases);
}

void Uplink::on_ping(const wire::CatalogPing& ping) {
  is_connected() ? advance(ping.position) : void(offered_ = ping.position);
  if (ping.number <= last_pong_) return;
  last_pong_ = ping.number;
  if (last_pong_ == pings_ && on_pong) on_pong(address_, pinged_at_);
  on_answer();
  // The next hello shows the catalog what it lacks.
  if (last_pong_ > pings_at_witness_ && position().revision < witnessed_.revision)
    lose(Cause::kReset);
}

void Uplink::on_answer() {
  heard_at_ = context_.now;
  owed_since_ = kNever;
}

void Uplink::on_welcome(const wire::In<wire::CatalogWelcome>& welcome) {
  if (welcome.refusal == Cause::kCatalogAway) {
    if (!welcome.items.empty())
      addresses_.on_leader_named(welcome.items, lost_at_ <= context_.now - timeout_);
    lose(welcome.refusal);
  } else if (!welcome.items.empty()) {
    addresses_.learn(address_, welcome.items);
    if (address_ == blamed_) refusal_ = Cause::kNone;
    lose(Cause::kNone);
  } else if (welcome.refusal != Cause::kNone) {
    const bool is_ahead = has_followed(offered_) && offered_.revision < position().revision;
    if (welcome.refusal == Cause::kCatalogOld && is_ahead) surpassed_ = offered_;
    lose(welcome.refusal);
  }
  if (stage_ != Stage::kAwaitsWelcome) return;
  addresses_.on_welcomed(blamed_ = address_);
  cluster_ = welcome.cluster;
  protocol_ = welcome.protocol;
  advance(offered_);
  timeout_ =
      std::min(std::max(Duration(welcome.timeout), kShortestTimeout), context_.settings.timeout);
  stage_ = Stage::kConnected;
  refusal_ = Cause::kNone;
  lost_at_ = owed_since_ = kNever;
  pinged_at_ = context_.now - timeout_;  // So that a ping follows the requests.
  const wire::Tag last_repeat = last_tag_;
  for (Follower* follower : followers_) follower->on_catalog_connected();
  for (const auto& [tag, request] : requests_) {
    if (tag > last_repeat) break;
    append_data(outbox(), tag, request->encoded);
  }
}

void Uplink::on_data(const wire::In<wire::CatalogData>& data) {
  if (data.tag != 0) on_answer();
  extend(received_, data.items);
  if (data.has_more != 0) return;
  const Buffer whole = std::exchange(received_, {});
  for (Bytes rest = whole; data.tag == 0;) {
    const auto notice = wire::take_message(rest);
    if (!notice) return;
    for (Follower* follower : followers_) follower->on_catalog_notice(*notice);
  }
  const auto found = requests_.find(data.tag);
  if (found == requests_.end()) return;
  Reply reply{whole};
  if (const auto refusal = reply.as<wire::CatalogRefusal>()) {
    reply.failure = {refusal->code, Cause::kNone, address_};
    reply.error = {refusal->code, {refusal->items.begin(), refusal->items.end()}};
  }
  finish(*found->second, reply);
}

}  // namespace plasmid::catalog
