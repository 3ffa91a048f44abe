#include "sim/cluster/client.h"

#include "sim/engine/costs.h"
#include "sim/engine/describe.h"

namespace plasmid::sim {
namespace {

using Outcomes = std::span<const wire::Outcome>;

std::vector<Ref> refs_of(const std::vector<Object*>& objects) {
  std::vector<Ref> refs;
  for (const Object* object : objects) refs.push_back(object->ref);
  return refs;
}

std::vector<std::uint64_t> numbers_of(const std::vector<Object*>& objects) {
  std::vector<std::uint64_t> numbers;
  for (const Object* object : objects) numbers.push_back(object->ref.id.number);
  return numbers;
}

wire::Route route_to_owner(const Object& object) { return wire::route_of(object.ref); }

}  // namespace

// A third of the owners are mostly short of memory, as a steward may be.
MayGrow Client::memory_of(OwnerId id) {
  if (static_cast<std::uint64_t>(id) % 3 != 0) return {};
  return [asked = 0](std::uint64_t /*bytes*/, bool is_optional) mutable {
    return !is_optional || ++asked % 4 == 0;
  };
}

Client::Client(World& world, OwnerId id, NodeId node, Memory memory, Process& node_process,
               const Files& files)
    : Process(world.run, world.cores),
      world_(world),
      id_(id),
      node_(node),
      memory_(std::move(memory)),
      node_process_(node_process),
      owner_(world.catalog.add_owner(id, node)),
      directory_({id, address_of(node)}, world.run.scenario.timeout, to_node, memory_of(id)),
      datasets_(*this, world, files) {}

Buffer& Client::outbox() {
  node_process_.wake();
  return to_node;
}

wire::Tag Client::expect(Pending pending) {
  replies_.emplace(next_tag_, std::move(pending));
  return next_tag_++;
}

void Client::save(const std::vector<NewObject>& objects, Saving saving, OnSaved on_saved) {
  std::vector<Ref> refs;
  for (const auto& [size, home] : objects) {
    refs.push_back({.size = size, .owner_node = address_of(node_), .home = address_of(home)});
  }
  if (saving.job != nullptr) {
    const auto on_put = [=, this, start = run_.now()](Object& object) {
      world_.jobs.judge_put(object, node_, start);
      on_saved(object);
    };
    const auto on_numbers = [=, this](ObjectId next) mutable {
      for (Ref& ref : refs) {
        ref.id = {next.owner, next.number++};
        ref.kind = RefKind::kOfJob;
        if (saving.content != nullptr) contents_[ref.id] = saving.content;
      }
      const bool is_small = refs.size() == 1 && refs[0].size <= wire::Put::kLargest;
      is_small&& refs[0].home == address_of(node_) && run_.dice.one_in(2)
          ? put_small(refs[0], saving, on_put, on_saved)
          : allocate(refs, saving.copies, on_put);
    };
    return jobs_.ask_for_numbers(*saving.job, saving.copies, refs.size(), on_numbers);
  }
  allocate(refs, saving.copies, on_saved);
}

void Client::allocate(const std::vector<Ref>& refs, std::uint64_t copies, const OnSaved& on_saved) {
  std::vector<std::uint64_t> sizes;
  for (const Ref& ref : refs) sizes.push_back(ref.size);
  std::vector<wire::HomeShare> others;
  for (const Ref& ref : refs) {
    if (ref.home != address_of(node_)) others.push_back({ref.home});
  }
  const wire::Tag scatter = others.empty() ? 0 : next_tag_++;
  if (scatter != 0) wire::append(outbox(), wire::Scatter{scatter}, others);
  const auto end_scatter = [=, this] {
    if (scatter != 0) wire::append(outbox(), wire::Cancel{scatter});
  };
  const wire::Tag tag = next_tag_;
  const auto on_offsets = [=, this](Outcomes offsets) {
    if (const Failure& failure = offsets.front().failure) {
      std::vector<Ref> rest = refs;
      std::erase_if(rest, [&](const Ref& ref) { return ref.home == failure.node; });
      if (!rest.empty() && rest.size() < refs.size()) allocate(rest, copies, on_saved);
    } else {
      const std::vector<Object*> sealed = write(refs, offsets);
      replies_[tag] = expect_saved(sealed, copies, on_saved);
      wire::append(outbox(), wire::Seal{tag}, refs_of(sealed));
    }
    end_scatter();
  };
  expect({on_offsets, end_scatter});
  wire::append(outbox(),
               wire::Allocate{tag, run_.dice.one_in(8) ? 4096U : 0U, others.size(), scatter},
               sizes);
}

std::vector<Object*> Client::write(std::vector<Ref> refs, Outcomes offsets) {
  std::vector<Object*> written;
  for (Ref& ref : refs) {
    const auto given = contents_.extract(ref.id);
    Content content = given ? *given.mapped() : Content(ref.size, run_.dice);
    content.write_to(memory_->subspan(offsets[written.size()].value));
    ref.checksum = content.checksum();
    if (ref.id.owner == OwnerId{}) directory_.issue(ref);
    written.push_back(&world_.catalog.add(ref, std::move(content)));
  }
  return written;
}

// `copies` are still to be asked for. `since` is when the call began, if not now.
Client::Pending Client::expect_saved(const std::vector<Object*>& objects, std::uint64_t copies,
                                     const OnSaved& on_saved, std::optional<Time> since) {
  const auto on_outcomes = [=, this, began = since.value_or(run_.now())](Outcomes outcomes) {
    std::vector<Object*> saved;
    std::vector<Object*> failed;
    std::vector<NewObject> passed_over;
    for (std::size_t i = 0; i < objects.size(); ++i) {
      const Failure& failure = outcomes[i].failure;
      if (failure.cause == Cause::kLate && node_at(objects[i]->ref.home) != node_)
        passed_over.push_back({objects[i]->ref.size, node_});
      (failure ? failed : saved).push_back(objects[i]);
      // A ref from a listing may lack this hint.
      if (objects[i]->ref.is_of_job() && !failure && failure.node != Address{} && i % 2 == 0)
        objects[i]->ref.set_second(failure.node);
    }
    abandon(failed);
    if (!passed_over.empty()) save(passed_over, {copies, objects[0]->owner.job}, on_saved);
    for (Object* object : saved) {
      if (copies == 1 || object->owner.job == nullptr) object->note_saved(run_.now());
      if (copies == 1) on_saved(*object);
    }
    if (copies == 1 || saved.empty()) return;
    const wire::Tag tag = expect(expect_saved(saved, 1, on_saved));
    const auto age_ms = (run_.now() - began) / std::chrono::milliseconds(1);
    wire::append(outbox(),
                 wire::Replicate{route_to_owner(*saved[0]), tag, static_cast<std::uint32_t>(copies),
                                 static_cast<std::uint32_t>(age_ms)},
                 numbers_of(saved));
  };
  return {on_outcomes, [=, this] { abandon(objects); }};
}

void Client::abandon(const std::vector<Object*>& objects) {
  for (Object* object : objects) object->is_free_asked = true;
  if (!objects.empty() && objects[0]->owner.job != nullptr) {
    return wire::append(outbox(), wire::Free{route_to_owner(*objects[0]), next_tag_++},
                        numbers_of(objects));
  }
  directory_.abandon(numbers_of(objects), run_.now());
  wake();
}

void Client::get(const std::vector<Object*>& objects, bool verify) {
  const wire::Tag tag = verify ? next_tag_++ : 0;
  if (verify) wire::append(outbox(), wire::Verify{tag}, refs_of(objects));
  gather(objects, tag, run_.now());
}

void Client::gather(const std::vector<Object*>& objects, wire::Tag verify, Time began) {
  const auto end_verify = [=, this] {
    if (verify != 0) wire::append(outbox(), wire::Cancel{verify});
  };
  const auto on_outcomes = [=, this](Outcomes outcomes) {
    std::vector<Object*> damaged;
    for (std::size_t i = 0; i < objects.size(); ++i) {
      if (outcomes[i].failure) continue;
      const View view{objects[i], wire::Got::offset_in(outcomes[i])};
      if (view.offset != outcomes[i].value) {
        on_vouched_for(view, began);
      } else if (verify != 0 && !Layout(view.object->ref.size).is_small()) {
        ask_for_check(view, verify, began);
      } else if (!on_got(*view.object, view.offset, verify != 0)) {
        damaged.push_back(view.object);
      }
    }
    damaged.empty() ? end_verify() : gather(damaged, verify, began);
  };
  const wire::Get get{expect({on_outcomes, end_verify}), verify, 0, verify != 0 ? 1U : 0U};
  wire::append(outbox(), get, refs_of(objects));
}

void Client::ask_for_check(const View& view, wire::Tag verify, Time began) {
  const auto on_answer = [=, this](Outcomes answer) {
    if (answer.front().value != 0) return on_vouched_for(view, began);
    if (!on_got(*view.object, view.offset, true)) get({view.object});
  };
  const auto release = [=, this] {
    wire::append(outbox(), wire::Release{}, std::span(&view.offset, 1));
  };
  wire::append(
      outbox(),
      wire::Check{expect({.on_outcomes = on_answer, .on_cancelled = release, .has_view = true}),
                  view.offset, verify});
}

// The node's hash serves if it came after the call began, so it may have missed later damage.
void Client::on_vouched_for(const View& view, Time began) {
  check_bytes(view, "1a right bytes");
  if (world_.catalog.presence(*view.object, node_).damaged_at < began &&
      !view.object->content.is_at(memory_->subspan(view.offset))) {
    run_.violate("1c checked", "n{} vouches to {} for damaged bytes of {}", node_, short_name(id_),
                 short_name(view.object->ref.id));
  }
  views_.push_back(view);
}

void Client::get_then(const std::vector<Object*>& objects,
                      std::function<void(std::size_t)> on_done) {
  const auto on_outcomes = [=, this](Outcomes outcomes) {
    std::size_t failures = 0;
    for (std::size_t i = 0; i < objects.size(); ++i) {
      outcomes[i].failure ? void(++failures) : void(on_got(*objects[i], outcomes[i].value, false));
    }
    on_done(failures);
  };
  wire::append(outbox(), wire::Get{expect({on_outcomes})}, refs_of(objects));
}

void Client::stream(const std::vector<Object*>& objects) {
  wire::append(outbox(), wire::Stream{expect({.streamed = objects})}, refs_of(objects));
}

void Client::on_streamed(const wire::In<wire::Streamed>& streamed, Pending pending) {
  for (const auto& [index, outcome] : streamed.items) {
    Object* object = std::exchange(pending.streamed.at(index), nullptr);
    if (object == nullptr) return run_.violate("9b once", "{} is sent one twice", short_name(id_));
    if (!outcome.failure && !on_got(*object, outcome.value, true)) get({object});
  }
  if (!run_.dice.one_in(4)) release_views(1);
  if (std::ranges::count(pending.streamed, nullptr) == std::ssize(pending.streamed)) {
    return wire::append(outbox(), wire::Cancel{streamed.tag});
  }
  replies_.emplace(streamed.tag, std::move(pending));
  wire::append(outbox(), wire::Next{streamed.tag});
}

void Client::adopt(const OnSaved& on_saved) {
  if (views_.empty()) return;
  const auto [source, offset] = run_.dice.any_of(views_);
  Ref ref{.size = source->ref.size, .checksum = source->ref.checksum, .home = address_of(node_)};
  directory_.issue(ref);
  Object& mine = world_.catalog.add(ref, source->content);
  Presence& presence = world_.catalog.presence(mine, node_);
  presence.was_damaged = source->presences.at(node_).was_damaged;
  presence.may_look_wrong = source->presences.at(node_).may_look_wrong;
  wire::append(outbox(), wire::Adopt{expect(expect_saved({&mine}, 1, on_saved)), offset, ref});
}

bool Client::on_got(Object& object, std::uint64_t offset, bool verify) {
  check_bytes({&object, offset}, "1a right bytes");
  const Layout layout(object.ref.size);
  for (std::uint32_t block = verify ? layout.all_blocks() : 0; block-- > 0;) {
    if (layout.is_intact(memory_->subspan(offset), object.ref.checksum, block)) continue;
    wire::append(outbox(), wire::Audit{object.ref.id, block});
    wire::append(outbox(), wire::Release{}, std::span(&offset, 1));
    return false;
  }
  if (verify && !object.content.is_at(memory_->subspan(offset))) {
    run_.violate("1c checked", "{} on n{} is given damaged bytes for {}", short_name(id_), node_,
                 short_name(object.ref.id));
  }
  views_.push_back({&object, offset});
  return true;
}

void Client::check_bytes(const View& view, std::string_view rule) {
  if (view.object->content.is_at(memory_->subspan(view.offset))) return;
  if (world_.catalog.presence(*view.object, node_).may_look_wrong) return;
  run_.violate(rule, "{} on n{} sees the wrong bytes for {}", short_name(id_), node_,
               short_name(view.object->ref.id));
}

void Client::release_views(std::size_t keep) {
  std::vector<std::uint64_t> offsets;
  for (; views_.size() > keep; views_.pop_back()) {
    std::swap(run_.dice.any_of(views_), views_.back());
    check_bytes(views_.back(), "1d view unchanged");
    offsets.push_back(views_.back().offset);
  }
  if (!offsets.empty()) wire::append(outbox(), wire::Release{}, offsets);
}

void Client::push(const std::vector<Object*>& objects, NodeId to) {
  wire::append(outbox(), wire::Push{expect({}), address_of(to)}, refs_of(objects));
}

void Client::throttle(NodeId to) {
  wire::append(outbox(), wire::Throttle{expect({}), address_of(to)});
}

void Client::free(const std::vector<Object*>& objects) {
  wire::append(outbox(), wire::Free{route_to_owner(*objects.front()), expect({})},
               numbers_of(objects));
}

void Client::locate(const std::vector<Object*>& objects) {
  wire::append(outbox(), wire::Locate{route_to_owner(*objects.front()), expect({})},
               numbers_of(objects));
}

void Client::drain(std::uint64_t ticks) {
  wire::append(outbox(), wire::Drain{expect({}), wire::Drain::kStart});
  poll_drain(ticks);
}

void Client::poll_drain(std::uint64_t ticks) {
  next_drain_ = kNever;
  const wire::Tag tag = expect_answer<wire::Undrained>([=, this](wire::Undrained remaining) {
    if (remaining.objects == 0)
      wire::append(outbox(), wire::Drain{expect({}), wire::Drain::kFinish});
    if (remaining.objects == 0 || ticks == 0) return;
    drain_ticks_ = ticks - 1;
    next_drain_ = run_.now() + run_.scenario.tick();
  });
  wire::append(outbox(), wire::Drain{tag, wire::Drain::kPoll});
}

void Client::end_drain() { wire::append(outbox(), wire::Drain{expect({}), wire::Drain::kStop}); }

void Client::cancel_any() {
  if (replies_.empty()) return;
  auto call = replies_.extract(std::next(replies_.begin(), run_.dice.below(replies_.size())));
  wire::append(outbox(), wire::Cancel{call.key()});
  call.mapped().on_cancelled();
}

void Client::close() {
  is_closed_ = true;
  for (const auto& [tag, pending] : std::exchange(replies_, {})) {
    if (pending.has_view) pending.on_cancelled();
  }
  datasets_.withdraw_puts();
  wire::append(outbox(), wire::Close{});
}

void Client::die() {
  for (const View& view : std::exchange(views_, {})) check_bytes(view, "1d view unchanged");
  is_dead_ = true;
  replies_.clear();
  outbox().resize(run_.dice.one_in(2) ? to_node.size() : run_.dice.below(to_node.size() + 1));
}

Time Client::step() {
  const Buffer received = std::exchange(from_node, {});
  if (is_dead_) return kNever;
  spend(costs::kReceive + costs::kSendLocally + costs::of_messages(received.size()));
  for (Bytes unread = received; const auto message = wire::take_message(unread);) {
    if (!Directory::takes(*message)) {
      if (is_closed_ || !datasets_.on_reply(*message)) on_reply(*message);
    } else if (!is_closed_) {
      on_owner_message(*message);
    }
  }
  if (is_closed_) return kNever;
  if (next_drain_ <= run_.now()) poll_drain(drain_ticks_);
  if (next_put_step_ <= run_.now()) take_put_step();
  const Time for_datasets = datasets_.on_time();
  directory_.on_time(run_.now());
  if (!to_node.empty()) node_process_.wake();
  return std::min({directory_.deadline(), next_drain_, next_put_step_, for_datasets});
}

void Client::on_owner_message(const wire::Message& message) {
  if (const auto report = message.as<wire::Report>()) world_.census.on_report(*report);
  const std::size_t said = to_node.size();
  if (!directory_.on_message(message, run_.now())) {
    run_.violate("protocol", "{} refuses {}", short_name(id_), describe(message));
  }
  Bytes answers = Bytes(to_node).subspan(said);
  while (const auto answer = wire::take_message(answers)) {
  }
}

void Client::on_reply(const wire::Message& message) {
  const auto pass_whole = [&](const auto& reply) {
    if (auto call = replies_.extract(reply.tag)) call.mapped().on_any_reply(message);
  };
  wire::JobReplyKinds::dispatch(message, pass_whole);
  wire::KeyReplyKinds::dispatch(message, pass_whole);
  wire::ReplyKinds::dispatch(message, [&]<class M>(const wire::In<M>& reply) {
    auto call = replies_.extract(reply.tag);
    if (!call.empty() && call.mapped().on_any_reply) return call.mapped().on_any_reply(message);
    if constexpr (!wire::HasItems<M>) {
      if (!call.empty()) return call.mapped().on_answer(message);
    } else if constexpr (std::is_same_v<typename M::Item, wire::Outcome>) {
      if (!call.empty()) return call.mapped().on_outcomes(reply.items);
    }
    if (std::is_same_v<M, wire::Rejected> && !call.empty()) call.mapped().on_cancelled();
    const auto release = [&](const wire::Outcome& crossed_cancel) {
      if (crossed_cancel.failure) return;
      wire::append(outbox(), wire::Release{}, std::array{wire::Got::offset_in(crossed_cancel)});
    };
    if constexpr (std::is_same_v<M, wire::Got>) std::ranges::for_each(reply.items, release);
    if constexpr (std::is_same_v<M, wire::Streamed>) {
      if (!call.empty()) return on_streamed(reply, std::move(call.mapped()));
      std::ranges::for_each(reply.items, release, &wire::IndexedOutcome::outcome);
    }
  });
}

}  // namespace plasmid::sim
