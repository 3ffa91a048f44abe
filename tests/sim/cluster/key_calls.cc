#include "sim/cluster/key_calls.h"

#include "sim/cluster/client.h"
#include "sim/engine/describe.h"

namespace plasmid::sim {

template <class M>
wire::Tag KeyCalls::await(const JobRecord& job, std::function<void(const wire::In<M>&)> on_answer,
                          const std::function<void()>& on_none) {
  const auto on_reply = [=, this, &job, start = world_.run.now()](const wire::Message& reply) {
    const auto rejected = reply.as<wire::Rejected>();
    if (!rejected) return on_answer(reply.as<M>().value());
    const auto code = static_cast<ErrorCode>(rejected->code);
    if (code != ErrorCode::kNodeUnreachable || !world_.views.was_unjoined(client_.node(), start))
      world_.jobs.judge_refusal(&job, code, client_.node(), start);
    on_none();
  };
  return client_.expect({.on_cancelled = on_none, .on_any_reply = on_reply});
}

// A call that began at `start` has found that the key names `ref`, or nothing.
Object* KeyCalls::judge(JobRecord& job, const std::string& key, const Ref* ref, Time start) {
  Run& run = world_.run;
  Object* found = ref != nullptr ? world_.catalog.find(ref->id) : nullptr;
  Objects& attempts = job.keys[key];
  if (ref != nullptr && (std::ranges::count(attempts, found) == 0 || found->ref != *ref)) {
    run.violate("key", "{} names {}, which was not put under it", key, short_name(ref->id));
    return nullptr;
  }
  if (found != nullptr && found->free_news != nullptr && found->free_news->is_of_a_call &&
      found->free_news->returned < start) {
    run.violate("key", "{} still names {}, which was freed", key, short_name(ref->id));
  }
  for (Object* other : attempts) {
    if (other == found || other->is_free_asked) continue;
    if (other->named_by < start || (other->named_by != kNever && found && !found->is_free_asked))
      run.violate("key", "{} no longer names {}", key, short_name(other->ref.id));
    if (other->named_by != kNever || !world_.news.has_spread(other->release_news, start)) continue;
    other->is_free_asked = true;
    other->free_news = other->release_news;
  }
  if (found != nullptr) found->named_by = std::min(found->named_by, run.now());
  return found;
}

void KeyCalls::write(Object& object, const std::string& key, const OnNamed& on_named) {
  JobRecord& job = *object.owner.job;
  job.keys[key].push_back(&object);
  object.is_for_key = true;
  const wire::Tag tag = client_.next_tag_;
  const auto on_clashes = [=, this, &object, &job,
                           start = world_.run.now()](const wire::In<wire::Clashes>& clashes) {
    if (clashes.items.empty() && object.is_free_asked) return;
    const Ref& named = clashes.items.empty() ? object.ref : clashes.items.front().ref;
    Object* first = judge(job, key, &named, start);
    if (first == nullptr) return;
    on_named(*first);
    if (first != &object) settle(tag, object, *first, on_named);
  };
  await<wire::Clashes>(job, on_clashes, [=, this, &object] { end(tag, object); });
  Buffer record;
  wire::append(record, wire::KeyRecord{object.ref}, key);
  wire::append(client_.outbox(), wire::WriteKeys{tag, job.id}, record);
}

// Once the node has read the Cancel, the object is either named or about to be freed.
void KeyCalls::end(wire::Tag write, Object& object) {
  wire::append(client_.outbox(), wire::Cancel{write});
  const auto on_read = [this, &object, start = world_.run.now()](auto /*outcomes*/) {
    object.release_news = &world_.news.on_released(client_.node(), start);
  };
  wire::append(client_.outbox(), wire::Sync{client_.expect({on_read})});
}

// Some losers are left to the node, as those of a worker that dies are.
void KeyCalls::settle(wire::Tag write, Object& loser, Object& first, const OnNamed& on_named) {
  if (loser.named_by != kNever && !loser.is_free_asked)
    world_.run.violate("key", "{} has both won and lost", short_name(loser.ref.id));
  const auto finish = [=, this, &loser] {
    if (!world_.run.dice.one_in(4)) client_.free({&loser});
    end(write, loser);
  };
  if (loser.ref.size != first.ref.size || loser.ref.checksum != first.ref.checksum) return finish();
  const auto on_view = [=, this, &loser, &first](std::span<const wire::Outcome> got) {
    const bool is_sound = !got[0].failure && client_.on_got(loser, got[0].value, true);
    finish();
    if (is_sound) mend(first, loser, got[0].value, on_named);
  };
  wire::append(client_.outbox(), wire::Get{client_.expect({on_view, finish})},
               std::span(&loser.ref, 1));
}

void KeyCalls::mend(Object& first, const Object& twin, std::uint64_t offset,
                    const OnNamed& on_named) {
  const NodeId node = client_.node();
  Presence& here = world_.catalog.presence(first, node);
  here.was_damaged = here.was_damaged || twin.presences.at(node).was_damaged;
  here.may_look_wrong = here.may_look_wrong || twin.presences.at(node).may_look_wrong;
  const bool is_in_place = world_.run.dice.one_in(3);  // As for a put that has made no twin.
  const std::uint64_t wanted = is_in_place             ? first.owner.copies
                               : twin.ref.has_second() ? twin.owner.copies
                                                       : 1;
  const auto on_done = [=, this, &first,
                        start = world_.run.now()](const wire::In<wire::Done>& done) {
    world_.jobs.judge_mend(first, wanted, done.items[0].failure, node, start);
    if (!done.items[0].failure) on_named(first);
  };
  const JobRecord& job = *first.owner.job;
  wire::append(client_.outbox(), wire::Mend{await<wire::Done>(job, on_done, [] {}), job.id},
               std::array{wire::Mending{offset, first.ref, is_in_place ? first.ref : twin.ref}});
}

wire::Tag KeyCalls::look_up(JobRecord& job, const std::string& key, bool waits,
                            const OnNamed& on_named) {
  using What = wire::AskKeys::What;
  const auto on_page = [=, this, &job,
                        start = world_.run.now()](const wire::In<wire::KeyPage>& page) {
    const auto records = wire::key_records_in(page.items).value();
    if (waits && records.empty()) world_.run.violate("key", "a lookup of {} did not wait", key);
    if (Object* found = judge(job, key, records.empty() ? nullptr : &records[0].ref, start))
      on_named(*found);
  };
  const wire::Tag tag = await<wire::KeyPage>(job, on_page, [] {});
  wire::append(client_.outbox(), wire::AskKeys{tag, job.id, waits ? What::kAwait : What::kFind},
               key);
  return tag;
}

void KeyCalls::give_up(wire::Tag lookup, const JobRecord& job, const std::string& key, Time start) {
  if (client_.replies_.erase(lookup) == 0) return;
  wire::append(client_.outbox(), wire::Cancel{lookup});
  const Time due = world_.run.now() - world_.run.scenario.timeout;
  if (start > due || client_.resumed_at() > due || world_.outages.calm_since() > due) return;
  const auto attempts = job.keys.find(key);
  const auto is_named = [&](const Object* each) { return each->named_by < due && each->is_live(); };
  if ((job.ended != nullptr && job.ended->is_of_a_call && job.ended->returned < due) ||
      (attempts != job.keys.end() && std::ranges::any_of(attempts->second, is_named))) {
    world_.run.violate("key", "a lookup of {} on n{} still waits", key, client_.node());
  }
}

void KeyCalls::list(JobRecord& job, const OnNamed& on_named) {
  const auto on_page = [=, this, &job,
                        start = world_.run.now()](const wire::In<wire::KeyPage>& page) {
    std::map<std::string, const Ref*> found;
    for (const auto& [key, attempts] : job.keys) found[key] = nullptr;
    const auto records = wire::key_records_in(page.items).value();
    for (const auto& record : records)
      found[std::string(wire::text_of(record.items))] = &record.ref;
    for (const auto& [key, ref] : found) {
      if (Object* object = judge(job, key, ref, start)) on_named(*object);
    }
  };
  wire::append(
      client_.outbox(),
      wire::AskKeys{await<wire::KeyPage>(job, on_page, [] {}), job.id, wire::AskKeys::What::kList},
      std::string_view());
}

}  // namespace plasmid::sim
