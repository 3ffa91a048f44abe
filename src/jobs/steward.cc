#include "jobs/steward.h"

#include <algorithm>

#include "jobs/jobs.h"

namespace plasmid::jobs {
namespace {

constexpr std::uint64_t kBytesForRecord = 2 * sizeof(Record);
constexpr std::uint64_t kMostOverdraft = 16 * kKiB;

// Peers drive much of this, so a message that is not understood must not end the node.
template <class Handle>
void deliver_all(Buffer& messages, Handle handle) {
  const Buffer taken = std::exchange(messages, {});
  Bytes unread = taken;
  while (const auto message = wire::take_message(unread)) std::ignore = handle(*message);
}

}  // namespace

Steward::Steward(Cluster& cluster, StewardAgenda& agenda, Share& share, bool is_founder,
                 wire::NumberRange window, std::shared_ptr<Survey> survey)
    : cluster_(cluster),
      agenda_(agenda),
      share_(share),
      is_founder_(is_founder),
      window_(window),
      directory_(
          {share.id, cluster.context.settings.self}, cluster.context.settings.timeout, said_,
          [this](std::uint64_t bytes, bool is_optional) {
            using Use = HeapBudget::Use;
            return take_heap(bytes, is_optional ? Use::kOptional : Use::kReading);
          },
          [this](std::uint64_t bytes) { return permit_.ask(bytes); }),
      roll_(cluster, share.route(), is_founder, window, std::move(survey)) {
  directory().rely_on_node_for_pauses();
  enlist(agenda_.restless, *this);
  if (is_founder) reported_.emplace();
  if (share.unreached != kSelf) roll_.excuse(share.unreached);
}

// The records of a few hundred objects are kept even with no heap: of datasets, since their last
// cached copies depend on them, and in a turn, so that the fullest heir still repairs its shares.
bool Steward::take_heap(std::uint64_t bytes, HeapBudget::Use use) {
  if (cluster_.tools.heap.take(bytes, use)) return true;
  if (!may_overdraw_ || overdraft_ + bytes > kMostOverdraft) return false;
  overdraft_ += bytes;
  return true;
}

// False if some are left out. A whole directory leaves the heap that this node's readers need.
bool Steward::keep_what_fits(std::vector<wire::Holding>& holdings) {
  const std::size_t outside = std::erase_if(holdings, [this](const wire::Holding& held) {
    if (held.number >= window_.end) beyond_ = std::min(beyond_, held.number);
    return !window_.contains(held.number);
  });
  const auto is_new = [this](const wire::Holding& held) { return !directory_.has(held.number); };
  const std::uint64_t bytes = std::ranges::count_if(holdings, is_new) * kBytesForRecord;
  const auto use = window_.is_all() ? HeapBudget::Use::kSaving : HeapBudget::Use::kReading;
  if (bytes == 0 || take_heap(bytes, use)) return outside == 0;
  std::erase_if(holdings, is_new);
  earlier_.is_whole = false;
  must_pass_again_ = !is_founder_;
  return false;
}

// News of the holder's restart is in the inbox, and must reach the directory first.
void Steward::on_holdings(PeerId from, const wire::In<wire::Holdings>& report) {
  cluster_.tools.workers.at(share_.id)->owner()->add_holder(from);
  deliver_all(inbox(), [this](const wire::Message& message) { return on_message(message); });
  std::vector<std::uint64_t> freed;
  std::vector<wire::Holding> live;
  live.reserve(report.items.size());
  for (const wire::Holding& holding : report.items) {
    share_.is_freed(holding.number) ? freed.push_back(holding.number) : live.push_back(holding);
  }
  if (roll_.accepts(from, report)) {
    const bool may_adopt = keep_what_fits(live) && (window_.is_all() || report.is_anew == 0);
    if (!is_founder_) note_found(live);
    const bool is_recorded =
        directory_.on_holdings(cluster_.peers.address(from), live, report.is_anew != 0,
                               copies_of(share_.id), cluster_.context.now);
    roll_.on_report(from, report, may_adopt && is_recorded);
    commits_.on_holdings(from, live);
    const auto was_last = [this](const wire::Holding& held) {
      return !wire::is_sound(held.change) && !directory_.has_copy_at_hand(held.number);
    };
    if (report.is_anew != 0 || std::ranges::any_of(live, was_last)) roll_.unsettle();
  }
  cluster_.peers.send(from, wire::HoldingsNoted{share_.id, report.tag, 1}, freed);
}

// Gives its index, and that incarnation again unless another is known. It is a witness if the view
// has that one.
std::pair<HolderIndex, std::uint64_t> Steward::meet(PeerId holder, std::uint64_t incarnation) {
  cluster_.tools.workers.at(share_.id)->owner()->add_holder(holder);
  const HolderIndex index =
      directory_.prepare_for(cluster_.peers.address(holder), cluster_.context.now);
  if (incarnation == 0) return {index, 0};
  const std::uint64_t life = cluster_.life_of(holder).incarnation;
  const bool is_in_view = membership::could_own(life, OwnerId{incarnation});
  std::optional<std::uint64_t>& known = cluster_.peers.incarnation(holder);
  if (!known && (is_in_view || holder == kSelf)) known = incarnation;
  if (known != incarnation) return {index, 0};
  commits_.on_witness(index, is_in_view ? life : 0);
  return {index, incarnation};
}

// News of a restart is in the inbox, and must reach the directory first.
void Steward::on_forwarded(PeerId home, const wire::In<wire::Forwarded>& forwarded) {
  if (!is_founder_) return;
  deliver_all(inbox(), [this](const wire::Message& message) { return on_message(message); });
  const HolderIndex at_home = meet(home, forwarded.incarnation).first;
  std::map<PeerId, std::vector<std::uint64_t>> freed;
  std::pair<HolderIndex, std::uint64_t> met;
  const wire::ForwardedCopy* last = nullptr;
  for (const wire::ForwardedCopy& copy : forwarded.items) {
    if (last == nullptr || last->holder != copy.holder || last->incarnation != copy.incarnation)
      met = meet(cluster_.peers.id_of(copy.holder), copy.incarnation);
    last = &copy;
    if (!directory_.on_forwarded(at_home, met.first, {copy.number, met.second, {}}) &&
        share_.is_freed(copy.number)) {
      freed[cluster_.peers.id_of(copy.holder)].push_back(copy.number);
    }
  }
  for (const auto& [holder, numbers] : freed)
    cluster_.peers.send(holder, wire::TellFrees{share_.route()}, NumberSet::of(numbers).runs());
}

// The founder may have died before it published them.
void Steward::note_found(std::span<const wire::Holding> holdings) {
  std::vector<std::uint64_t> numbers;
  for (const wire::Holding& held : holdings) {
    const bool is_held =
        held.change != wire::Change::kGone && held.change != wire::Change::kDamaged;
    if (is_held && held.number < wire::kFirstDoubt && !directory_.has(held.number))
      numbers.push_back(held.number);
  }
  found_.add(NumberSet::of(numbers));
}

Uncounted::Seen Steward::seen() const {
  const wire::Lacking lacking = directory_.lacking();
  const std::uint64_t unsaved = lacking.lost - unrecorded_lost_ + lacking.short_of_copies;
  return {earlier_.saved + objects() - unsaved, earlier_.lost + lacking.lost,
          earlier_.objects + objects() + unrecorded_lost_, earlier_.bytes + directory_.bytes(),
          earlier_.is_whole && roll_.have_all_answered()};
}

void Steward::report() {
  const wire::Lacking lacking = directory_.lacking();
  const wire::ShareCounts counts{directory_.objects(), directory_.bytes(),
                                 lacking.lost - unrecorded_lost_, lacking.short_of_copies};
  if (!knows_all() || is_partial() || (reported_ == counts && found_.empty())) return;
  if (!reported_) cluster_.uncounted.forget(share_.id);
  reported_ = counts;
  cluster_.tools.jobs->publisher().report(share_, counts, std::exchange(found_, {}));
}

void Steward::on_lost(std::uint64_t count) {
  if (is_partial() && !share_.has_ended) return cluster_.uncounted.set_lost(share_.id, count);
  if (is_founder_ || !reported_) return;
  unrecorded_lost_ = count - std::min(count, reported_->lost);
  directory().set_unrecorded_lost(unrecorded_lost_, cluster_.context.now);
}

void Steward::on_freed(std::span<const NumberSet::Run> runs, bool is_notice) {
  wake();
  if (unrecorded_lost_ > 0) recount();
  const Time due = cluster_.context.now + cluster_.context.length_of(kAskAfter);
  for (const NumberSet::Run& run : runs)
    is_notice ? void(noticed_.emplace_back(due, run)) : unapplied_.push_back(run);
}

void Steward::free_some() {
  std::vector<std::uint64_t> freed;
  for (std::size_t seen = 0; seen < wire::kMostItems && !unapplied_.empty(); ++seen) {
    NumberSet::Run& run = unapplied_.front();
    const auto next = directory_.records().for_some(run.first * NumberSet::kWordBits, 1,
                                                    [&](std::uint64_t number, const Record&) {
                                                      ++seen;
                                                      if (share_.is_freed(number))
                                                        freed.push_back(number);
                                                    });
    run.first = next ? *next / NumberSet::kWordBits : run.end;
    if (run.first >= run.end) unapplied_.pop_front();
  }
  directory_.abandon(freed, cluster_.context.now);
  if (must_announce_)
    cluster_.tools.jobs->frees().to_announce().add(share_.id, NumberSet::of(freed).runs());
  must_announce_ = must_announce_ && !unapplied_.empty();
}

// Only a restart puts an heir at the founder's address, and its roll call tells the holder so.
void Steward::on_ask_commit(PeerId from, const wire::In<wire::AskCommit>& ask) {
  is_founder_ ? commits().on_ask(from, ask) : roll().recount(from);
}

void Steward::on_ask_refs(PeerId from, const wire::AskRefs& ask) {
  if (!window_.is_all() && cluster_.store.has_ample_heap()) must_pass_again() = true;
  wake().pages_.on_ask(from, ask);
}

bool Steward::may_be_with_a_newcomer(std::uint64_t number) const {
  if (!roll_.has_any_just_left()) return false;
  const Record* record = directory_.records().find(number);
  return record == nullptr || record->locations.empty() ||
         std::ranges::any_of(record->locations, [this](const Location& at) {
           return roll_.has_just_left(directory_.holders().address(at.holder()));
         });
}

// An answer is final only if the object is freed, or a roll call has missed it. An heir must have
// asked the catalog too, if that is there.
void Steward::on_lookup(const wire::In<wire::Lookup>& lookup) {
  std::vector<wire::Listing> listings = directory_.look_up(lookup, cluster_.context.now);
  std::vector<std::uint64_t> missing;
  bool has_verdict = false;
  // A share that the catalog does not know is over, unless the census finds copies of it.
  const bool knows_of_all = is_founder_ || (share_.is_unknown && !roll_.is_counting());
  const bool lacks_frees = !share_.has_frees && !is_founder_ && !cluster_.catalog.is_given_up();
  for (std::size_t i = 0; i < listings.size(); ++i) {
    const std::uint64_t number = lookup.items[i].number;
    wire::Listing& listing = listings[i];
    if (share_.is_freed(number) || (knows_of_all && !directory_.has(number))) {
      listing = {wire::Fate::kFreed, 1};
    } else if (directory_.has_copy_at_hand(number)) {
      listing.is_complete = 0;
    } else {
      if (listing.fate == wire::Fate::kFreed) listing.fate = wire::Fate::kLive;
      if (!roll_.has_missed(number) || may_be_with_a_newcomer(number) || lacks_frees)
        listing.is_complete = 0;
      has_verdict = has_verdict || listing.is_complete != 0;
      missing.push_back(number);
    }
  }
  for (const PeerId node :
       missing.empty() ? std::vector<PeerId>() : roll_.unheard(missing, has_verdict)) {
    wire::append(said_, wire::Found{lookup.route, cluster_.peers.address(node), 1}, missing);
  }
  wire::append(said_, wire::Listed{lookup.route, lookup.tag}, listings);
}

bool Steward::on_leaving(wire::In<wire::Leaving> leaving) {
  if (is_held()) return true;
  if (leaving.is_in_service == 0) {
    directory_.name_witnesses(leaving);
    return true;
  }
  std::vector<std::uint64_t> known;
  std::ranges::copy_if(leaving.items, std::back_inserter(known), [this](std::uint64_t number) {
    return directory_.has(number) || share_.is_freed(number);
  });
  leaving.items = known;
  Buffer shortened;
  wire::append(shortened, leaving);
  Bytes bytes = shortened;
  return directory_.on_message(*wire::take_message(bytes), cluster_.context.now);
}

// A question that cannot be answered yet is dropped, since it will be put again.
bool Steward::on_message(const wire::Message& message) {
  // The answer to a worker's kind of report would drop the copies that an heir has yet to hear of.
  if (message.kind == wire::Report::kKind) return false;
  if (const auto roster = message.as<wire::Roster>()) {
    // The node's own Ring, which outlasts every steward.
    const std::shared_ptr<const Ring> ring(std::shared_ptr<void>(), &cluster_.roster.ring());
    directory_.on_roster(*roster, ring, cluster_.context.now);
    return true;
  }
  if (const auto lookup = message.as<wire::Lookup>()) {
    on_lookup(*lookup);
    return true;
  }
  if (const auto leaving = message.as<wire::Leaving>()) return on_leaving(*leaving);
  if (const auto request = message.as<wire::Replicate>()) {
    // An heir would demote the extra copies, and the two would undo each other's work for ever.
    if (request->copies > std::max<std::uint32_t>(copies_of(share_.id), 1)) return true;
    Buffer rest = commits_.on_request(*request);
    deliver_all(rest, [this](const wire::Message& part) {
      return directory_.on_message(part, cluster_.context.now);
    });
    return true;
  }
  // An answer that names no share leaves it to the caller to tell the holders.
  if (const auto free = message.as<wire::Free>(); free && !roll_.is_complete()) {
    directory_.abandon(free->items, cluster_.context.now);
    const PeerId caller = cluster_.peers.id_of(free->route.node);
    open_frees_.erase({caller, free->tag});
    cluster_.peers.send(caller, wire::Freed{{}, free->tag}, {});
    return true;
  }
  if (const auto check = message.as<wire::CheckHolders>()) {
    if (!roll_.has_counted(cluster_.peers.id_of(check->route.node))) return true;
  }
  if (const auto locate = message.as<wire::Locate>(); locate && !is_founder_) {
    const auto is_freed = [this](std::uint64_t number, bool is_known = true) {
      return share_.is_freed(number) || (!is_known && share_.is_unknown);
    };
    // A member that has not been counted may have the copies, and the caller then asks them all.
    const bool knows =
        roll_.is_complete() || std::ranges::all_of(locate->items, [&](std::uint64_t number) {
          return is_freed(number) || directory_.has_copy_at_hand(number);
        });
    const bool has_frees = share_.has_frees || cluster_.catalog.is_given_up();
    if ((knows && has_frees && !is_held() && window_.is_all()) ||
        std::ranges::all_of(locate->items, is_freed)) {
      directory_.answer(*locate, is_freed);
    }
    return true;
  }
  return directory_.on_message(message, cluster_.context.now);
}

void Steward::give_back_frees() {
  for (const auto& [caller, tag] : std::exchange(open_frees_, {}))
    cluster_.peers.send(caller, wire::Freed{{}, tag}, {});
}

bool Steward::pass_on(const wire::Message& message) {
  if (message.kind == wire::Lacking::kKind && is_partial()) return true;
  Worker& worker = *cluster_.tools.workers.at(share_.id);
  if (const auto freed = message.as<wire::Freed>())
    open_frees_.erase({cluster_.peers.id_of(freed->route.node), freed->tag});
  if (const auto drop = message.as<wire::Drop>(); drop && drop->items.empty()) {
    const PeerId holder = cluster_.peers.id_of(drop->route.node);
    if (!cluster_.is_absent(holder) && roll_.has_counted(holder)) roll_.recount(holder);
  }
  if (const auto answer = message.as<wire::Replicated>(); answer && commits_.holds_back(*answer))
    return true;
  if (const auto demote = message.as<wire::Demote>()) {
    hinted_.insert(demote->route.node);
    hint_again_at_ =
        std::min(hint_again_at_, cluster_.context.now + (2 * cluster_.context.settings.timeout));
    // The steward for which this node acts would only replace those copies again.
    if (share_.unreached != kSelf && demote->route.node != cluster_.context.settings.self)
      return true;
  }
  auto place = message.as<wire::Place>();
  if (!place) return worker.on_message(message);
  std::vector<Ref> refs(place->items.begin(), place->items.end());
  for (Ref& ref : refs) {
    ref.owner_node = share_.owner_node;
    ref.kind = RefKind::kOfJob;
  }
  place->items = refs;
  Buffer amended;
  wire::append(amended, *place);
  Bytes bytes = amended;
  return worker.on_message(*wire::take_message(bytes));
}

// A handover can come to nothing, as when another steward has its holder vouch. To the directory
// that is the same as a Demote that was lost with its link.
void Steward::hint_again() {
  hint_again_at_ = kNever;
  for (const Address& holder : std::exchange(hinted_, {})) {
    wire::append(heard_, wire::LinkLost{{share_.id, holder}});
  }
}

void Steward::flush() {
  if (view_version_ != cluster_.shares.version()) wake();
  if (hint_again_at_ <= cluster_.context.now) hint_again();
  deliver_all(heard_, [this](const wire::Message& message) { return on_message(message); });
  const Time now = cluster_.context.now;
  for (; !noticed_.empty() && noticed_.front().first <= now; noticed_.pop_front()) {
    unapplied_.push_back(noticed_.front().second);
    must_announce_ = true;
  }
  if (!unapplied_.empty()) free_some();
  if (!is_held() && directory_.deadline() <= now) directory_.on_time(now);
  if (!directory_.is_repairing()) permit_.give_back();
  deliver_all(said_, [this](const wire::Message& message) { return pass_on(message); });
  pages_.flush();
  report();
  const Time due = deadline();
  agenda_.schedule(*this, due, needs_ticks());
  const bool rests = is_founder_ && due == kNever && !needs_ticks();
  rests ? ListHook<Steward>::unlink() : enlist(agenda_.restless, *this);
  if (!is_flushed()) wake();
  if (OwnerPort* port = due == kNever ? cluster_.tools.workers.at(share_.id)->owner() : nullptr)
    port->forget_spent_probes();
}

Time Steward::deadline() const {
  if (!unapplied_.empty()) return cluster_.context.now;
  const Time own = is_held() ? kNever : std::min(directory_.deadline(), hint_again_at_);
  return std::max(std::min(own, noticed_.empty() ? kNever : noticed_.front().first),
                  cluster_.context.now);
}

Steward& Steward::wake() {
  agenda_.wake(*this);
  if (std::exchange(view_version_, cluster_.shares.version()) == cluster_.shares.version())
    return *this;
  OwnerPort* port = cluster_.tools.workers.at(share_.id)->owner();
  if (port == nullptr) return *this;  // It is resigning.
  port->on_new_roster();
  roll_.on_new_view();
  must_pass_again_ = must_pass_again_ || !window_.is_all();
  return *this;
}

// As long as the heap allows. The shortest fits in the overdraft.
wire::NumberRange Steward::window_from(std::uint64_t first) {
  std::uint64_t length = 16'384;
  while (2 * length * kBytesForRecord > kMostOverdraft &&
         !cluster_.tools.heap.take(length * kBytesForRecord, HeapBudget::Use::kReading)) {
    length /= 2;
  }
  return {first, first + std::min(length, UINT64_MAX - first)};
}

std::optional<wire::NumberRange> Steward::tick() {
  roll_.tick();
  commits_.tick();
  pages_.tick();
  if (window_.is_all()) return must_pass_again_ ? std::optional(window_from(0)) : std::nullopt;
  if (!is_passing_) {
    if (!must_pass_again_ || ++stuck_for_ < kAskAfter) return std::nullopt;
    return cluster_.store.has_ample_heap() ? wire::NumberRange() : window_from(0);
  }
  if (is_held()) return std::nullopt;
  std::size_t unsaved = 0;
  directory_.records().for_some(0, SIZE_MAX, [&](std::uint64_t /*number*/, const Record& record) {
    unsaved += record.is_saved() ? 0 : 1;
  });
  const bool is_moving = std::exchange(unsaved_, unsaved) != unsaved ||
                         !cluster_.tools.workers.at(share_.id)->requests().empty();
  stuck_for_ = is_moving ? 0 : stuck_for_ + 1;
  if (unsaved > 0 && stuck_for_ < kTicksPerTimeout) return std::nullopt;
  must_pass_again_ = must_pass_again_ || unsaved > 0;
  is_passing_ = false;
  if (beyond_ != UINT64_MAX) return window_from(beyond_);
  if (!share_.has_ended) report_pass();
  return std::nullopt;
}

void Steward::report_pass() {
  const Uncounted::Seen all = seen();
  cluster_.uncounted.set_seen(share_.id, all);
  if (!all.is_whole) return;
  reported_ = {all.objects, all.bytes, all.lost, all.objects - all.saved - all.lost};
  cluster_.tools.jobs->publisher().report(share_, *reported_, {});
}

bool Steward::is_spent_after_round() {
  roll().recount_if_heap_is_back();
  must_pass_again_ = must_pass_again_ || !window_.is_all();  // For damage, or heap that is back.
  const bool is_empty =
      !is_founder_ && roll_.is_complete() && directory_.objects() == 0 && unrecorded_lost_ == 0;
  empty_rounds_ = is_empty ? empty_rounds_ + 1 : 0;
  return empty_rounds_ > kRoundsInOrphanTime;
}

bool answer_for_unknown_share(Cluster& cluster, PeerId from, const wire::RollCall& call) {
  if (cluster.shares.is_share(call.share.owner) || cluster.tools.heap.is_ample()) return false;
  const std::uint64_t life = cluster.context.settings.incarnation;
  cluster.peers.send(from, wire::Holdings{call.share, 0, life, call.term, call.call}, {});
  return true;
}

bool is_contested(Cluster& cluster, PeerId from, const wire::Message& message) {
  const Context& context = cluster.context;
  if (const auto offer = message.as<wire::Offer>()) {
    if (!wire::is_placement(offer->keep) || offer->is_handover != 0) return false;
    Share* share = cluster.shares.find(offer->ref.id.owner);
    const Copy* copy = share == nullptr ? nullptr : cluster.store.find(offer->ref.id);
    if (copy == nullptr || copy->primary) return false;
    share->promoted_by = from;
    share->promoted_at = context.now;
  }
  const auto demote = message.as<wire::Demote>();
  const Share* share = demote ? cluster.shares.find(demote->route.owner) : nullptr;
  return share != nullptr && demote->copies > 0 && !context.draining &&
         share->promoted_by != from && share->promoted_at > context.now - context.settings.timeout;
}

}  // namespace plasmid::jobs
