// plasmid.Stream: the iterator that Store.stream returns.
#include <nanobind/stl/string.h>

#include <optional>
#include <string>
#include <utility>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"

namespace plasmid::python {
namespace {

// The GIL guards `busy_`, so only one thread is ever in the Stream.
class Iterator {
 public:
  Iterator(Stream stream, Timeout timeout) : stream_(std::move(stream)), timeout_(timeout) {}

  nb::tuple next() {
    if (!item_ && stream_) take_item();
    if (!item_) throw nb::stop_iteration();
    ++given_;
    auto [ref, view] = std::exchange(item_, {}).value();
    const nb::object name = nb::cast(ref, nb::rv_policy::copy);
    if (view) return nb::make_tuple(name, to_memoryview(std::move(*view)));
    const nb::object error = to_exception(view.error());
    error.attr("ref") = name;
    PyErr_SetObject(error.type().ptr(), error.ptr());
    throw nb::python_error();
  }

  void close() {
    require_idle();
    stream_.reset();
    item_.reset();
  }

  std::string repr() const {
    return fmt::format("<plasmid.Stream, {} objects given{}>", given_, stream_ ? "" : ", closed");
  }

 private:
  void require_idle() const {
    if (busy_) raise({ErrorCode::kInvalidArgument, "another thread is waiting in this stream"});
  }

  // The item is kept first, so that Ctrl-C does not make the stream skip it.
  void take_item() {
    require_idle();
    busy_ = true;
    auto taken = blocking(timeout_, [&](const Wait& wait) { return stream_->next(wait); });
    busy_ = false;
    unwrap(std::move(taken).map([&](auto item) { item_ = std::move(item); }));
  }

  std::optional<Stream> stream_;
  Timeout timeout_;
  std::optional<Stream::Item> item_;
  std::size_t given_ = 0;
  bool busy_ = false;
};

}  // namespace

nb::object to_iterator(Stream stream, Timeout timeout) {
  return nb::cast(new Iterator(std::move(stream), timeout), nb::rv_policy::take_ownership);
}

void bind_stream(nb::module_& module) {
  nb::class_<Iterator>(module, "Stream", "Objects as they arrive, from Store.stream.")
      .def("__iter__", [](nb::object self) { return self; })
      .def("__next__", &Iterator::next)
      .def("close", &Iterator::close, "Gives up the rest, as dropping the stream does.")
      .def("__repr__", &Iterator::repr)
      .attr("__module__") = "plasmid";
}

}  // namespace plasmid::python
