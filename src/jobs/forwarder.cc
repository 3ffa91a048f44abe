#include "jobs/forwarder.h"

#include <algorithm>
#include <ranges>

namespace plasmid::jobs {
namespace {

constexpr std::size_t kMostInBatch = 1024;
constexpr std::uint64_t kSmallBatch = 128 * kKiB;  // Its frames cost more than its bytes.
// So many partners may fail or be late. The steward then searches further, and may wait for room.
constexpr std::size_t kMostPassedOver = 4;
constexpr std::size_t kMostDeclined = 64;
constexpr Duration kBetweenLooks = std::chrono::milliseconds(10);

}  // namespace

Forwarder::~Forwarder() {
  for (Batch& batch : batches_) {
    for (Attempt& attempt : batch.attempts) attempt.order->on_done = [] {};
  }
}

bool Forwarder::take_forwarded(const Ref& ref) {
  if (!log_.add(ref.id)) return false;
  reports_.report_later(ref.id);
  return true;
}

void Forwarder::forward(PeerId founder, wire::QueueId queue, const Ref& ref) {
  if (copies_of(ref.id.owner) < 2 || !log_.add(ref.id)) return;
  auto& line = lines_[{founder, queue}];
  if (line.empty() || !line.back()->held.empty() || line.back()->share != ref.id.owner)
    line.push_back(std::make_shared<Answer>(Answer{founder, ref.id.owner, 0, {}, queue}));
  add(ref, line.back());
}

Buffer* Forwarder::held_answers(PeerId founder, wire::QueueId queue) {
  const auto line = lines_.find({founder, queue});
  return line == lines_.end() ? nullptr : &line->second.back()->held;
}

std::shared_ptr<Forwarder::Answer> Forwarder::forward(std::span<const Ref> refs) {
  auto answer = std::make_shared<Answer>(Answer{kSelf, refs.front().id.owner});
  for (const Ref& ref : refs) add(ref, answer);
  return answer;
}

void Forwarder::on_plan(PeerId founder, const wire::In<wire::CopyPlan>& plan) {
  const auto entry = plans_.try_emplace({founder, plan.route.owner}).first;
  entry->second.on_plan(plan);
  if (entry->second.empty()) plans_.erase(entry);
}

// In crowded stores the copies go where their room is booked. Otherwise a shuffle's founder keeps
// the copy that it has staged, so that the bytes cross the network once. See journal/shuffles.md.
Forwarder::Route Forwarder::route_for(const Ref& ref, PeerId founder) {
  const Address& self = cluster_.context.settings.self;
  // A draining node has no primary of its own.
  const bool is_passed_on = founder == kSelf && !cluster_.store.find(ref.id)->primary;
  Route route{static_cast<std::uint8_t>(copies_of(ref.id.owner) - (is_passed_on ? 0 : 1))};
  if (const auto plan = plans_.find({founder, ref.id.owner}); plan != plans_.end()) {
    const auto will_do = [&](const Address& node) {
      return partners_.will_do(cluster_.peers.id_of(node), route.first);
    };
    while (route.first.size() < route.copies) {
      const std::optional<Address> to = plan->second.next_from(self, will_do);
      if (!to) break;
      plan->second.on_ordered(self, *to, Layout(ref.size).footprint());
      route.first.push_back(cluster_.peers.id_of(*to));
      route.is_booked = true;
    }
  } else if (const Share* share = cluster_.shares.find(ref.id.owner);
             share != nullptr && share->job.parent != JobId{} && partners_.will_do(founder, {})) {
    route.first.push_back(founder);
  }
  return route;
}

void Forwarder::add(const Ref& ref, const std::shared_ptr<Answer>& answer) {
  const Route route = route_for(ref, answer->founder);
  Batch*& batch = filling_[route];
  if (batch == nullptr || batch->bytes >= Partners::kBytesInTurn ||
      batch->objects.size() == kMostInBatch) {
    batch = &batches_.emplace_front();
    batch->place = batches_.begin();
    batch->route = route;
  }
  enlist(changed_, *batch);
  batch->objects.push_back({ref, answer, route.copies});
  batch->bytes += ref.size;
  ++answer->unfinished;
}

// An order that outlived its connection might be answered by two lives of the partner.
void Forwarder::on_reset(PeerId node) {
  for (auto line = lines_.lower_bound({node, {}});
       line != lines_.end() && line->first.first == node; line = lines_.erase(line)) {
    for (const auto& answer : line->second) answer->is_void = true;
  }
  for (auto plan = plans_.lower_bound({node, {}});
       plan != plans_.end() && plan->first.first == node;)
    plan = plans_.erase(plan);
  for (Batch& batch : batches_) {
    batch.attempts.remove_if([&](Attempt& attempt) {
      if (attempt.load.to != node) return false;
      partners_.on_refused(attempt.load, {ErrorCode::kNodeUnreachable, Cause::kReset});
      cancel(batch, attempt);
      enlist(changed_, batch);
      return true;
    });
  }
}

void Forwarder::flush() {
  if (partners_.take_evidence() || late_at_ <= cluster_.context.now) {
    late_at_ = kNever;
    for (Batch& batch : batches_ | std::views::reverse) enlist(changed_, batch);
  }
  while (!changed_.empty()) {
    Batch& batch = take_front(changed_);
    if (std::ranges::count(std::views::values(filling_), &batch) == 0) advance(batch);
  }
  const bool may_wait = ahead_ != nullptr;
  std::erase_if(filling_, [&](const auto& entry) {
    const bool is_small = entry.second->bytes < kSmallBatch;
    if (is_small && may_wait) return false;
    if (is_small) ahead_ = entry.second;
    advance(*entry.second);
    return true;
  });
  if (batches_.empty()) late_at_ = kNever;
}

void Forwarder::advance(Batch& batch) {
  const Time now = cluster_.context.now;
  batch.attempts.remove_if([&](const Attempt& attempt) {
    if (attempt.life) settle(batch, attempt);
    return attempt.life.has_value();
  });
  std::ptrdiff_t lacking = 0;
  for (Object& object : batch.objects) {
    if (!object.answer) continue;
    const Copy* copy = cluster_.store.find(object.ref.id);
    if (object.lacking > 0 && copy != nullptr && copy->is_whole() && !object.answer->is_void) {
      lacking = std::max<std::ptrdiff_t>(lacking, object.lacking);
      continue;
    }
    for (const Attempt& attempt : batch.attempts) name(object, attempt.load.to, 0);
    finish(object);
  }
  lacking -= std::ranges::count(batch.attempts, false, &Attempt::is_hedged);
  const bool is_cut_off = cluster_.roster.own_link().has_heard_no_member_for(Detector::kPatience);
  while (lacking > 0 && !is_cut_off && ask_another(batch)) --lacking;
  const bool is_over =
      is_cut_off || batch.attempts.empty() ||
      std::ranges::none_of(batch.objects, [](const Object& of) { return of.answer != nullptr; });
  for (Attempt& attempt : batch.attempts) {
    Partners::Load& load = attempt.load;
    if (is_over) {
      attempt.is_hedged ? partners_.on_overtaken(load) : partners_.on_needless(load);
      cancel(batch, attempt);
    } else if (!attempt.is_hedged) {
      const Time due = partners_.late_at(load);
      if (due <= now && &batch == ahead_) ahead_ = nullptr;
      attempt.is_hedged = due <= now && !batch.route.is_booked && partners_.may_hedge(load);
      if (attempt.is_hedged && !ask_another(batch)) attempt.is_hedged = false;
      // What is usual may change meanwhile.
      const Time again = now + std::clamp(now - load.began, kBetweenLooks,
                                          std::max(kBetweenLooks, cluster_.context.length_of(1)));
      if (!attempt.is_hedged)
        late_at_ = std::min(late_at_, due > now ? std::min(due, again) : again);
    }
  }
  if (!is_over) return;
  for (Object& object : batch.objects) {
    if (object.answer) finish(object);
  }
  if (&batch == ahead_) ahead_ = nullptr;
  const bool was_large = batch.bytes >= kSmallBatch;
  batches_.erase(batch.place);
  if (was_large && batches_.size() <= kMostPassedOver) late_at_ = now;  // The rest may be the last.
}

void Forwarder::settle(Batch& batch, const Attempt& attempt) {
  Failure refusal;
  bool has_any = false;
  for (std::size_t i = 0; i < attempt.objects.size(); ++i) {
    Object& object = batch.objects[attempt.objects[i]];
    if (const Failure& failure = attempt.order->items[i].failure) {
      refusal = failure;
    } else if (object.answer) {
      has_any = true;
      name(object, attempt.load.to, *attempt.life);
      if (object.lacking > 0) --object.lacking;
    }
  }
  if (refusal) {
    partners_.on_refused(attempt.load, refusal);
  } else {  // A founder was sent no bytes, so its pace says nothing of other partners'.
    const Address& founder = attempt.order->items.front().ref.owner_node;
    cluster_.peers.address(attempt.load.to) == founder ? partners_.on_needless(attempt.load)
                                                       : partners_.on_stored(attempt.load);
  }
  if (refusal.cause == Cause::kCrowded && batch.declined < kMostDeclined) ++batch.declined;
  if (has_any) batch.holders.push_back(attempt.load.to);
}

bool Forwarder::ask_another(Batch& batch) {
  if (batch.asked.size() - batch.declined >=
      copies_of(batch.objects.front().ref.id.owner) + kMostPassedOver)
    return false;
  std::vector<PeerId> counted = batch.holders;
  for (const Attempt& attempt : batch.attempts) {
    if (!attempt.is_hedged) counted.push_back(attempt.load.to);
  }
  const std::vector<PeerId>& first = batch.route.first;
  const std::optional<Partners::Choice> choice =
      batch.asked.size() < first.size()
          ? Partners::Choice{first[batch.asked.size()], wire::Keep::kIfRoomy}
          : partners_.choose(batch.asked, counted);
  if (choice) start(batch, *choice);
  return choice.has_value();
}

void Forwarder::start(Batch& batch, const Partners::Choice& choice) {
  const PeerId to = choice.to;
  auto order = std::make_shared<PushOrder>(PushOrder{.items = {},
                                                     .on_done = {},
                                                     .keep = choice.keep,
                                                     .since = cluster_.context.now,
                                                     .occasion = {false, true, 0, true}});
  std::vector<std::uint32_t> objects;
  objects.reserve(batch.objects.size());
  order->items.reserve(batch.objects.size());
  std::uint64_t bytes = 0;
  for (std::uint32_t place = 0; place < batch.objects.size(); ++place) {
    const Object& object = batch.objects[place];
    if (!object.answer) continue;
    const OwnerId share = object.ref.id.owner;
    if (order->items.empty() || order->items.back().ref.id.owner != share) {
      cluster_.shares.describe_to(to, share);
      if (const wire::WriteTerm* term = log_.term_of(share))
        cluster_.peers.send_with_next(to, *term);
    }
    objects.push_back(place);
    order->items.push_back({object.ref, to});
    bytes += object.ref.size;
  }
  batch.asked.push_back(choice);
  Attempt& attempt = batch.attempts.emplace_back(
      Attempt{partners_.begin(choice, bytes), std::move(order), std::move(objects)});
  attempt.order->on_done = [this, &batch, &attempt] {
    attempt.life = cluster_.peers.incarnation(attempt.load.to).value_or(0);
    enlist(changed_, batch);
  };
  cluster_.tools.transfer.pushes().start(attempt.order);
}

// The partner may have stored some all the same.
void Forwarder::cancel(Batch& batch, Attempt& attempt) {
  cluster_.tools.transfer.pushes().cancel(*attempt.order);
  for (const std::uint32_t place : attempt.objects) {
    if (batch.objects[place].answer) name(batch.objects[place], attempt.load.to, 0);
  }
}

void Forwarder::name(const Object& object, PeerId holder, std::uint64_t life) const {
  object.answer->copies.push_back({object.ref.id.number, life, cluster_.peers.address(holder)});
}

void Forwarder::finish(Object& object) {
  const std::shared_ptr<Answer> answer = std::move(object.answer);
  if (--answer->unfinished > 0 || answer->is_void) return;
  if (!answer->queue) return send(*answer);
  const auto line = lines_.find({answer->founder, *answer->queue});
  auto& answers = line->second;
  for (; !answers.empty() && answers.front()->unfinished == 0; answers.pop_front())
    send(*answers.front());
  if (answers.empty()) lines_.erase(line);
}

void Forwarder::send(Answer& answer) {
  const wire::Forwarded forwarded{answer.share, cluster_.context.settings.incarnation};
  for_each_part(answer.copies, kMostInBatch,
                [&](auto part) { cluster_.peers.send(answer.founder, forwarded, part); });
  if (!answer.held.empty()) cluster_.peers.send_encoded(answer.founder, answer.held);
  if (answer.on_sent) answer.on_sent();
}

}  // namespace plasmid::jobs
