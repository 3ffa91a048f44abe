#include "unit/datasets/cluster.h"

#include "jobs/jobs.h"
#include "wire/repair_messages.h"

namespace plasmid::datasets {
namespace {

int number_of(const Address& address) { return address.port - node(0).port; }

}  // namespace

void FakeFiles::create(Extent room, const wire::Shape& shape, Done<std::string> done) {
  sizes_[room.offset] = shape.image_size();
  jobs_.emplace_back([=, this] {
    std::ranges::fill(room.of(memory_), std::byte{});
    done(std::to_string(room.offset));
  });
}

void FakeFiles::install(Extent room, bool with_checksums, Done<Contents> done) {
  jobs_.emplace_back([=, this] {
    if (!can_install) return done(fail(ErrorCode::kStoreFull, "/dev/shm is full"));
    const std::uint64_t size = sizes_.at(room.offset);
    done(Contents{.checksum = with_checksums ? add_checksums(room.of(memory_), size) : 0});
  });
}

void FakeFiles::check(Extent room, std::uint64_t checksum, Done<void> done) {
  jobs_.emplace_back([=, this] {
    const Layout layout(sizes_.at(room.offset));
    const auto damage = layout.find_damage(room.of(memory_), checksum, 0, layout.data_blocks());
    done(damage ? fail(ErrorCode::kObjectCorrupt, "damaged") : Result<>());
  });
}

void FakeFiles::mend(Extent /*room*/, Done<std::string> done) {
  jobs_.emplace_back([=] { done(std::string()); });
}

void FakeFiles::remove(Extent room, Done<void> done) {
  jobs_.emplace_back([=, this] {
    sizes_.erase(room.offset);
    done({});
  });
}

bool FakeFiles::finish_jobs() {
  if (is_stalled || (stalls_when && stalls_when())) return false;
  const auto jobs = std::exchange(jobs_, {});
  for (const auto& job : jobs) job();
  return !jobs.empty();
}

void FakeFiles::damage() {
  for (const auto& [offset, size] : sizes_) memory_[offset] = std::byte{1};
}

TestNode::TestNode(Cluster& cluster, const Settings& settings, std::uint64_t store_bytes,
                   HeapCounter* gauge)
    : cluster_(cluster),
      memory_(round_up(store_bytes, kHugePage) + (2 * store_bytes)),
      core_(settings, MutableBytes(memory_).first(store_bytes), *this, *this, nullptr, gauge) {
  core_.store().allow_paging({memory_, round_up(store_bytes, kHugePage)});
  core_.set_time(cluster.now());
}

// A put has its name at once, unless this node must wait for the catalog.
wire::Tag TestNode::load(const Key& key, std::uint64_t size) {
  const wire::Tag tag = next_tag_++;
  if (key.is_path()) {
    say(wire::OpenDataset{tag, key}, Items<wire::OpenDataset>{size});
    return tag;
  }
  unnamed_[tag] = {key, size};
  say(wire::AskShare{tag, wire::kDatasetJob, key.copies, 1});
  take_numbers();
  for (int round = 0; round < 8 && unnamed_.contains(tag); ++round) {
    core_.flush();
    take_numbers();
    talk_to_catalog();
    cluster_.catalog_.run(cluster_.now());
  }
  return tag;
}

void TestNode::take_numbers() {
  for (const wire::ShareNumbers& numbers : take<wire::ShareNumbers>(replies_)) {
    const auto put = unnamed_.extract(numbers.tag);
    if (!put) {
      outcomes_[numbers.tag] = {};
      continue;
    }
    const auto& [key, size] = put.mapped();
    const Address& self = core_.context().settings.self;
    cluster_.names_[key] = wire::name_of({numbers.share, numbers.first}, self);
    puts_[numbers.tag] = {{numbers.share, self, RefKind::kOfJob}, numbers.first};
    say(wire::OpenDataset{numbers.tag, cluster_.name_for(key)}, Items<wire::OpenDataset>{size});
  }
}

wire::Tag TestNode::list() {
  say(wire::ListRefs{next_tag_, wire::kDatasetJob});
  return next_tag_++;
}

wire::Tag TestNode::open(const Key& key) {
  say(wire::OpenDataset{next_tag_, cluster_.name_for(key)});
  return next_tag_++;
}

wire::Tag TestNode::free(const Key& key) {
  say(wire::FreeDataset{next_tag_, cluster_.name_for(key)});
  return next_tag_++;
}

void TestNode::withdraw(wire::Tag put) {
  say(wire::Free{puts_.at(put).share, next_tag_++}, Items<wire::Free>{puts_.at(put).number});
}

// A put goes on as the client's does.
void TestNode::on_outcome(wire::Tag tag, ErrorCode code) {
  const auto put = puts_.find(tag);
  if (put != puts_.end() && code != ErrorCode{}) withdraw(tag);
  if (put != puts_.end() && code == ErrorCode{}) {
    const auto& [share, number] = put->second;
    if (asks_for_copies && copies_of(share.owner) > 1 && sealed_.insert(tag).second) {
      return say(wire::Replicate{share, tag, copies_of(share.owner)},
                 Items<wire::Replicate>{number});
    }
  }
  outcomes_[tag] = code;
}

std::optional<ErrorCode> TestNode::outcome(wire::Tag tag) const {
  return outcomes_.contains(tag) ? std::optional(outcomes_.at(tag)) : std::nullopt;
}

bool TestNode::poll_drain(bool may_finish) {
  const auto is_none_left = [this](wire::Drain::Step step) {
    say(wire::Drain{next_tag_++, step});
    read_replies();
    drain_gains_ = undrained_.value().gains;
    return undrained_.value().objects == 0;
  };
  return core_.context().draining && is_none_left(wire::Drain::kPoll) && may_finish &&
         is_none_left(wire::Drain::kFinish);
}

const Copy* TestNode::copy_of(const Key& key) {
  const Copy* copy = core_.store().find(wire::named_by(cluster_.name_for(key)).id());
  return copy != nullptr && copy->is_visible() ? copy : nullptr;
}

bool TestNode::has_primary(const Key& key) { return has_copy(key) && copy_of(key)->primary; }

PeerId TestNode::link_to(int number, bool is_for_probes) {
  const PeerId peer = core_.transfer().peers().id_of(node(number));
  return is_for_probes ? probe_link_to(peer) : peer;
}

PeerId TestNode::far_end_of(PeerId link, TestNode& peer) const {
  const PeerId self = peer.link_to(number_at(kSelf), false);
  if (is_view_link(link)) return is_caller_link(link) ? view_link_to(self) : caller_link_from(self);
  if (is_stripe_out(link)) return stripe_from(self, stripe_of(link));
  return is_stripe(link) ? stripe_to(self, stripe_of(link)) : link_with(purpose_of(link), self);
}

int TestNode::number_at(PeerId link) const {
  return number_of(const_cast<Core&>(core_).transfer().peers().address(link));
}

Channel& TestNode::channel(PeerId link) {
  return channels_.try_emplace(link, core_, link, memory_).first->second;
}

void TestNode::send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) {
  sort_messages(peer);
  channel(peer).writer().add_piece(piece, offset);
}

void TestNode::hang_up_on_catalog() {
  to_catalog_.clear();
  from_catalog_.clear();
  if (session_) cluster_.catalog_.close(*std::exchange(session_, {}));
}

bool TestNode::talk_to_catalog() {
  TestCatalog& catalog = cluster_.catalog_;
  const PeerId link = catalog_link_to(core_.transfer().peers().id_of(TestCatalog::address()));
  if (is_cut_from_catalog) return false;
  const Buffer heard = std::exchange(from_catalog_, {});
  for (Bytes rest = heard; const auto message = wire::take_message(rest);)
    EXPECT_TRUE(core_.on_peer_message(link, *message));
  if (!catalog.is_alive() && (session_ || !to_catalog_.empty())) {
    hang_up_on_catalog();
    core_.on_reset(link, Cause::kRefused);
  }
  if (to_catalog_.empty() || catalog.is_paused) return !heard.empty();
  if (!session_) session_ = catalog.open(from_catalog_);
  catalog.hear(*session_, std::exchange(to_catalog_, {}), cluster_.now());
  return true;
}

bool TestNode::is_unacknowledged(PeerId link) const {
  const TestNode* peer = cluster_.find(number_at(link));
  return peer != nullptr && peer->has_silent_kernel;
}

void TestNode::disconnect(PeerId link) {
  if (is_catalog_link(link)) return hang_up_on_catalog();
  unsorted_[link].clear();
  channels_.erase(link);
  hung_up_.push_back(link);
}

void TestNode::on_reset(PeerId link, Cause cause) {
  unsorted_[link].clear();
  channels_.erase(link);
  core_.on_reset(link, cause);
}

void TestNode::sort_messages(PeerId link) {
  const Buffer all = std::exchange(unsorted_[link], {});
  for (Bytes rest = all; !rest.empty();) {
    const Bytes start = rest;
    const wire::Message message = wire::take_message(rest).value();
    const Bytes bytes = start.first(start.size() - rest.size());
    if (!is_view_link(link))
      cluster_.pairs.insert(std::minmax({number_at(kSelf), number_at(link)}));
    if (message.kind == wire::Offer::kKind) ++cluster_.offers;
    ++cluster_.sent[message.kind];
    if (cluster_.should_hold && wire::DatasetPeerKinds::include(message)) {
      Letter letter{number_at(kSelf), number_at(link), {bytes.begin(), bytes.end()}};
      if (cluster_.should_hold(letter)) {
        cluster_.held.push_back(std::move(letter));
        continue;
      }
    }
    if (number_at(link) < cluster_.size()) extend(channel(link).writer().messages(), bytes);
  }
}

bool TestNode::send(PeerId link) {
  TestNode* to = cluster_.find(number_at(link));
  if (to != nullptr && to->is_paused) return false;
  if (cluster_.is_stalled && cluster_.is_stalled(number_at(kSelf), number_at(link))) return false;
  bool any = false;
  while (channels_.contains(link)) {
    if (to != nullptr && to->spread_resets()) continue;
    wire::FrameWriter& writer = channel(link).writer();
    const auto unsent = writer.unsent();
    if (unsent.empty()) break;
    if (to == nullptr) {
      on_reset(link, Cause::kRefused);
      return true;
    }
    const Bytes next =
        unsent.head.empty() ? unsent.payload.front().of(Bytes(memory_)) : unsent.head;
    Buffer bytes(next.begin(), next.end());
    if (unsent.head.empty() && to->has_bad_network_card) bytes.front() ^= std::byte{1};
    writer.mark_sent(bytes.size());
    to->receive(far_end_of(link, *to), bytes);
    any = true;
  }
  return any;
}

void TestNode::receive(PeerId link, Bytes bytes) {
  static Buffer scratch(16 * kKiB);
  core_.set_time(cluster_.now());
  while (!bytes.empty()) {
    Channel::SocketRead read(channel(link), scratch);
    const std::size_t count = std::min(bytes.size(), read.places().front().size());
    std::copy_n(bytes.data(), count, read.places().front().data());
    bytes = bytes.subspan(count);
    read.mark_filled(count);
    if (channel(link).report(read)) continue;
    EXPECT_TRUE(is_view_link(link));  // The view ends a link to a life that it knows to be over.
    return disconnect(link);
  }
}

bool TestNode::read_replies() {
  take_numbers();
  const Buffer all = std::exchange(replies_, {});
  for (Bytes rest = all; const auto message = wire::take_message(rest);) {
    if (const auto order = message->as<wire::LoadDataset>()) loaders_.push_back(order->tag);
    if (const auto opened = message->as<wire::DatasetOpened>()) outcomes_[opened->tag] = {};
    if (const auto part = message->as<wire::DatasetList>()) wire::append(parts_, *part);
    if (const auto done = message->as<wire::Done>()) {
      on_outcome(done->tag,
                 done->items.empty() ? ErrorCode::kStoreFull : done->items[0].failure.code);
    }
    if (const auto list = message->as<wire::RefList>()) {
      listed.assign(list->items.begin(), list->items.end() - list->lost);
      lost.assign(list->items.end() - list->lost, list->items.end());
      outcomes_[list->tag] = list->gap      ? ErrorCode::kNodeUnreachable
                             : lost.empty() ? ErrorCode{}
                                            : ErrorCode::kObjectLost;
    }
    if (const auto holders = message->as<wire::Holders>()) {
      const auto is_missing = [](const auto& at) {
        return at.index >= wire::Whereabouts::kMissing;
      };
      const bool is_short = std::ranges::any_of(holders->items, is_missing);
      located.clear();
      for (const wire::Whereabouts& at : holders->items) located.push_back(at.holder);
      outcomes_[holders->tag] = is_short ? ErrorCode::kNodeUnreachable : ErrorCode{};
    }
    if (message->as<wire::Ping>()) say(wire::Pong{});
    if (const auto undrained = message->as<wire::Undrained>()) undrained_ = *undrained;
    if (const auto rejected = message->as<wire::Rejected>()) {
      on_outcome(rejected->tag, static_cast<ErrorCode>(rejected->code));
    }
  }
  if (are_loaders_slow || loaders_.empty()) return false;
  for (const wire::Tag tag : take_loaders()) say(wire::DatasetProgress{tag, 0, 1});
  return true;
}

bool TestNode::spread_resets() {
  const std::vector<PeerId> links = std::exchange(hung_up_, {});
  for (const PeerId link : links) {
    TestNode* peer = cluster_.find(number_at(link));
    if (peer != nullptr) peer->on_reset(far_end_of(link, *peer), Cause::kReset);
  }
  return !links.empty();
}

bool TestNode::run(Time now) {
  core_.set_time(now);
  core_.flush();
  bool any = files_.finish_jobs();
  any = read_replies() || any;
  any = spread_resets() || any;
  any = talk_to_catalog() || any;
  for (const PeerId link : std::views::keys(unsorted_)) sort_messages(link);
  const auto all = std::views::keys(channels_);
  for (const PeerId link : std::vector(all.begin(), all.end())) any = send(link) || any;
  return any;
}

Cluster::Cluster(int nodes, const Options& options) : options_(options), nodes_(nodes) {
  for (int number = nodes; options.keeps_view && number < nodes + options.silent_members; ++number)
    catalog_.admit(node(number), ++lives_ << 40U, now_);
  for (int number = 0; number < nodes; ++number) restart(number);
  settle();
}

void Cluster::reset_link(int one, int other) {
  for (const auto& [from, to] : {std::pair(one, other), std::pair(other, one)}) {
    (*this)[from].on_reset((*this)[from].link_to(to, false), Cause::kReset);
  }
}

void Cluster::kill(int number) {
  if (!std::exchange(nodes_.at(number), nullptr)) return;
  for (const auto& other : nodes_) {
    if (!other) continue;
    const PeerId peer = other->link_to(number, false);
    for (const PeerId link :
         {peer, probe_link_to(peer), view_link_to(peer), caller_link_from(peer)}) {
      if (other->channels_.contains(link)) other->on_reset(link, Cause::kReset);
    }
  }
}

void Cluster::kill_catalog() {
  catalog_.kill();
  for (const auto& each : nodes_) {
    if (!each || !each->session_) continue;
    each->hang_up_on_catalog();
    Peers& peers = each->core_.transfer().peers();
    each->core_.on_reset(catalog_link_to(peers.id_of(TestCatalog::address())), Cause::kReset);
  }
}

void Cluster::restart(int number, bool has_proof) {
  kill(number);
  if (!has_proof) lives_on_[number].clear();
  Settings settings{.self = node(number),
                    .incarnation = ++lives_ << 40U,
                    .inflight_bytes = options_.inflight_bytes,
                    .timeout = options_.timeout,
                    .full_timeout = kFullTimeout,
                    .orphan_time = 1000 * kTimeout,
                    .catalogs = std::vector{TestCatalog::address()},
                    .ended_lives = lives_on_[number],
                    .quota_bytes = options_.quota_bytes,
                    .has_fixed_roster = !options_.keeps_view};
  if (options_.racks > 0) settings.rack = static_cast<wire::Rack>(1 + (number % options_.racks));
  for (int member = 0; member < size() + options_.silent_members; ++member) {
    settings.roster.push_back(node(member));
  }
  lives_on_[number].push_back(settings.incarnation);
  nodes_[number] = std::make_unique<TestNode>(*this, settings, options_.store_bytes,
                                              number == 0 ? options_.gauge : nullptr);
}

// A node that is refused dials again at once, so a cluster with a dead node need never fall silent.
void Cluster::settle() {
  constexpr int kMostRounds = 50;
  bool any = true;
  for (int round = 0; any && round < kMostRounds; ++round) {
    any = catalog_.run(now_);
    for (const auto& each : nodes_) any = (each && !each->is_paused && each->run(now_)) || any;
  }
}

bool Cluster::pass_until(Duration limit, const std::function<bool()>& is_met) {
  for (const Time end = now_ + limit;; now_ += kBeat / 4) {
    settle();
    if (is_met()) return true;
    if (now_ >= end) return false;
  }
}

void Cluster::pass(Duration time) {
  pass_until(time, [] { return false; });
}

std::optional<ErrorCode> Cluster::finish(int number, wire::Tag tag, Duration limit) {
  TestNode& caller = (*this)[number];
  pass_until(limit, [&] { return caller.outcome(tag).has_value(); });
  caller.say(wire::Cancel{tag});
  settle();
  return caller.outcome(tag);
}

std::optional<ErrorCode> Cluster::put(int number, const Key& key, std::uint64_t size) {
  return finish(number, (*this)[number].load(key, size));
}

std::optional<ErrorCode> Cluster::read(int number, const Key& key) {
  return finish(number, (*this)[number].open(key));
}

bool Cluster::drain(int number, Duration limit) {
  (*this)[number].set_draining(true);
  return pass_until(limit, [&] { return (*this)[number].poll_drain(); });
}

int Cluster::primaries(const Key& key) {
  return static_cast<int>(std::ranges::count_if(
      nodes_, [&](const auto& each) { return each && each->has_primary(key); }));
}

void Cluster::deliver(const Letter& letter) {
  TestNode* to = find(letter.to);
  if (to == nullptr) return;
  to->core_.set_time(now_);
  EXPECT_TRUE(to->core_.on_peer_message(to->link_to(letter.from, false), first_in(letter.bytes)));
}

void Cluster::release() {
  should_hold = nullptr;
  for (const Letter& letter : std::exchange(held, {})) deliver(letter);
  settle();
}

}  // namespace plasmid::datasets
