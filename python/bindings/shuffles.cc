// The native half of shuffles. plasmid.Shuffle is in python/plasmid/shuffles.py.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <atomic>
#include <deque>

#include "base/layout.h"
#include "bindings/bindings.h"
#include "bindings/buffers.h"
#include "bindings/queue.h"
#include "plasmid/shuffle.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;
using Number = Queue::Number;

// The client refuses what is merely too large for the shuffle.
std::uint32_t to_count(nb::handle object, const char* what) {
  const nb::object number = result_of(PyNumber_Index(object.ptr()));
  std::uint32_t count = 0;
  if (nb::try_cast(number, count)) return count;
  raise({ErrorCode::kInvalidArgument,
         fmt::format("{} is out of range for a shuffle's {}", nb::str(number).c_str(), what)});
}

Shuffle to_shuffle(nb::handle object) {
  const nb::object packed = nb::getattr(object, "_packed_shuffle", nb::none());
  if (packed.is_none()) {
    PyErr_Format(PyExc_TypeError, "expected a plasmid.Shuffle, not %s (see store.shuffle)",
                 Py_TYPE(object.ptr())->tp_name);
    throw nb::python_error();
  }
  return unwrap(Shuffle::from_bytes(Buffer(packed).bytes()));
}

// The arguments of plasmid.Shuffle.
nb::object shuffle_fields(const Shuffle& shuffle) {
  const std::string packed = shuffle.to_bytes();
  nb::list nodes;
  for (const Address& node : shuffle.nodes) nodes.append(name_of_node(node));
  return nb::make_tuple(nb::bytes(packed.data(), packed.size()), shuffle.job.label,
                        shuffle.producers, shuffle.partitions, to_tuple(nodes));
}

// The calls below take `(client, wait)`, so that a Queue or this can make them.
struct Blocking {
  Blocking(nb::object of, Timeout limit) : store(std::move(of)), timeout(limit) { to_wait(limit); }

  template <class Call, class Convert>
  nb::object run(Call call, Convert convert) const {
    Client& client = client_of(store);
    return convert(blocking(timeout, [&](const Wait& wait) { return call(client, wait); }));
  }

  nb::object store;
  Timeout timeout;
};

// `how` is a Blocking, or else a Queue, and this then gives the call's number.
template <class Call, class Convert>
nb::object run(nb::handle how, Call call, Convert convert,
               CompletionQueue::Work work = CompletionQueue::Work::kCopying) {
  if (!nb::isinstance<Queue>(how)) return nb::cast<const Blocking&>(how).run(call, convert);
  const auto later = [convert](auto result, const nb::object& /*scope*/) {
    return convert(std::move(result));
  };
  return nb::cast(nb::cast<Queue&>(how).start(call, later, {work}));
}

nb::object to_none(Result<> result) {
  unwrap(std::move(result));
  return nb::none();
}

nb::object make_shuffle(nb::handle how, nb::handle parent, const std::string& name,
                        nb::handle producers, nb::handle partitions,
                        const std::vector<std::string>& nodes) {
  const ShuffleOptions sizes{
      {}, to_count(producers, "producers"), to_count(partitions, "partitions")};
  const auto call = [=, job = to_job(parent)](Client& client, const Wait& wait) -> Result<Shuffle> {
    ShuffleOptions options = sizes;
    options.wait = wait;
    for (const std::string& node : nodes) {
      const Result<Address> address = client.address_of(node, wait);
      if (!address) return fail(address.error());
      options.nodes.push_back(*address);
    }
    return client.shuffle(job, name, options);
  };
  return run(
      how, call, [](Result<Shuffle> made) { return shuffle_fields(unwrap(std::move(made))); },
      CompletionQueue::Work::kLight);
}

nb::object free_shuffle(nb::handle how, nb::handle object) {
  const auto call = [shuffle = to_shuffle(object)](Client& client, const Wait& wait) {
    return client.free_shuffle(shuffle, wait);
  };
  return run(how, call, to_none, CompletionQueue::Work::kLight);
}

// Gathers a producer's pieces in batches.
class PieceWriter {
 public:
  PieceWriter(const nb::object& store, nb::handle shuffle, nb::handle producer)
      : store_(store),
        writer_(std::make_shared<ShuffleWriter>(unwrap(client_of(store).start_write_shuffle(
            to_shuffle(shuffle), to_count(producer, "producers"))))) {}

  // True if the batch is full. An iterator may refill one buffer for each piece, so what could
  // change is copied.
  bool add(nb::handle item, bool is_from_iterator) {
    if ((PyTuple_Check(item.ptr()) == 0 && PyList_Check(item.ptr()) == 0) || nb::len(item) != 2)
      throw nb::type_error("a piece is (partition, buffer)");
    const std::uint32_t partition = to_count(item[0], "partitions");
    nb::object buffer = item[1];
    if (is_from_iterator && !is_immutable(buffer)) {
      const Buffer changeable(buffer);
      buffer = nb::bytes(changeable.bytes().data(), changeable.bytes().size());
    }
    batch_->pieces.push_back({partition, batch_->held.emplace_back(buffer).bytes()});
    batch_->bytes += batch_->pieces.back().bytes.size() + (2 * sizeof(Buffer));
    return is_from_iterator && batch_->bytes >= writer_->batch_bytes();
  }

  void add_all(nb::handle items) {
    for (const nb::handle item : items) add(item, false);
  }

  nb::object write(nb::handle how) {
    const std::shared_ptr<Batch> batch = std::exchange(batch_, std::make_shared<Batch>());
    const auto call = [writer = writer_, pieces = std::span(batch->pieces)](Client& /*client*/,
                                                                            const Wait& wait) {
      return writer->write(pieces, wait);
    };
    return run(how, call, [batch](Result<> written) { return to_none(std::move(written)); });
  }

  nb::object commit(nb::handle how) {
    const auto call = [writer = writer_](Client& /*client*/, const Wait& wait) {
      return writer->commit(wait);
    };
    return run(how, call, [](Result<bool> won) { return nb::cast(unwrap(std::move(won))); });
  }

  void close() {
    writer_.reset();
    batch_.reset();
  }

 private:
  struct Batch {
    std::deque<Buffer> held;
    std::vector<ShufflePiece> pieces;
    std::uint64_t bytes = 0;
  };

  static bool is_immutable(nb::handle buffer) {
    PyObject* base =
        PyMemoryView_Check(buffer.ptr()) ? PyMemoryView_GET_BASE(buffer.ptr()) : buffer.ptr();
    return base != nullptr && PyBytes_CheckExact(base);
  }

  nb::object store_;  // Outlasts the writer.
  std::shared_ptr<ShuffleWriter> writer_;
  std::shared_ptr<Batch> batch_ = std::make_shared<Batch>();
};

class PieceReader {
 public:
  PieceReader(const nb::object& store, nb::handle shuffle, nb::handle partition)
      : store_(store),
        shared_(std::make_shared<Shared>(unwrap(client_of(store).read_shuffle(
            to_shuffle(shuffle), to_count(partition, "partitions"))))) {}

  // None if it must first be prepared, and an empty tuple at the end.
  nb::object take() {
    if (!shared_) return nb::make_tuple();
    std::optional<ShuffleReader::Item> item;
    bool is_prepared = false;
    unwrap(shared_->use([&](ShuffleReader& reader) {
      is_prepared = reader.is_prepared();
      return is_prepared ? reader.next().map([&](auto next) { item = std::move(next); })
                         : Result<>();
    }));
    if (!item) return is_prepared ? nb::object(nb::make_tuple()) : nb::none();
    return nb::make_tuple(item->producer, to_memoryview(std::move(item->view)));
  }

  nb::object prepare(nb::handle how, bool only_looks) {
    const auto call = [=, shared = shared_](Client& /*client*/, Wait wait) -> Result<> {
      if (only_looks) wait.timeout = Duration::zero();
      if (!shared) return {};
      return shared->use([&](ShuffleReader& reader) { return reader.prepare(wait); });
    };
    return run(how, call, to_none);
  }

  void close() { shared_.reset(); }

 private:
  struct Shared {
    explicit Shared(ShuffleReader made) : reader(std::move(made)) {}

    template <class Use>
    Result<> use(Use use) {
      if (is_in_use.exchange(true))
        return fail(ErrorCode::kInvalidArgument,
                    "another thread or task is waiting in this partition");
      Result<> result = use(reader);
      is_in_use = false;
      return result;
    }

    ShuffleReader reader;
    std::atomic<bool> is_in_use = false;
  };

  nb::object store_;  // Outlasts the reader.
  std::shared_ptr<Shared> shared_;
};

// For plasmid.arrow. `ends` are the 64-bit offsets between Arrow's strings.
nb::bytes hash_each(nb::handle strings, nb::handle ends) {
  const Buffer data(strings);
  const Buffer offsets(ends);
  std::vector<std::uint64_t> hashes;
  for (Bytes rest = offsets.bytes(); rest.size() >= 2 * kSumBytes; rest = rest.subspan(kSumBytes)) {
    const auto [begin, end] = load<std::array<std::uint64_t, 2>>(rest);
    if (begin > end || end > data.bytes().size())
      raise({ErrorCode::kInvalidArgument, "the column's offsets lie outside its data"});
    hashes.push_back(checksum_of(data.bytes().subspan(begin, end - begin)));
  }
  return nb::bytes(hashes.data(), hashes.size() * kSumBytes);
}

}  // namespace

void bind_shuffles(nb::module_& module) {
  nb::class_<Blocking>(module, "Blocking", "In place of a Queue, has a call made at once.")
      .def(nb::init<nb::object, Timeout>(), "store"_a, "timeout"_a.none());
  module.def("make_shuffle", &make_shuffle, "how"_a, "job"_a.none(), "name"_a, "producers"_a.none(),
             "partitions"_a.none(), "nodes"_a);
  module.def("hash_each", &hash_each, "strings"_a, "ends"_a);
  module.def("free_shuffle", &free_shuffle, "how"_a, "shuffle"_a.none());
  nb::class_<PieceWriter>(module, "PieceWriter", "One attempt of a shuffle's producer.")
      .def(nb::init<const nb::object&, nb::handle, nb::handle>(), "store"_a, "shuffle"_a.none(),
           "producer"_a.none())
      .def(
          "add", [](PieceWriter& self, nb::handle piece) { return self.add(piece, true); },
          "piece"_a.none())
      .def("add_all", &PieceWriter::add_all, "pieces"_a)
      .def("write", &PieceWriter::write, "how"_a)
      .def("commit", &PieceWriter::commit, "how"_a)
      .def("close", &PieceWriter::close);
  nb::class_<PieceReader>(module, "PieceReader", "The pieces of a shuffle's partition.")
      .def(nb::init<const nb::object&, nb::handle, nb::handle>(), "store"_a, "shuffle"_a.none(),
           "partition"_a.none())
      .def("take", &PieceReader::take)
      .def("prepare", &PieceReader::prepare, "how"_a, "only_looks"_a = false)
      .def("close", &PieceReader::close);
}

}  // namespace plasmid::python
