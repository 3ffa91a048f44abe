// The calls that plasmid.aio makes in a Queue. Each converts its arguments at once, and gives the
// number under which its end is reported.
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/nodes.h"
#include "bindings/puts.h"
#include "bindings/queue.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;
using Number = Queue::Number;
using MadeRefs = std::vector<Result<Ref>>;

constexpr std::uint64_t kMostLightBytes = 65536;

CompletionQueue::Work work_for(std::uint64_t bytes) {
  return bytes <= kMostLightBytes ? CompletionQueue::Work::kLight : CompletionQueue::Work::kCopying;
}

CompletionQueue::Work work_for(const Buffers& buffers) {
  std::uint64_t bytes = 0;
  for (const Bytes buffer : buffers.bytes()) bytes += 64 + buffer.size();
  return work_for(bytes);
}

// For a call whose result needs no undoing.
template <class Call, class Convert>
Number ask(Queue& queue, Call call, Convert convert, Queue::Manner manner = {}) {
  const auto unwrapped = [convert](auto result, const nb::object& /*scope*/) -> nb::object {
    return convert(unwrap(std::move(result)));
  };
  return queue.start(std::move(call), unwrapped, manner);
}

template <class Call>
Number ask(Queue& queue, Call call) {
  return queue.start(std::move(call),
                     []<class T>(Result<T> result, const nb::object& /*scope*/) -> nb::object {
                       if constexpr (std::is_void_v<T>) {
                         unwrap(std::move(result));
                         return nb::none();
                       } else {
                         return nb::cast(unwrap(std::move(result)));
                       }
                     });
}

void free_made(Client& client, const MadeRefs& made) {
  std::vector<Ref> refs;
  for (const Result<Ref>& result : made) {
    if (result) refs.push_back(*result);
  }
  std::ignore = client.start_free(refs);
}

// For a call that makes objects.
Number make(Queue& queue, CompletionQueue::Work work, Lifetime lifetime,
            std::function<MadeRefs(Client&, const Wait&)> call,
            std::function<nb::object(Client&, MadeRefs, Lifetime)> convert) {
  auto scoped = [&client = queue.client(), lifetime, convert = std::move(convert)](
                    MadeRefs made, const nb::object& scope) {
    if (lifetime == Lifetime::kScoped) add_to_heir_of(scope, made);
    return convert(client, std::move(made), std::max(lifetime, Lifetime::kDetached));
  };
  const auto undo = [lifetime](Client& client, const MadeRefs& made) {
    if (lifetime != Lifetime::kKeyed) free_made(client, made);
  };
  return queue.start(std::move(call), std::move(scoped), {work, lifetime != Lifetime::kScoped},
                     undo);
}

nb::object only_ref(Client& client, MadeRefs made, Lifetime lifetime) {
  return nb::cast(hand_over(client, std::move(made.front()), lifetime));
}

Number queue_put_joined(Queue& queue, nb::handle objects, std::int64_t copies, bool detached,
                        nb::handle job, nb::handle key) {
  const PutKeywords how(copies, detached, job, key);
  const auto held = std::make_shared<Buffers>(objects);
  const auto call = [how, parts = std::span(held->bytes())](Client& client, const Wait& wait) {
    return MadeRefs{parts.size() == 1 ? client.put(parts.front(), how.with(wait))
                                      : client.put_joined(parts, how.with(wait))};
  };
  return make(queue, work_for(*held), how.lifetime(), call,
              [held](Client& client, MadeRefs made, Lifetime lifetime) {
                return only_ref(client, std::move(made), lifetime);
              });
}

Number queue_placing(Queue& queue, const std::shared_ptr<Buffers>& held, std::optional<Homes> homes,
                     const PutKeywords& how) {
  auto call = [how, homes = std::move(homes), buffers = std::span(held->bytes())](
                  Client& client, const Wait& wait) {
    if (!homes) return client.put_many(buffers, how.with(wait));
    const Result<std::vector<Address>> nodes = homes->resolve(client, wait);
    if (!nodes) return MadeRefs(buffers.size(), fail(nodes.error()));
    return client.scatter(buffers, *nodes, how.with(wait));
  };
  return make(queue, work_for(*held), how.lifetime(), std::move(call),
              [held](Client& client, MadeRefs made, Lifetime lifetime) {
                return hand_over(client, std::move(made), lifetime);
              });
}

Number queue_put_many(Queue& queue, nb::handle objects, std::int64_t copies, bool detached,
                      nb::handle job, nb::handle keys) {
  const auto held = std::make_shared<Buffers>(objects);
  return queue_placing(queue, held, {}, {copies, detached, job, keys, held->bytes().size()});
}

Number queue_scatter(Queue& queue, nb::handle objects, nb::handle names, std::int64_t copies,
                     bool detached, nb::handle job, nb::handle keys) {
  const auto held = std::make_shared<Buffers>(objects);
  return queue_placing(queue, held, Homes(names, held->bytes().size()),
                       {copies, detached, job, keys, held->bytes().size()});
}

Number queue_create(Queue& queue, std::int64_t size, std::int64_t copies, bool detached,
                    nb::handle job, nb::handle key) {
  const PutKeywords how(copies, detached, job, key);
  return ask(
      queue,
      [how, bytes = to_draft_size(size)](Client& client, const Wait& wait) {
        return client.create(bytes, how.with(wait));
      },
      [&queue, how](Draft draft) {
        return to_draft(std::move(draft), queue.store(), how.lifetime());
      });
}

// A draft whose seal never begins is discarded, though views of its buffer may keep it alive.
Number queue_seal(Queue& queue, const nb::object& object) {
  const Sealing sealing = begin_seal(object);
  const std::shared_ptr<Draft> draft(sealing.draft.get(),
                                     [all = sealing.draft](Draft* own) { own->discard(); });
  return make(
      queue, work_for(draft->buffer().size()), sealing.lifetime,
      [draft](Client& /*client*/, const Wait& wait) { return MadeRefs{draft->seal(wait)}; },
      [object](Client& client, MadeRefs made, Lifetime lifetime) {
        nb::object ref = only_ref(client, std::move(made), lifetime);
        end_seal(object, to_ref(ref));
        return ref;
      });
}

Number queue_adopt(Queue& queue, nb::handle object, nb::handle into) {
  const auto job = into.is_none() ? std::nullopt : std::optional(to_job(into));
  const Ref& ref = to_ref(object);
  const auto call = [=](Client& client, const Wait& wait) {
    return MadeRefs{job ? client.adopt_into(*job, ref, wait) : client.adopt(ref, wait)};
  };
  return make(queue, work_for(ref.size), job ? Lifetime::kDetached : Lifetime::kScoped, call,
              only_ref);
}

Number queue_get_ranges(Queue& queue, nb::handle objects, bool verify) {
  std::vector<RefRange> ranges = to_ranges(objects);
  std::uint64_t bytes = 0;
  for (const auto& [ref, range] : ranges) bytes += range.length.value_or(ref.size);
  return queue.start(
      [ranges = std::move(ranges), verify](Client& client, const Wait& wait) {
        return client.get_ranges(ranges, {wait, verify});
      },
      [](std::vector<Result<View>> views, const nb::object& /*scope*/) {
        return unwrap_all(views, to_memoryview);
      },
      {work_for(bytes)});
}

Number queue_push(Queue& queue, nb::handle objects, const std::string& node) {
  return ask(queue, [refs = one_or_many_refs(objects), node](Client& client, const Wait& wait) {
    return client.address_of(node, wait).and_then([&](const Address& to) {
      return client.push(refs, to, wait);
    });
  });
}

Number queue_locations(Queue& queue, nb::handle objects) {
  return queue.start(
      [refs = to_refs(objects)](Client& client, const Wait& wait) {
        return Located::find(client, refs, wait);
      },
      [](Located located, const nb::object& /*scope*/) { return located.to_lists(); });
}

Number queue_job(Queue& queue, const std::string& label, std::optional<std::int64_t> copies,
                 std::uint64_t quota, bool detached) {
  const auto count = copies ? std::optional(to_copies(*copies)) : std::nullopt;
  return queue.start(
      [=](Client& client, const Wait& wait) {
        return client.job(label, {wait, count, quota, detached});
      },
      [](Result<Job> job, const nb::object& /*scope*/) {
        return fields_of(unwrap(std::move(job)));
      },
      {.outlasts_connection = detached},
      [](Client& client, const Result<Job>& job) {
        if (job) std::ignore = client.end_job(*job, {.timeout = Duration::zero()});
      });
}

Number queue_lookup(Queue& queue, nb::handle in, nb::handle text, bool only_looks) {
  return ask(queue, [job = to_job(in), key = to_key(text), only_looks](Client& client, Wait wait) {
    if (only_looks) wait.timeout = Duration::zero();
    return client.lookup(job, key, wait);
  });
}

Number queue_keys(Queue& queue, nb::handle in, nb::handle text) {
  const auto call = [job = to_job(in), prefix = to_key(text, "prefix")](Client& client,
                                                                        const Wait& wait) {
    return client.keys(job, prefix, wait);
  };
  return ask(queue, call, dict_of_keys);
}

// For a method of Client that takes a Wait, after any arguments that need no conversion.
template <auto Method, class... Arguments>
Number queue_method(Queue& queue, Arguments... arguments) {
  return ask(queue, [=](Client& client, const Wait& wait) {
    return (client.*Method)(arguments..., wait);
  });
}

void bind_queued_writes(nb::class_<Queue>& queue) {
  // PutOptions in plasmid/options.h says what these gain, why they are off and when to use them.
  const auto copies = "copies"_a = 1;
  const auto detached = "detached"_a = false;
  const auto job = "job"_a = nb::none();
  const auto key = "key"_a = nb::none();
  const auto keys = "keys"_a = nb::none();
  queue.def("put_joined", &queue_put_joined, "parts"_a, nb::kw_only(), copies, detached, job, key)
      .def("put_many", &queue_put_many, "buffers"_a, nb::kw_only(), copies, detached, job, keys)
      .def("scatter", &queue_scatter, "buffers"_a, "nodes"_a, nb::kw_only(), copies, detached, job,
           keys)
      .def("create", &queue_create, "size"_a, nb::kw_only(), copies, detached, job, key)
      .def("seal", &queue_seal, "draft"_a)
      .def("adopt", &queue_adopt, "ref"_a, nb::kw_only(), job)
      .def("job", &queue_job, "label"_a, "copies"_a.none(), "quota"_a, "detached"_a);
}

}  // namespace

void bind_queued_calls(nb::class_<Queue>& queue) {
  bind_queued_writes(queue);
  const auto contains = [](Queue& self, nb::handle ref) {
    return queue_method<&Client::contains>(self, to_ref(ref));
  };
  const auto arrived = [](Queue& self, nb::handle ref) {
    return queue_method<&Client::arrived_bytes>(self, to_ref(ref));
  };
  const auto refs = [](Queue& self, nb::handle job) {
    return queue_method<&Client::refs>(self, to_job(job));
  };
  const auto end_job = [](Queue& self, nb::handle job) {
    return queue_method<&Client::end_job>(self, to_job(job));
  };
  const auto jobs = [](Queue& self) {
    return ask(self, std::mem_fn(&Client::jobs), fields_of_each);
  };
  const auto owned = [](Queue& self) {
    return ask(self, std::mem_fn(&Client::owned_here), to_dicts);
  };
  const auto drain = [](Queue& self, bool force, double patience) {
    const auto limit = to_wait(patience).timeout.value_or(std::chrono::nanoseconds::max());
    return ask(
        self, [=](Client& client, const Wait& wait) { return client.drain({wait, force, limit}); });
  };
  queue.def("get_ranges", &queue_get_ranges, "ranges"_a, "verify"_a)
      .def("push", &queue_push, "refs"_a, "node"_a)
      .def("locations_many", &queue_locations, "refs"_a)
      .def("contains", contains, "ref"_a)
      .def("arrived_bytes", arrived, "ref"_a)
      .def("jobs", jobs)
      .def("refs", refs, "job"_a.none())
      .def("lookup", &queue_lookup, "job"_a.none(), "key"_a.none(), "only_looks"_a)
      .def("keys", &queue_keys, "job"_a.none(), "prefix"_a.none())
      .def("end_job", end_job, "job"_a.none())
      .def("stats", &queue_method<&Client::stats>)
      .def("overview", &queue_method<&Client::overview, std::string>, "node"_a)
      .def("remove_node", &queue_method<&Client::remove_node, std::string, bool>, "node"_a,
           "force"_a)
      .def("stop_node", &queue_method<&Client::stop_node, bool>, "all"_a)
      .def("owned_here", owned)
      .def("drain", drain, nb::kw_only(), "force"_a = false, "patience"_a = 60.0)
      .def("resume", &queue_method<&Client::resume>);
}

}  // namespace plasmid::python
