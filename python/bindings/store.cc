// plasmid.Store and plasmid.Push. Calls on many objects convert their arguments, make one call to
// the client without the GIL, and convert the results.
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/buffers.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "bindings/nodes.h"
#include "bindings/puts.h"
#include "bindings/queue.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

// Calls on this little keep the GIL until they have to wait. See blocking().
constexpr std::size_t kFewObjects = 64;
constexpr std::size_t kFewBytes = 65536;

bool are_quick_to_put(std::span<const Bytes> buffers) {
  if (buffers.size() > kFewObjects) return false;
  std::size_t bytes = 0;
  for (const Bytes buffer : buffers) bytes += buffer.size();
  return bytes <= kFewBytes;
}

nb::dict to_dict(const Owned& owned) {
  nb::dict dict;
  dict["owner"] = fmt::format("{:016x}", static_cast<std::uint64_t>(owned.owner));
  dict["detached"] = owned.detached;
  dict["silent"] = owned.silent;
  dict["objects"] = owned.objects;
  dict["bytes"] = owned.bytes;
  dict["refs"] = nb::cast(owned.refs, nb::rv_policy::copy);
  return dict;
}

class Store {
 public:
  Store(const std::string& socket_path, Timeout timeout, bool reconnect)
      : client_(std::make_unique<Client>(unwrap(blocking(timeout, [&](const Wait& wait) {
          return Client::connect(socket_path, wait, reconnect);
        })))) {}

  // The objects must outlive the last Python reference to their owner.
  ~Store() { std::move(*client_).release(); }

  void close() {
    closed_ = true;
    // Once nothing can be freed, a call that has succeeded must give its refs.
    if (!client_->has_ended()) Queue::undo_lasting_calls(*client_);
    const Unlocked unlocked;
    client_->close();
  }

  bool is_closed() const { return closed_; }
  Client& client() const { return *client_; }
  const std::string& node() const { return client_->node(); }
  std::vector<std::string> nodes(Timeout timeout, bool all) const {
    return unwrap(
        blocking(timeout, [&](const Wait& wait) { return client_->members(all, wait); }, true));
  }

  Ref put(nb::handle object, Timeout timeout, std::int64_t copies, bool detached, nb::handle job,
          nb::handle key) {
    const PutKeywords how(copies, detached, job, key);
    const Buffer buffer(object);
    const auto put = [&](const Wait& wait) { return client_->put(buffer.bytes(), how.with(wait)); };
    return hand_over(*client_, blocking(timeout, put, are_quick_to_put(std::array{buffer.bytes()})),
                     how.lifetime());
  }

  nb::list put_many(nb::handle objects, Timeout timeout, std::int64_t copies, bool detached,
                    nb::handle job, nb::handle keys) {
    const Buffers buffers(objects);
    const PutKeywords how(copies, detached, job, keys, buffers.bytes().size());
    const auto put = [&](const Wait& wait) {
      return client_->put_many(buffers.bytes(), how.with(wait));
    };
    return hand_over(*client_, blocking(timeout, put, are_quick_to_put(buffers.bytes())),
                     how.lifetime());
  }

  Ref put_joined(nb::handle objects, Timeout timeout, std::int64_t copies, bool detached,
                 nb::handle job, nb::handle key) {
    const PutKeywords how(copies, detached, job, key);
    const Buffers parts(objects);
    Result<Ref> made = blocking(timeout, [&](const Wait& wait) {
      return client_->put_joined(parts.bytes(), how.with(wait));
    });
    return hand_over(*client_, std::move(made), how.lifetime());
  }

  nb::list scatter(nb::handle objects, nb::handle names, Timeout timeout, std::int64_t copies,
                   bool detached, nb::handle job, nb::handle keys) {
    const Buffers buffers(objects);
    const PutKeywords how(copies, detached, job, keys, buffers.bytes().size());
    const Countdown countdown(timeout);
    const Homes homes(names, buffers.bytes().size());
    const std::vector<Address> places =
        unwrap(blocking(timeout, [&](const Wait& wait) { return homes.resolve(*client_, wait); }));
    return hand_over(*client_,
                     blocking(countdown.left(),
                              [&](const Wait& wait) {
                                return client_->scatter(buffers.bytes(), places, how.with(wait));
                              }),
                     how.lifetime());
  }

  nb::object create(std::int64_t size, Timeout timeout, std::int64_t copies, bool detached,
                    nb::handle job, nb::handle key) {
    const PutKeywords how(copies, detached, job, key);
    const std::uint64_t bytes = to_draft_size(size);
    Draft draft = unwrap(blocking(
        timeout, [&](const Wait& wait) { return client_->create(bytes, how.with(wait)); }));
    return to_draft(std::move(draft), nb::find(this), how.lifetime());
  }

  nb::object scope() { return to_scope(*client_); }

  nb::object get(nb::handle object, Timeout timeout, bool verify, std::int64_t offset,
                 std::optional<std::int64_t> length) {
    const Ref& ref = to_ref(object);
    const ByteRange range = to_range(offset, length);
    const auto get = [&](const Wait& wait) {
      const GetOptions options{.wait = wait, .verify = verify};
      if (offset == 0 && !length) return client_->get(ref, options);
      return client_->get_range(ref, range, options);
    };
    return to_memoryview(unwrap(blocking(timeout, get, true)));
  }

  nb::list get_many(nb::handle objects, Timeout timeout, bool verify) {
    const std::vector<Ref> refs = to_refs(objects);
    const auto get = [&](const Wait& wait) {
      return client_->get_many(refs, {.wait = wait, .verify = verify});
    };
    auto views = blocking(timeout, get, refs.size() <= kFewObjects);
    return unwrap_all(views, to_memoryview);
  }

  nb::list get_ranges(nb::handle objects, Timeout timeout, bool verify) {
    const std::vector<RefRange> ranges = to_ranges(objects);
    const auto get = [&](const Wait& wait) { return client_->get_ranges(ranges, {wait, verify}); };
    auto views = blocking(timeout, get, ranges.size() <= kFewObjects);
    return unwrap_all(views, to_memoryview);
  }

  PendingGet start_get(nb::handle objects, bool verify) {
    return unwrap(client_->start_get(to_refs(objects), verify));
  }

  nb::object stream(nb::handle objects, Timeout timeout, bool verify) {
    const std::vector<Ref> refs = to_refs(objects);
    return to_iterator(
        unwrap(blocking(timeout,
                        [&](const Wait& wait) { return client_->stream(refs, verify, wait); })),
        timeout);
  }

  Ref adopt(nb::handle object, Timeout timeout, nb::handle into) {
    const auto job = into.is_none() ? std::nullopt : std::optional(to_job(into));
    const Ref& ref = to_ref(object);
    Result<Ref> made = blocking(timeout, [&](const Wait& wait) {
      return job ? client_->adopt_into(*job, ref, wait) : client_->adopt(ref, wait);
    });
    return hand_over(*client_, std::move(made), job ? Lifetime::kDetached : Lifetime::kScoped);
  }

  Push push(nb::handle objects, std::string_view name) {
    const std::vector<Ref> refs = one_or_many_refs(objects);
    const Address destination = address_of(name, {});
    return unwrap(
        blocking({}, [&](const Wait& wait) { return client_->push(refs, destination, wait); }));
  }

  bool contains(nb::handle object, Timeout timeout) {
    const Ref& ref = to_ref(object);
    return unwrap(
        blocking(timeout, [&](const Wait& wait) { return client_->contains(ref, wait); }));
  }

  std::uint64_t arrived_bytes(nb::handle object, Timeout timeout) {
    const Ref& ref = to_ref(object);
    return unwrap(
        blocking(timeout, [&](const Wait& wait) { return client_->arrived_bytes(ref, wait); }));
  }

  void free(nb::handle objects, Timeout timeout) {
    const std::vector<Ref> refs = one_or_many_refs(objects);
    const auto free = [&](const Wait& wait) { return client_->free(refs, wait); };
    unwrap(blocking(timeout, free, refs.size() <= kFewObjects));
  }

  PendingFree start_free(nb::handle objects) {
    return client_->start_free(one_or_many_refs(objects));
  }

  std::vector<std::string> locations(nb::handle object, Timeout timeout) {
    const Ref& ref = to_ref(object);
    const Countdown countdown(timeout);
    const auto locate = [&](const Wait& wait) { return client_->locations(ref, wait); };
    return names_of(*client_, unwrap(blocking(timeout, locate)), countdown);
  }

  nb::list locations_many(nb::handle objects, Timeout timeout) {
    const std::vector<Ref> refs = to_refs(objects);
    return blocking(timeout, [&](const Wait& wait) { return Located::find(*client_, refs, wait); })
        .to_lists();
  }

  std::map<std::string, std::uint64_t> stats(Timeout timeout) {
    return unwrap(blocking(timeout, [&](const Wait& wait) { return client_->stats(wait); }));
  }

  nb::object overview(const std::string& node, Timeout timeout) {
    const auto ask = [&](const Wait& wait) { return client_->overview(node, wait); };
    return call_python(import_from("json", "loads"), nb::cast(unwrap(blocking(timeout, ask))));
  }

  nb::list owned_here(Timeout timeout) {
    const auto ask = [&](const Wait& wait) { return client_->owned_here(wait); };
    return to_dicts(unwrap(blocking(timeout, ask)));
  }

  void drain(Timeout timeout, bool force, double patience) {
    const auto limit = to_wait(patience).timeout.value_or(std::chrono::nanoseconds::max());
    unwrap(
        blocking(timeout, [&](const Wait& wait) { return client_->drain({wait, force, limit}); }));
  }

  void remove_node(const std::string& node, Timeout timeout, bool force) {
    unwrap(blocking(timeout,
                    [&](const Wait& wait) { return client_->remove_node(node, force, wait); }));
  }

  void stop_node(Timeout timeout, bool all) {
    unwrap(blocking(timeout, [&](const Wait& wait) { return client_->stop_node(all, wait); }));
  }

  void resume(Timeout timeout) {
    unwrap(blocking(timeout, [&](const Wait& wait) { return client_->resume(wait); }));
  }

  std::string repr() const {
    return fmt::format("<plasmid.Store on {}{}>", node(), closed_ ? ", closed" : "");
  }

 private:
  // A host name may need a look-up.
  Address address_of(std::string_view name, Timeout timeout) const {
    return unwrap(
        blocking(timeout, [&](const Wait& wait) { return client_->address_of(name, wait); }));
  }

  std::unique_ptr<Client> client_;
  NameSource names_{*client_};
  bool closed_ = false;
};

auto timeout_argument() { return "timeout"_a = nb::none(); }

void bind_writing(nb::class_<Store>& store) {
  // PutOptions in plasmid/options.h says what these gain, why they are off and when to use them.
  const auto copies = "copies"_a = 1;
  const auto detached = "detached"_a = false;
  const auto job = "job"_a = nb::none();
  const auto key = "key"_a = nb::none();
  const auto keys = "keys"_a = nb::none();
  store
      .def("put", &Store::put, "buffer"_a, timeout_argument(), nb::kw_only(), copies, detached, job,
           key,
           "Copies a contiguous buffer into the store, and returns its ref once it is saved.\n\n"
           "An array must be in C order. put_value takes any, and keeps its shape and type.\n"
           "With `copies`, it is saved on that many nodes, and copied again when one is lost.\n"
           "With `job`, or if `detached`, it outlives this connection, its node and any scope.\n"
           "With `key`, lookup finds it in that job. If the key exists, the same bytes give its "
           "ref\n"
           "and make up its copies, and other bytes raise KeyExists.")
      .def("put_many", &Store::put_many, "buffers"_a, timeout_argument(), nb::kw_only(), copies,
           detached, job, keys,
           "Puts each buffer, far faster than one call each, and returns their refs.\n\n"
           "If some fail, the error's `results` has a ref or an error for each buffer.")
      .def("put_joined", &Store::put_joined, "parts"_a, timeout_argument(), nb::kw_only(), copies,
           detached, job, key, "The same as put(b''.join(parts)), without making that copy.")
      .def("scatter", &Store::scatter, "buffers"_a, "nodes"_a, timeout_argument(), nb::kw_only(),
           copies, detached, job, keys,
           "Places buffers[i] on nodes[i], and returns their refs once all are saved there.\n\n"
           "In a job, a silent, stalled or draining node is passed over, and `ref.home` tells.\n"
           "The whole may be larger than this node's store. If some fail, the error's\n"
           "`results` has a ref or an error for each buffer.")
      .def("create", &Store::create, "size"_a, timeout_argument(), nb::kw_only(), copies, detached,
           job, key, "Returns a Draft of `size` zero bytes, to be written in place.")
      .def("scope", &Store::scope, nb::keep_alive<0, 1>(),
           "`with store.scope():` frees what this thread or task puts inside it, unless detached.")
      .def("_innermost_scope", [](const Store& self) { return innermost_scope(self.client()); })
      .def("adopt", &Store::adopt, "ref"_a, timeout_argument(), nb::kw_only(), job,
           "Returns a new ref, owned by this worker, to the same bytes on this node.\n\n"
           "Nothing is copied, though the object is fetched if it is not here. The new object\n"
           "outlives the first and its owner. With `job`, it is that job's, and gets its copies.")
      .def("_start_free", &Store::start_free, "refs"_a)
      .def("free", &Store::free, "refs"_a, timeout_argument(),
           "Ends one object or many, whoever owns them. Every copy goes.\n\n"
           "Views that were already handed out stay valid. Freeing twice is not an error.");
}

void bind_reading(nb::class_<Store>& store) {
  store
      .def("get", &Store::get, "ref"_a, timeout_argument(), nb::kw_only(), "verify"_a = true,
           "offset"_a = 0, "length"_a = nb::none(),
           "Returns a read-only memoryview of the object, fetching it to this node if need be.\n\n"
           "The object stays pinned until the view is released or collected. Its bytes are\n"
           "checked first. With verify=False, a copy that was already here is not.\n"
           "With `offset` or `length`, only that range is moved.")
      .def("get_ranges", &Store::get_ranges, "ranges"_a, timeout_argument(), nb::kw_only(),
           "verify"_a = true,
           "Gets each (ref, offset, length) at once, and returns their views in order.\n\n"
           "Only those bytes are moved. It fails as get_many does.")
      .def("get_many", &Store::get_many, "refs"_a, timeout_argument(), nb::kw_only(),
           "verify"_a = true,
           "Gets all the objects at once, and returns their views in order.\n\n"
           "If some fail, the error's `results` has a view or an error for each ref.")
      .def("_start_get", &Store::start_get, "refs"_a, "verify"_a = true)
      .def("stream", &Store::stream, "refs"_a, timeout_argument(), nb::kw_only(), "verify"_a = true,
           "Yields (ref, view) for each object as it arrives, in bounded memory.\n\n"
           "For gathers larger than the store: let go of each view when done with it. A step\n"
           "raises the error of an object that failed, which has its `ref`, and the iterator\n"
           "can then go on with the rest. `timeout` is for each step.")
      .def("push", &Store::push, "refs"_a, "node"_a,
           "Starts to copy one object or many to `node`, where they appear in order.\n\n"
           "Returns a Push at once. The copying goes on if that is dropped.")
      .def("contains", &Store::contains, "ref"_a, timeout_argument(),
           "Is the object whole on this node now? Fetches nothing.")
      .def("arrived_bytes", &Store::arrived_bytes, "ref"_a, timeout_argument(),
           "How much of the object is on this node now: the progress of a fetch.")
      .def("locations", &Store::locations, "ref"_a, timeout_argument(),
           "The nodes that the object's owner has recorded as holding it.")
      .def("locations_many", &Store::locations_many, "refs"_a, timeout_argument(),
           "A list of nodes for each ref, far faster than a call of locations for each.\n\n"
           "If some fail, the error's `results` has a list or an error for each ref.");
}

void bind_draining(nb::class_<Store>& store) {
  store
      .def("owned_here", &Store::owned_here, timeout_argument(),
           "What would end with this node: a dict for each owner on it that has objects.\n\n"
           "The keys are `owner`, `detached`, `silent`, `objects`, `bytes` and `refs` (up to "
           "1,000).")
      .def("drain", &Store::drain, timeout_argument(), nb::kw_only(), "force"_a = false,
           "patience"_a = 60.0,
           "Returns once this node's primaries are saved on others, so that it can be stopped.\n\n"
           "Raises InvalidArgument if owned_here() finds anything, unless forced, and Timeout if\n"
           "nothing moves for `patience` seconds. The node takes no more puts until resume().")
      .def("resume", &Store::resume, timeout_argument(), "Puts a drained node back in service.");
}

std::string describe_push(const Push& push) {
  const Result<> ended = blocking(0.0, [&](const Wait& wait) { return push.wait(wait); });
  raise_if_interrupted();
  if (ended) return "<plasmid.Push, done>";
  if (ended.error().code == ErrorCode::kTimeout) return "<plasmid.Push, under way>";
  return fmt::format("<plasmid.Push, ended by {}>", name_of(ended.error().code));
}

void bind_push(nb::module_& module) {
  nb::class_<Push>(module, "Push", "A push in progress, from Store.push.")
      .def(
          "wait",
          [](const Push& push, Timeout timeout) {
            unwrap(blocking(timeout, [&](const Wait& wait) { return push.wait(wait); }));
          },
          timeout_argument(),
          "Returns once every object is visible at the destination, or raises the first error.\n\n"
          "After Timeout the push goes on, and can be waited for again.")
      .def("cancel", &Push::cancel, nb::call_guard<Unlocked>(),
           "Stops what has not arrived. wait() then raises Cancelled, unless everything had.")
      .def("__repr__", &describe_push)
      .attr("__module__") = "plasmid";
}

}  // namespace

nb::list to_dicts(const std::vector<Owned>& all) {
  nb::list owners;
  for (const Owned& owned : all) owners.append(to_dict(owned));
  return owners;
}

ByteRange to_range(std::int64_t offset, std::optional<std::int64_t> length) {
  if (offset >= 0 && length.value_or(0) >= 0) return {static_cast<std::uint64_t>(offset), length};
  raise({ErrorCode::kInvalidArgument, "offset and length count bytes, and cannot be negative"});
}

std::vector<RefRange> to_ranges(nb::handle iterable) {
  std::vector<RefRange> ranges;
  for (const nb::handle item : to_tuple(iterable)) {
    std::tuple<nb::handle, std::int64_t, std::optional<std::int64_t>> range;
    if (!nb::try_cast(item, range))
      throw nb::type_error("a range is (ref, offset, length), with numbers of at most 63 bits");
    const auto& [ref, offset, length] = range;
    ranges.push_back({to_ref(ref), to_range(offset, length)});
  }
  return ranges;
}

bool is_closed(nb::handle store) { return nb::cast<const Store&>(store).is_closed(); }

Client& client_of(nb::handle store) {
  if (!nb::isinstance<Store>(store)) throw nb::type_error("expected a plasmid.Store");
  return nb::cast<const Store&>(store).client();
}

void bind_store(nb::module_& module) {
  bind_push(module);
  nb::class_<Store> store(
      module, "Store", nb::is_weak_referenceable(),
      "A worker's connection to its node, from plasmid.connect. Any thread may use it.\n\n"
      "It owns the objects that it creates. They end at close(), on leaving `with`, or when the\n"
      "process exits, but not when the Store is garbage collected. A collected Store is closed "
      "once\n"
      "it has no objects, views or other handles left. A forked child connects anew.\n"
      "\nIts objects also end with its node. Once that is back, the next call connects again.\n"
      "\nA `timeout` is in seconds and raises Timeout. Failures end a call even without one.");
  store
      .def(nb::init<const std::string&, Timeout, bool>(), "socket_path"_a, timeout_argument(),
           nb::kw_only(), "reconnect"_a = true)
      .def_prop_ro("node", &Store::node, "'HOST:PORT', the name that others use for this node.")
      .def("nodes", &Store::nodes, timeout_argument(), nb::kw_only(), "all"_a = false,
           "The members that are up. With `all`, also those that are down or draining.")
      .def("remove_node", &Store::remove_node, "node"_a, timeout_argument(), nb::kw_only(),
           "force"_a = false,
           "Declares a member gone for good. Unless forced, it is refused if that node answers.")
      .def("stop_node", &Store::stop_node, timeout_argument(), nb::kw_only(), "all"_a = false,
           "Has this node drain and stop. With `all`, discards the cluster's data and stops all.")
      .def("stats", &Store::stats, timeout_argument(), "This node's counters, by name.")
      .def("overview", &Store::overview, "node"_a = "", timeout_argument(),
           "What `plasmid top` shows: of all the members, or of the one that is named.")
      .def("close", &Store::close, "Ends this owner and its objects. Views stay valid.")
      .def("_has_ended", [](const Store& self) { return self.client().has_ended(); })
      .def("__enter__", [](nb::object self) { return self; })
      .def("__exit__", [](Store& self, const nb::args&) { self.close(); })
      .def("__repr__", &Store::repr)
      .attr("__module__") = "plasmid";
  bind_writing(store);
  bind_reading(store);
  bind_draining(store);
}

}  // namespace plasmid::python
