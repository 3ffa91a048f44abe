// The parts of the module, and the conversions that they offer one another.
#pragma once

#include <nanobind/nanobind.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "bindings/plain_type.h"
#include "plasmid/client.h"

namespace plasmid::python {

// When and where something was made, if a task was running. See plasmid/ref_guard.py.
struct Origin {
  static Origin now() noexcept;

  std::uint64_t tasks_begun : 42 = 0;
  std::uint64_t thread : 22 = 0;  // Linux's ids have no more bits.
};

struct PythonRef : Ref {
  Origin origin;
};

}  // namespace plasmid::python

template <>
struct nanobind::detail::type_caster<plasmid::Ref> {
  NB_TYPE_CASTER(plasmid::Ref, const_name("plasmid.Ref"))
  using Type = plasmid::python::PlainType<plasmid::python::PythonRef>;

  bool from_python(handle object, std::uint32_t /*flags*/, cleanup_list* /*cleanup*/) noexcept {
    const plasmid::Ref* ref = Type::find_in(object);
    if (ref != nullptr) value = *ref;
    return ref != nullptr;
  }

  static handle from_cpp(const plasmid::Ref& ref, rv_policy /*policy*/,
                         cleanup_list* /*cleanup*/) noexcept {
    return Type::make({ref, plasmid::python::Origin::now()});
  }
};

namespace plasmid::python {

namespace nb = nanobind;

void bind_ref(nb::module_& module);
void bind_memory(nb::module_& module);
void bind_scope(nb::module_& module);
void bind_stream(nb::module_& module);
void bind_store(nb::module_& module);
void bind_datasets(nb::module_& module);
void bind_jobs(nb::module_& module);
void bind_shuffles(nb::module_& module);
void bind_endings(nb::module_& module);
void bind_event_loop(nb::module_& module);

// These raise TypeError for anything else.
Client& client_of(nb::handle store);
Job to_job(nb::handle object);
const Ref& to_ref(nb::handle object);
std::vector<Ref> to_refs(nb::handle iterable);
std::vector<Ref> one_or_many_refs(nb::handle object);

ByteRange to_range(std::int64_t offset, std::optional<std::int64_t> length);
// From an iterable of (ref, offset, length).
std::vector<RefRange> to_ranges(nb::handle iterable);
bool is_closed(nb::handle store);
nb::list to_dicts(const std::vector<Owned>& all);
// The arguments of plasmid.Job.
nb::tuple fields_of(const Job& job);
nb::list fields_of_each(const std::vector<Job>& jobs);
nb::dict dict_of_keys(const std::vector<Keyed>& keys);

// As this process's connections call the node, or else its address in digits. It never waits.
nb::object name_of_node(const Address& node);

// A read-only memoryview that keeps the object pinned until it is released or collected.
nb::object to_memoryview(View view);

// An iterator of (ref, view). `timeout` is for each step.
nb::object to_iterator(Stream stream, std::optional<double> timeout);

// What becomes of a call's objects if their refs do not reach its caller.
enum class Lifetime : std::uint8_t {
  kScoped,    // They are freed, and otherwise belong to the caller's scope.
  kDetached,  // They are freed.
  kKeyed,     // They stay, since others may have looked them up.
};

nb::object to_draft(Draft draft, nb::handle store, Lifetime lifetime);
// `client` must live for as long as this does.
nb::object to_scope(Client& client);

// Draft.seal in two halves. The first raises unless the draft is open.
struct Sealing {
  std::shared_ptr<Draft> draft;
  Lifetime lifetime;
};
Sealing begin_seal(nb::handle draft);
void end_seal(nb::handle draft, const Ref& ref);

// The innermost open scope on `client` that the caller is inside, or None.
nb::object innermost_scope(const Client& client);

// Gives new objects to the caller's innermost scope on `client`, if it has one.
void add_to_scope(Client& client, std::span<const Result<Ref>> made);
// The same for a call that began in `scope`, which may have ended since, or be None.
void add_to_heir_of(const nb::object& scope, std::span<const Result<Ref>> made);

}  // namespace plasmid::python
