#include "transfer/transfer.h"

#include <algorithm>

namespace plasmid {

Transfer::Transfer(const Settings& settings, MutableBytes memory, Links& links, Disk* disk)
    : context(settings),
      store(memory.first(memory.size() - settings.spill_buffer_bytes), settings.quota_bytes),
      spill_file(disk, settings.spill_bytes, std::max(settings.full_timeout, settings.timeout),
                 context.now),
      spiller(store, spill_file, context.now),
      restorer(store, spill_file),
      admission(store, spiller, settings.full_timeout, context.now),
      peers(context, links),
      pongs(context, peers),
      budget(settings.inflight_bytes),
      rests(context),
      leases(context, peers, store),
      spill_buffers(memory, settings.spill_buffer_bytes, store, spill_file, leases),
      receiver(context, peers, budget, rests),
      referrals(context, peers),
      sender(context, peers, budget, store, leases, spill_buffers, referrals, rests),
      lobby(context, peers),
      seats(context, peers, store, sender),
      fetcher({context, peers, receiver, seats}, store, leases),
      pushes(context, peers, store),
      arrivals(context, peers, store, admission, fetcher, leases) {}

bool Transfer::on_message(PeerId peer, const wire::Message& message) {
  using Answers = wire::Kinds<wire::Ack, wire::Confirm, wire::Renewed, wire::Located>;
  if (Answers::include(message)) peers.on_heard(peer);
  return wire::TransferKinds::include(message) ? on_peer_message(peer, message)
                                               : on_owner_message(peer, message);
}

bool Transfer::on_peer_message(PeerId peer, const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::Ping&) { pongs.on_ping(peer); },
      [&](const wire::Pong&) {
        peers.on_pong(peer);
        arrivals.on_pong(peer);
        lobby.on_pong(peer);
      },
      [&](const wire::Grant& grant) {
        seats.on_grant(peer, grant);
        return sender.on_grant(peer, grant);
      },
      [&](const wire::Ack& ack) { return sender.on_ack(peer, ack); },
      [&](const wire::Watch& watch) { on_watch(peer, watch.object); },
      [&](const wire::Unwatch& unwatch) {
        lobby.leave({peer, unwatch.object});
        seats.on_unwatch(peer, unwatch.object);
      },
      [&](const wire::More& more) { seats.on_more(peer, more.object); },
      [&](const wire::In<wire::Holding>& holding) {
        if (Fetch* fetch = fetcher.find_fetch_or_scout(holding.object))
          fetch->on_holding(peer, holding);
      },
      [&](const wire::In<wire::Have>& have) {
        if (Download* download = fetcher.find(have.object)) download->on_have(peer, have);
      },
      [&](const wire::Referral& referral) {
        if (Download* download = fetcher.find(referral.object))
          download->on_referred(peer, referral.relay);
      },
      [&](const wire::Audit& request) { audit(request); },
      [&](const wire::Offer& offer) {
        if (wire::is_placement(offer.keep)) restorer.try_again(offer.ref.id);
        return arrivals.on_offer(peer, offer);
      },
      [&](const wire::Withdraw& withdraw) { arrivals.on_withdraw(peer, withdraw); },
      [&](const wire::Stored& stored) { return pushes.on_stored(peer, stored); },
      [&](const wire::Refused& refused) { return pushes.on_refused(peer, refused); },
      [&](const wire::Full& full) { pushes.on_full(peer, full); },
  };
  return wire::TransferKinds::dispatch(message, cases);
}

bool Transfer::on_owner_message(PeerId peer, const wire::Message& message) {
  using ToHolder = wire::Kinds<wire::Confirm, wire::Renewed, wire::Drop, wire::Located,
                               wire::OwnerGone, wire::Probe, wire::Demote>;
  const wire::Cases cases{
      [&](const wire::In<wire::Confirm>& confirm) {
        drop_freed(confirm.route.owner, confirm.items);
        leases.on_confirm(confirm);
      },
      [&](const wire::Renewed& renewed) { leases.on_confirm({{renewed.owner}, renewed.round, 1}); },
      [&](const wire::In<wire::Drop>& drop) {
        drop_freed(drop.route.owner, drop.items);
        peers.send(peer, wire::Dropped{{drop.route.owner}, drop.batch});
      },
      [&](const wire::In<wire::Located>& located) {
        Fetch* fetch = fetcher.find_fetch_or_scout({located.route.owner, located.number});
        if (fetch != nullptr) fetch->on_located(located);
      },
      [&](const wire::OwnerGone& gone) { leases.on_owner_gone(peer, gone.owner); },
      [&](const wire::Probe& probe) {
        peers.send(peer, wire::Alive{{probe.route.owner}, context.settings.incarnation});
      },
      [&](const wire::In<wire::Demote>& demote) {
        for (const std::uint64_t number : demote.items) {
          if (const Pin copy = store.pin({demote.route.owner, number})) store.make_cache(copy);
        }
      },
  };
  return ToHolder::dispatch(message, cases);
}

void Transfer::on_reset(PeerId peer, Cause cause) {
  leases.on_reset(peer, cause);  // First, while it can be told which pings were answered.
  peers.on_reset(peer, cause);
  pongs.on_reset(peer);
  arrivals.on_reset(peer);
  lobby.on_reset(peer);
  seats.on_reset(peer);
  fetcher.on_reset(peer);
  receiver.on_reset(peer);
  sender.on_reset(peer);
  pushes.on_reset(peer);
}

void Transfer::on_watch(PeerId peer, const ObjectId& id) {
  const Copy* copy = store.find(id);
  if (copy == nullptr || copy->layout().is_small()) return answer_watch(peer, id);
  lobby.enter({peer, id});
  admit_watchers();
}

void Transfer::admit_watchers() {
  lobby.admit([this](const Lobby::Watcher& next) { answer_watch(next.peer, next.object); });
}

void Transfer::answer_watch(PeerId peer, const ObjectId& id) {
  if (leases.is_reporting_damage(id)) {
    return peers.send(peer, wire::Holding{id, wire::Holds::kDamaged, 0});
  }
  if (!seats.on_watch(peer, id)) return;
  if (Download* download = fetcher.find(id)) download->on_watched_by(peer);
}

void Transfer::drop_freed(OwnerId owner, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) {
    if (Download* download = fetcher.find({owner, number})) {
      download->on_freed();
    } else if (Copy* copy = store.find({owner, number})) {
      store.drop(*copy, ErrorCode::kObjectFreed);
    }
  }
}

void Transfer::audit(const wire::Audit& request) {
  const Pin copy = store.pin(request.object);
  // One that is on disk is checked each time that it is read.
  if (!copy || !copy->has(request.block) || !copy->is_in_memory()) return;
  const auto block = static_cast<std::uint32_t>(request.block);
  if (Download* download = fetcher.find(request.object)) return download->audit(block);
  if (!copy->layout().audit(store.bytes(*copy), copy->checksum, block)) return;
  copy->storage().is_spilled() ? store.fall_back_on_disk(*copy) : leases.condemn(*copy);
}

std::vector<PeerId> Transfer::tick() {
  context.tick();
  const std::vector<PeerId> doubted = peers.tick();
  leases.tick();
  peers.ask_the_quiet();
  fetcher.tick();
  arrivals.tick();
  restorer.tick();
  spill_buffers.tick();
  referrals.tick();
  lobby.tick();
  admission.expire();
  std::vector<PeerId> silent = pushes.tick();
  for (const PeerId peer : doubted) {
    fetcher.on_doubted(peer);
    if (needs_reset(peer) && std::ranges::find(silent, peer) == silent.end())
      silent.push_back(peer);
  }
  for (const PeerId peer : silent) peers.links().disconnect(peer);
  return silent;
}

// Only a reset gets back the credit and the pins that a silent peer holds. If others may be waiting
// for that credit, it comes early, but not on a link known to be slow, where a handshake might
// never end.
bool Transfer::needs_reset(PeerId peer) const {
  const auto is_short = [this](Direction direction) {
    return budget.used(direction) + Budget::kSmallest / 2 > budget.half();
  };
  if (peers.is_suspect(peer) && peers.holds_credit(peer) && peers.lag(peer) == 0) {
    if (is_short(Direction::kSending) || is_short(Direction::kReceiving)) return true;
  }
  return peers.is_given_up(peer) && peers.silence(peer) % kSilentAfter == 0;
}

bool Transfer::needs_ticks() const {
  return !peers.idle() || !leases.idle() || !admission.idle() || !arrivals.idle() ||
         !spill_file.idle() || !referrals.idle() || !lobby.idle();
}

bool Transfer::flush() {
  admit_watchers();
  arrivals.flush();
  fetcher.flush();
  spiller.flush();
  const bool admitted = admission.admit_waiting();
  const std::uint64_t releases = store.releases();
  if (const auto shortfall = admission.take_shortfall()) arrivals.give_way(shortfall->lacking);
  restorer.flush();
  pushes.flush();
  rests.note_totals(sender.sent_bytes(), receiver.received_bytes());
  rests.review(greatest_pace(), pushes.queued() > 0);
  budget.set_extra_window(rests.extra_window());
  receiver.flush();
  spill_buffers.flush();
  sender.flush();
  leases.flush();
  pongs.flush();
  return admitted || store.releases() != releases || !arrivals.is_flushed() ||
         !fetcher.is_flushed() || !spill_buffers.is_flushed() || store.has_unspilled() ||
         peers.has_sent_to_self();
}

Window::Pace Transfer::greatest_pace() const {
  Window::Pace greatest;
  for (const Window* window :
       {&sender.window(), &receiver.window(Lane::kSmallReads), &receiver.window(Lane::kLargeReads),
        &receiver.window(Lane::kPushes)}) {
    const Window::Pace pace = window->pace();
    greatest.longest_wait = std::max(greatest.longest_wait, pace.longest_wait);
    greatest.bytes_per_second = std::max(greatest.bytes_per_second, pace.bytes_per_second);
  }
  return greatest;
}

Time Transfer::deadline() const {
  return std::min({receiver.deadline(), sender.deadline(), leases.deadline(), admission.deadline(),
                   arrivals.deadline(), pongs.deadline()});
}

}  // namespace plasmid
