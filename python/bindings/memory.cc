// The store's memory as Python sees it: views to read, and drafts to write.
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <cstddef>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"
#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/buffers.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "bindings/puts.h"
#include "os/mapping.h"
#include "os/process.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

nb::object memoryview_of(nb::handle exporter) {
  nb::object view = nb::steal(PyMemoryView_FromObject(exporter.ptr()));
  if (!view.is_valid()) throw nb::python_error();
  return view;
}

// Exports a draft's memory, which stays mapped for as long as this lives. Some consumers, such as
// numpy.ndarray, give their export back at once, and keep only the address and the exporter.
struct DraftPages {
  std::shared_ptr<Draft> draft;
};

template <class Exporter>
nb::object export_by(Exporter exporter) {
  return memoryview_of(result_of(PlainType<Exporter>::make(std::move(exporter))));
}

// A Draft, and what became of it. The GIL guards `draft_`, so only one thread ever ends it.
class PythonDraft {
 public:
  PythonDraft(Draft draft, nb::handle store, Lifetime lifetime)
      : size_(draft.buffer().size()),
        draft_(std::make_shared<Draft>(std::move(draft))),
        store_(nb::borrow(store)),
        client_(&client_of(store)),
        lifetime_(lifetime) {}

  bool is_open() const { return draft_ != nullptr; }

  void require_open() const {
    if (!draft_) raise({ErrorCode::kInvalidArgument, "the draft is already sealed or discarded"});
  }

  nb::object buffer() const {
    require_open();
    if (os::this_process() == process_) return export_by(DraftPages{draft_});
    raise({ErrorCode::kInvalidArgument, "a forked child cannot use a draft that its parent made"});
  }

  Ref ref() const {
    if (ref_) return *ref_;
    raise({ErrorCode::kInvalidArgument,
           "the draft has no ref until it is sealed, by seal() or at the end of its `with` block"});
  }

  Ref seal(Timeout timeout) {
    if (ref_) return *ref_;
    require_open();
    to_wait(timeout);  // A bad timeout must not cost the draft.
    const std::shared_ptr<Draft> draft = std::move(draft_);
    Result<Ref> sealed = blocking(timeout, [&](const Wait& wait) { return draft->seal(wait); });
    return ref_.emplace(hand_over(*client_, std::move(sealed), lifetime_));
  }

  Sealing begin_seal() {
    require_open();
    return {std::move(draft_), lifetime_};
  }
  void end_seal(const Ref& ref) { ref_ = ref; }

  void discard() {
    if (const std::shared_ptr<Draft> draft = std::move(draft_)) draft->discard();
  }

  void exit(const nb::args& exception) {
    if (draft_ && exception[0].is_none()) seal(std::nullopt);
    discard();
  }

  std::string repr() const {
    const char* state = draft_ ? "open" : ref_ ? "sealed" : "discarded";
    return fmt::format("<plasmid.Draft of {} bytes, {}>", size_, state);
  }

 private:
  std::size_t size_;
  // Until its end. Programs keep drafts for their refs, and each would otherwise keep a mapping.
  std::shared_ptr<Draft> draft_;
  nb::object store_;
  Client* client_;
  Lifetime lifetime_;
  std::optional<Ref> ref_;
  pid_t process_ = os::this_process();
};

// Copy-on-write pages or a copy, with a View of their own.
struct OwnPages {
  View view;
  MutableBytes pages;
  std::vector<std::byte> copy{};
};

nb::object copy_on_write(nb::handle view) {
  const nb::object pin = view.attr("obj");
  const View* pinned = PlainType<View>::find_in(pin);
  if (pinned == nullptr) throw nb::type_error("expected a view that a get gave");
  View own = pinned->clone();
  const MutableBytes pages = unwrap(own.copy_on_write());
  return memoryview_of(nb::cast(OwnPages{std::move(own), pages}));
}

nb::object shield(nb::object view) {
  constexpr std::size_t kMostCopiedForAMapping = 16 << 20;
  const View* pinned = PlainType<View>::find_in(nb::getattr(view, "obj"));
  if (pinned == nullptr) return view;
  const Buffer buffer(view);
  const Bytes bytes = buffer.bytes();
  OwnPages own{pinned->clone(), {}};
  if (os::Mapping::has_few() || bytes.size() > kMostCopiedForAMapping) {
    own.pages = unwrap(own.view.copy_on_write())
                    .subspan(bytes.data() - pinned->bytes().data(), bytes.size());
  } else {
    own.copy.resize(bytes.size() + kGranule);
    const auto address = reinterpret_cast<std::uintptr_t>(own.copy.data());
    own.pages = MutableBytes(own.copy).subspan(-address % kGranule, bytes.size());
    copy_bytes(bytes, own.pages);
  }
  return memoryview_of(nb::cast(std::move(own))).attr("toreadonly")();
}

std::vector<std::uint64_t> checksums(nb::handle parts) {
  const Buffers buffers(parts);
  std::vector<std::uint64_t> sums(buffers.bytes().size());
  const Unlocked unlocked;
  std::ranges::transform(buffers.bytes(), sums.begin(), checksum_of);
  return sums;
}

void drop_unwritten(nb::handle mapping) {
  const nb::object exporter = mapping.attr("obj");
  os::drop_unwritten(nb::cast<const OwnPages&>(exporter).pages);
}

// Holds a slice of a memoryview, to stand as the exporter of just those bytes.
struct Section {
  nb::object slice;
};

nb::object isolate(nb::handle view) {
  nb::object slice = memoryview_of(view);  // A new one, which nobody else can release.
  if (PyBuffer_IsContiguous(PyMemoryView_GET_BUFFER(slice.ptr()), 'C') == 0) {
    throw nb::type_error("expected a contiguous buffer");
  }
  return export_by(Section{std::move(slice)});
}

// The buffer protocol. A memoryview holds on to its exporter, and so to the memory.
int export_bytes(PyObject* self, Bytes bytes, bool read_only, Py_buffer* buffer, int flags) {
  static const std::byte kSomewhere{};  // Consumers expect an address even for no bytes.
  auto* data = const_cast<std::byte*>(bytes.empty() ? &kSomewhere : bytes.data());
  return PyBuffer_FillInfo(buffer, self, data, std::ssize(bytes), read_only ? 1 : 0, flags);
}

int export_view(PyObject* self, Py_buffer* buffer, int flags) {
  return export_bytes(self, PlainType<View>::find_in(self)->bytes(), true, buffer, flags);
}

int export_section(PyObject* self, Py_buffer* buffer, int flags) {
  const Py_buffer& of = *PyMemoryView_GET_BUFFER(PlainType<Section>::find_in(self)->slice.ptr());
  return PyBuffer_FillInfo(buffer, self, of.buf, of.len, of.readonly, flags);
}

int export_draft(PyObject* self, Py_buffer* buffer, int flags) {
  const Draft& draft = *PlainType<DraftPages>::find_in(self)->draft;
  return export_bytes(self, draft.buffer(), false, buffer, flags);
}

int export_own_pages(PyObject* self, Py_buffer* buffer, int flags) {
  if (!nb::inst_ready(self)) {
    PyErr_SetString(PyExc_BufferError, "only a store makes views");
    return -1;
  }
  return export_bytes(self, nb::inst_ptr<OwnPages>(self)->pages, false, buffer, flags);
}

const PyType_Slot kOwnPagesSlots[] = {{Py_bf_getbuffer, reinterpret_cast<void*>(export_own_pages)},
                                      {0, nullptr}};

}  // namespace

nb::object to_memoryview(View view) { return export_by(std::move(view)); }

nb::object to_draft(Draft draft, nb::handle store, Lifetime lifetime) {
  return nb::cast(PythonDraft(std::move(draft), store, lifetime));
}

Sealing begin_seal(nb::handle draft) { return nb::cast<PythonDraft&>(draft).begin_seal(); }

void end_seal(nb::handle draft, const Ref& ref) { nb::cast<PythonDraft&>(draft).end_seal(ref); }

void bind_memory(nb::module_& module) {
  PlainType<View>::define("plasmid._native.Pin",
                          "Keeps an object in place for the memoryviews of it.",
                          {{Py_bf_getbuffer, reinterpret_cast<void*>(export_view)}});
  module.attr("Pin") = PlainType<View>::type();
  const nb::class_<OwnPages> own_pages(module, "OwnPages", nb::type_slots(kOwnPagesSlots),
                                       nb::is_weak_referenceable(),
                                       "Keeps copy-on-write pages for the memoryviews of them.");
  module.def("copy_on_write", &copy_on_write, "view"_a,
             "A writable memoryview of the object that a get gave. Nobody else sees the writes.");
  module.def(
      "shield", &shield, "view"_a,
      "The same bytes, mapped copy-on-write or else copied, so that a stray write harms nobody.");
  module.def("checksums", &checksums, "parts"_a,
             "One for each part. They tell whether it has changed.");
  module.def("drop_unwritten", &drop_unwritten, "mapping"_a,
             "Takes what was only read of a copy_on_write() out of the resident memory.");
  PlainType<Section>::define("plasmid._native.Section", "Exports a part of another buffer.",
                             {{Py_bf_getbuffer, reinterpret_cast<void*>(export_section)}});
  module.def("isolate", &isolate, "view"_a,
             "A memoryview of the same memory, whose `obj` exports nothing around it.");

  PlainType<DraftPages>::define("plasmid._native.DraftPages",
                                "Keeps a draft's memory mapped for the memoryviews of it.",
                                {{Py_bf_getbuffer, reinterpret_cast<void*>(export_draft)}});
  nb::class_<PythonDraft>(module, "Draft",
                          "An object being written in place, from Store.create.\n\n"
                          "Leaving its `with` block seals it, and an exception discards it.")
      .def_prop_ro("buffer", &PythonDraft::buffer,
                   "A writable memoryview. Kept past the seal, it no longer reaches the object.")
      .def_prop_ro("ref", &PythonDraft::ref, "The object's ref, once it is sealed.")
      .def_prop_ro("_is_open", &PythonDraft::is_open)
      .def("seal", &PythonDraft::seal, "timeout"_a = nb::none(),
           "Makes the object immutable, and returns its ref once it is saved.")
      .def("discard", &PythonDraft::discard, "Gives the space back, unless it is sealed.")
      .def("__enter__", [](nb::object self) { return self; })
      .def("__exit__", &PythonDraft::exit)
      .def("__repr__", &PythonDraft::repr)
      .attr("__module__") = "plasmid";
}

}  // namespace plasmid::python
