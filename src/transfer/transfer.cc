#include "transfer/transfer.h"

#include <algorithm>

namespace plasmid {
namespace {

// A peer can echo any number. No clock reads below zero, and the age of such a time could overflow.
Time time_of(std::int64_t sent) { return Time(Duration(std::max<std::int64_t>(sent, 0))); }

}  // namespace

Transfer::Transfer(Context& context, const Memory& memory, Links& links)
    : context_(context),
      store_(memory.store),
      restorer_(memory.restorer),
      peers_(context, links),
      detector_(context, peers_, roster_),
      dialbacks_(peers_),
      questions_(context, peers_, detector_),
      budget_(context.settings.inflight_bytes),
      leases_(context, peers_, roster_, detector_, store_),
      promotion_gate_(context, peers_, roster_, detector_, store_, memory.admission, leases_),
      spill_buffers_(context, memory.bytes, store_, memory.spill_file, leases_),
      receiver_(context, peers_, detector_, roster_.shares(), budget_),
      sender_(context, peers_, detector_, budget_, memory.heap, store_, memory.admission, leases_,
              spill_buffers_),
      uploads_(context, peers_, detector_, store_, sender_),
      swarms_(context, peers_, detector_, receiver_, uploads_),
      fetcher_(context, peers_, roster_, detector_, lateness_, questions_, store_, leases_,
               receiver_, swarms_),
      pushes_(context, peers_, detector_, lateness_, store_, sender_),
      monitors_(context, peers_, detector_, store_, fetcher_),
      bookings_(context, peers_, detector_, roster_.shares(), store_, memory.spill_file,
                memory.admission),
      arrivals_(context, peers_, roster_, detector_, dialbacks_, bookings_, store_,
                memory.admission, fetcher_, leases_, handovers_, promotion_gate_, spill_buffers_,
                restorer_) {}

bool Transfer::on_message(PeerId link, const wire::Message& message) {
  if (const auto gone = message.as<wire::OwnerGone>()) {
    on_owner_gone(peer_at(link), *gone);
    return true;
  }
  if (on_probe_message(link, message)) return true;
  if (message.as<wire::DialBack>()) {
    peers_.send(dialed_probe_link(peer_at(link)),
                wire::NodePing{context_.now.time_since_epoch().count()});
    return true;
  }
  if (is_probe_link(link)) return on_question_message(link, message);
  detector_.on_message(link);
  if (wire::BlockKinds::include(message)) return on_block_message(link, message);
  if (wire::SwarmKinds::include(message)) return on_swarm_message(link, message);
  if (wire::PushKinds::include(message)) return on_push_message(link, message);
  return on_owner_message(link, message);
}

bool Transfer::on_probe_message(PeerId link, const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::NodePing& ping) {
        leases_.on_pinged(peer_at(link));
        const Settings& own = context_.settings;
        peers_.send(link, wire::NodePong{ping.sent, own.incarnation, own.rack});
      },
      [&](const wire::NodePong& pong) {
        peers_.set_rack(peer_at(link), pong.rack);
        on_pong(link, {}, time_of(pong.sent));
        drain_.on_pong(peer_at(link), pong);
      },
      [&](const wire::OwnerPong& pong) { on_owner_pong(link, pong); },
      [&](const wire::OwnerSilent& said) {
        detector_.on_silent(link, said.owner, time_of(said.sent));
      },
  };
  return wire::Kinds<wire::NodePing, wire::NodePong, wire::OwnerPong, wire::OwnerSilent>::dispatch(
      message, cases);
}

// An owner that a node merely does not know may be on a life that has lost the name to that node,
// so that is only silence.
void Transfer::on_owner_gone(PeerId node, const wire::OwnerGone& gone) {
  const Party owner{node, gone.owner};
  if (gone.is_proved == 0 && (node != kSelf || !roster_.membership().has_joined()))
    return detector_.on_disowned(owner);
  leases_.on_owner_gone(node, gone.owner);
  questions_.on_ended(owner);
  detector_.on_ended(owner);
}

// What is sent on it next goes to the node that answers at the peer's address.
PeerId Transfer::dialed_probe_link(PeerId peer) {
  const PeerId probes = probe_link_to(peer);
  if (peers_.links().was_accepted(probes)) {
    peers_.links().disconnect(probes);
    on_reset(probes, Cause::kReset);
  }
  return probes;
}

void Transfer::on_owner_pong(PeerId link, const wire::OwnerPong& pong) {
  leases_.on_answer(pong.owner);
  on_pong(link, pong.owner, time_of(pong.sent));
}

void Transfer::on_pong(PeerId link, std::optional<OwnerId> owner, Time asked) {
  detector_.on_pong(link, owner, asked);
  if (!owner) lateness_.on_pong(peer_at(link), asked);
  questions_.on_pong(link, owner, asked);
  receiver_.on_pong(link, asked);
  sender_.on_pong(link, asked);
}

// All that a probe link may carry besides probes.
bool Transfer::on_question_message(PeerId link, const wire::Message& message) {
  const PeerId peer = peer_at(link);
  const wire::Cases cases{
      [&](const wire::In<wire::Query>& query) { answer(link, query); },
      [&](const wire::In<wire::Answers>& answers) { fetcher_.on_answers(peer, answers); },
      [&](const wire::In<wire::Found>& found) { fetcher_.on_found(found); },
      [&](const wire::In<wire::Listed>& listed) { fetcher_.on_listed(peer, listed); },
  };
  return wire::Kinds<wire::Query, wire::Answers, wire::Found, wire::Listed>::dispatch(message,
                                                                                      cases);
}

bool Transfer::on_stripe_message(PeerId link, const wire::Message& message) {
  const bool may_carry = is_stripe_out(link)
                             ? wire::Kinds<wire::Stripe, wire::Grant, wire::Ack>::include(message)
                             : message.kind == wire::Referral::kKind;
  return may_carry && on_block_message(link, message);
}

bool Transfer::on_block_message(PeerId link, const wire::Message& message) {
  const PeerId peer = peer_at(link);
  const wire::Cases cases{
      [&](const wire::Grant& grant) {
        leases_.on_sought(grant.object.owner);
        uploads_.on_grant(peer, grant);
        return sender_.on_grant(link, grant, pushes_.is_destination(peer));
      },
      [&](const wire::Ack& ack) { return sender_.on_ack(link, ack); },
      [&](const wire::Stripe& stripe) {
        if (link == peer) receiver_.on_stripe_open(peer, stripe.number);
        return link == peer || sender_.on_stripe(link);
      },
      [&](const wire::EndStripes&) { sender_.end_stripes(peer); },
      [&](const wire::GrantLimit& limit) { receiver_.on_limit(peer, limit.grants); },
      [&](const wire::Credit& credit) { sender_.on_credit(peer, credit); },
      [&](const wire::Credited& said) { return receiver_.on_credited(peer, said); },
      [&](const wire::Audit& request) { audit(request); },
      [&](const wire::Referral& referral) { fetcher_.on_referral(peer, referral); },
      [&](const wire::In<wire::Query>& query) { answer(peer, query); },
      [&](const wire::In<wire::Answers>& answers) { fetcher_.on_answers(peer, answers); },
  };
  return wire::BlockKinds::dispatch(message, cases);
}

void Transfer::answer(PeerId peer, const wire::In<wire::Query>& query) {
  std::vector<wire::Holds> answers;
  answers.reserve(query.items.size());
  for (const ObjectId& id : query.items) {
    leases_.on_sought(id.owner);
    answers.push_back(sender_.holds(id));
  }
  peers_.send(peer, wire::Answers{query.tag}, answers);
}

bool Transfer::on_swarm_message(PeerId peer, const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::Subscribe& request) {
        if (request.data_units == 0 || request.data_units > wire::kMostUnits) return false;
        leases_.on_sought(request.first.owner);
        Swarm* swarm = swarms_.find(request.swarm);
        const Bitmap* landed = swarm == nullptr ? nullptr : &swarm->landed();
        if (uploads_.on_subscribe(peer, request, landed) && swarm != nullptr) {
          swarm->on_subscribed_by(peer);
        }
        return true;
      },
      [&](const wire::Unsubscribe& request) { uploads_.on_unsubscribe(peer, request.swarm); },
      [&](const wire::More& more) { uploads_.on_more(peer, more.swarm); },
      [&](const wire::In<wire::Availability>& news) {
        if (Swarm* swarm = swarms_.find(news.swarm)) swarm->on_availability(peer, news);
      },
      [&](const wire::In<wire::Have>& have) {
        if (Swarm* swarm = swarms_.find(have.swarm)) swarm->on_have(peer, have);
      },
  };
  return wire::SwarmKinds::dispatch(message, cases);
}

bool Transfer::on_push_message(PeerId peer, const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::Offer& offer) {
        if (wire::is_placement(offer.keep)) restorer_.try_again(offer.ref.id);
        if (offer.keep == wire::Keep::kScattered) peers_.note_scatter(peer);
        if (!arrivals_.on_offer(peer, offer)) return false;
        if (offer.held == wire::Offer::kLacksCredit)
          receiver_.note_lack_of_credit(peer, offer.ref.size);
        return offer.held != wire::Offer::kWithBytes ||
               receiver_.expect(peer, offer.ref, arrivals_.start_latest(peer, offer.queue));
      },
      [&](const wire::Withdraw& withdraw) { arrivals_.on_withdraw(peer, withdraw); },
      [&](const wire::Noted&) { arrivals_.on_noted(peer); },
      [&](const wire::Stored& stored) {
        handovers_.vouches().on_stored(peer, stored);
        return pushes_.on_stored(peer, stored);
      },
      [&](const wire::Refused& refused) { return pushes_.on_refused(peer, refused); },
      [&](const wire::Full& full) { pushes_.on_full(peer, full); },
      [&](const wire::Waiting& waiting) { pushes_.on_waiting(peer, waiting); },
      [&](const wire::Failed& failed) { pushes_.on_failed(peer, failed); },
      [&](const wire::Monitor& monitor) { monitors_.on_monitor(peer, monitor); },
      [&](const wire::MonitorFailed& failed) { pushes_.on_monitor_failed(peer, failed); },
      [&](const wire::NeedsDisk& needs) { pushes_.on_needs_disk(peer, needs); },
      [&](const wire::AskPrimaries& request) { promotion_gate_.on_ask_primaries(peer, request); },
      [&](const wire::In<wire::Primaries>& list) { promotion_gate_.on_primaries(peer, list); },
  };
  return wire::PushKinds::dispatch(message, cases);
}

bool Transfer::on_owner_message(PeerId peer, const wire::Message& message) {
  using ToHolder = wire::Kinds<wire::Confirm, wire::Drop, wire::Found, wire::Listed, wire::Demote,
                               wire::Witnesses, wire::Advanced, wire::HolderLost,
                               wire::HoldersChecked, wire::Unsaved, wire::AskAgain>;
  const wire::Cases cases{
      [&](const wire::In<wire::Confirm>& confirm) {
        drop_freed(confirm.route.owner, confirm.items);
        leases_.on_confirm(confirm);
        return true;
      },
      [&](const wire::In<wire::Drop>& drop) {
        drop_freed(drop.route.owner, drop.items);
        if (drop.items.empty()) leases_.report_all(drop.route.owner);
        peers_.send(peer, wire::Dropped{{drop.route.owner}, drop.batch});
      },
      [&](const wire::In<wire::Found>& found) { fetcher_.on_found(found); },
      [&](const wire::In<wire::Listed>& listed) { fetcher_.on_listed(peer, listed); },
      [&](const wire::In<wire::Demote>& demote) { handovers_.on_demote(demote); },
      [&](const wire::In<wire::Witnesses>& witnesses) { handovers_.on_witnesses(witnesses); },
      [&](const wire::Advanced& advanced) { drain_.on_advanced(peer, advanced); },
      [&](const wire::HolderLost&) { promotion_gate_.on_loss(context_.now); },
      [&](const wire::HoldersChecked& checked) { promotion_gate_.on_checked(checked); },
      [&](const wire::In<wire::Unsaved>& unsaved) { return promotion_gate_.on_unsaved(unsaved); },
      [&](const wire::AskAgain&) {
        leases_.ask_again(peer);
        handovers_.ask_again(peer);
        questions_.ask_again(peer);
      },
  };
  return ToHolder::dispatch(message, cases);
}

void Transfer::on_reset(PeerId link, Cause cause) {
  peers_.on_reset(link);
  if (is_stripe(link))
    return is_stripe_out(link) ? sender_.on_stripe_reset(link) : receiver_.on_stripe_reset(link);
  if (is_probe_link(link)) {
    questions_.on_probe_link_reset(link);
    return detector_.on_reset(link, cause);
  }
  promotion_gate_.on_reset(link);
  arrivals_.on_reset(link);
  bookings_.on_reset(link);
  monitors_.on_reset(link);
  uploads_.on_reset(link);
  swarms_.on_reset(link);
  fetcher_.on_reset(link);
  receiver_.on_reset(link);
  pushes_.on_reset(link);
  sender_.on_reset(link);
  questions_.ask_again(link);
  leases_.ask_again(link);
  handovers_.ask_again(link);
  if (cause == Cause::kReset) leases_.report_now();
  detector_.on_reset(link, cause);  // Last, since it may fail calls, which then tell their peers.
}

void Transfer::on_view_changed(PeerId peer) {
  leases_.on_view_changed(peer);
  detector_.on_view_changed(peer);
  lateness_.on_view_changed(peer);
}

bool Transfer::is_in_use(PeerId link) const {
  return detector_.is_probing(link) || (!is_probe_link(link) && peers_.is_exchanging(link));
}

void Transfer::drop_freed(OwnerId owner, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) {
    fetcher_.on_freed({owner, number});
    if (Copy* copy = store_.find({owner, number}))
      store_.drop(*copy, ErrorCode::kObjectFreed, Proof::kFreed);
  }
}

void Transfer::audit(const wire::Audit& request) {
  const Pin copy = store_.pin(request.object);
  // A copy on disk needs no audit, since each read from the disk is checked.
  if (!copy || !copy->has(request.block) || !copy->is_in_memory()) return;
  const auto block = static_cast<std::uint32_t>(request.block);
  if (!copy->is_whole()) return fetcher_.audit(request.object, block);
  if (!copy->layout().audit(store_.bytes(*copy), copy->checksum, block)) return;
  copy->storage().is_spilled() ? store_.fall_back_on_disk(*copy) : leases_.drop_as_corrupt(*copy);
}

std::vector<PeerId> Transfer::tick() {
  std::vector<PeerId> links;
  peers_.send_staggered([&] {
    links = detector_.tick();
    swarms_.tick();
    fetcher_.tick();
    questions_.flush();
  });
  const auto add = [&](PeerId link) {
    if (std::ranges::count(links, link) == 0) links.push_back(link);
  };
  dialbacks_.tick();
  arrivals_.tick();
  monitors_.tick();
  drain_.tick();
  promotion_gate_.tick();
  spill_buffers_.tick();
  receiver_.tick();
  sender_.tick();
  std::ranges::for_each(pushes_.tick(), add);
  for (const PeerId peer : detector_.suspects()) {
    fetcher_.on_slow(peer);
    if (needs_reset(peer)) add(peer);
    const Ticks longest_wait = Detector::kPatience + Detector::kMostForDistance;
    if (detector_.overdue(peer) % longest_wait == 0) add(probe_link_to(peer));
  }
  for (const PeerId link : links) peers_.links().disconnect(link);
  return links;
}

// Only a reset gets back the credit and the pins that a silent peer holds, and empties what is
// queued for it. If others may be waiting for that credit, the reset comes early.
bool Transfer::needs_reset(PeerId suspect) const {
  const auto is_short = [this](Direction direction) {
    return !budget_.leaves_room_for_block(direction, 0);
  };
  const bool is_in_the_way = peers_.is_exchanging(suspect) &&
                             (is_short(Direction::kSending) || is_short(Direction::kReceiving));
  return detector_.fails_now(suspect) || (is_in_the_way && detector_.has_gone_quiet(suspect));
}

bool Transfer::needs_ticks() const {
  return !detector_.idle() || !arrivals_.idle() || !sender_.idle() || !drain_.idle() ||
         !dialbacks_.idle() || !promotion_gate_.idle();
}

void Transfer::flush_arrivals() {
  promotion_gate_.flush();
  fetcher_.flush();
  arrivals_.flush();
}

bool Transfer::flush() {
  roster_.membership().note_timer(receiver_.deadline());
  for (const PeerId peer : receiver_.find_stalled()) {
    swarms_.on_stalled(peer);
    fetcher_.on_slow(peer);
  }
  for (const Receiver::Lag& lag : receiver_.find_lagging()) fetcher_.on_lagging(lag);
  fetcher_.flush();
  swarms_.flush();
  handovers_.flush();
  const std::uint64_t moved_bytes = sender_.sent_bytes() + receiver_.received_bytes();
  for (const PeerId peer : lateness_.look(moved_bytes)) pushes_.on_late(peer);
  pushes_.flush();
  questions_.flush();
  receiver_.flush();
  spill_buffers_.flush();
  sender_.flush();
  leases_.flush();
  peers_.flush();
  return !arrivals_.is_flushed() || !fetcher_.is_flushed() || !swarms_.is_flushed() ||
         !questions_.is_flushed() || !spill_buffers_.is_flushed() || peers_.has_sent_to_self();
}

Time Transfer::deadline() const {
  return std::min({receiver_.deadline(), sender_.deadline(), leases_.deadline(),
                   fetcher_.deadline(), arrivals_.deadline(), pushes_.deadline(),
                   handovers_.deadline(), peers_.deadline(), promotion_gate_.deadline(),
                   lateness_.deadline()});
}

Transfer::Counts Transfer::counts() const {
  return {budget_.used(),     budget_.peak(),   sender_.sent_bytes(), receiver_.received_bytes(),
          fetcher_.fetches(), pushes_.queued(), uploads_.tables()};
}

}  // namespace plasmid
