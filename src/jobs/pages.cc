#include "jobs/pages.h"

#include <algorithm>

#include "jobs/jobs.h"

namespace plasmid::jobs {

// A key may have been seen before the list began, and its object must then be listed. Without the
// catalog's answer, the page shows the losers too.
bool Pages::must_wait_for_keys(Time since) const {
  return roll_.is_founder() && cluster_.catalog.away_since() == kNever &&
         std::ranges::any_of(cluster_.tools.workers, [&](const auto& entry) {
           return entry.second->open_puts().unlisted().is_naming_since(share_.id, since);
         });
}

void Pages::on_ask(PeerId from, const wire::AskRefs& ask) {
  const auto earlier = std::ranges::find_if(put_off_, [&](const PutOff& known) {
    return known.node == from && known.ask.tag == ask.tag;
  });
  if (earlier != put_off_.end()) {
    earlier->ask = ask;
  } else if (must_wait_for_keys(cluster_.context.now)) {
    put_off_.push_back({from, ask, cluster_.context.now});
  } else {
    answer(from, ask);
  }
}

void Pages::answer(PeerId from, const wire::AskRefs& ask) {
  if (ask.attempt == 0) return send(from, ask, false);
  auto list = std::ranges::find_if(
      lists_, [&](const List& known) { return known.node == from && known.ask.tag == ask.tag; });
  if (list == lists_.end()) list = lists_.insert(list, {from, ask, roll_.next_call()});
  if (list->ask.attempt != ask.attempt) list->call = roll_.next_call();
  *list = {from, ask, list->call};
  roll_.settle(list->call);
  list->is_waiting = !roll_.is_settled_by(list->call);
  send(from, ask, !list->is_waiting);
}

// A census that has ended may have found all, and then no verdict is needed.
void Pages::flush() {
  for (const PutOff& each : std::exchange(put_off_, {}))
    must_wait_for_keys(each.since) ? put_off_.push_back(each) : answer(each.node, each.ask);
  const bool has_counted = !std::exchange(was_complete_, roll_.is_complete()) && was_complete_;
  for (List& list : lists_) {
    if (!list.is_waiting) continue;
    list.is_waiting = !roll_.is_settled_by(list.call);
    if (has_counted) roll_.settle(list.call);
    if (has_counted || !list.is_waiting) send(list.node, list.ask, !list.is_waiting);
  }
}

void Pages::tick() {
  std::erase_if(lists_, [](List& list) { return ++list.silent_for > kAskAfter; });
}

// The Directory gives up on a holder sooner than the view does, and alone.
std::optional<Address> Pages::present_holder_of(const Record& record) const {
  for (const Location& at : record.locations) {
    const Address& holder = directory_.holders().address(at.holder());
    if (at.has_copy() && !at.is_unreadable() && !cluster_.shares.is_absent(holder)) return holder;
  }
  return std::nullopt;
}

// An object is listed from the end of its put until its free, even if it is lost.
void Pages::send(PeerId to, const wire::AskRefs& ask, bool is_settled) {
  std::vector<const Set<std::uint64_t>*> open;
  if (cluster_.tools.jobs->publisher().has_open_puts(share_.id)) {
    for (const auto& [id, worker] : cluster_.tools.workers) {
      if (const auto* numbers = worker->open_puts().of(share_.id)) open.push_back(numbers);
    }
  }
  NumberSet unlisted;
  for (const auto& [id, worker] : cluster_.tools.workers) {
    if (!roll_.is_founder()) break;
    worker->open_puts().unlisted().collect(share_.id, cluster_.catalog.away_since() == kNever,
                                           unlisted);
  }
  wire::RefPage page{.tag = ask.tag,
                     .from = {share_.id, ask.from},
                     .attempt = is_settled ? ask.attempt : 0,
                     .lives = cluster_.roster.present_lives(),
                     .is_founder = roll_.is_founder(),
                     .awaited = is_settled ? Address{} : roll_.first_awaited()};
  std::vector<Ref> refs;
  std::vector<Ref> lost;
  const auto add = [&](std::uint64_t number, const Record& record) {
    if (number < ask.from || share_.is_freed(number) || unlisted.contains(number)) return;
    if (std::ranges::any_of(open, [&](const auto* put) { return put->contains(number); })) return;
    const bool is_lost = !directory_.has_copy_at_hand(number);
    if (const auto holder = is_lost ? present_holder_of(record) : std::nullopt) {
      page.attempt = 0;
      page.awaited = *holder;
    }
    const Address& founder = share_.owner_node;
    Ref ref{{share_.id, number}, record.size, record.checksum, founder, founder, RefKind::kOfJob};
    directory_.name_holders(ref, record);
    (is_lost ? lost : refs).push_back(ref);
  };
  page.next = directory_.records().for_some(ask.from, wire::kMostRefsInPage, add).value_or(0);
  page.lost = lost.size();
  refs.insert(refs.end(), lost.begin(), lost.end());
  cluster_.peers.send(to, page, refs);
}

}  // namespace plasmid::jobs
