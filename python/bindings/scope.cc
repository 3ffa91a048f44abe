// plasmid.Scope. A scope belongs to the asyncio task that entered it, or else to the thread, so
// that those who share a store do not free each other's objects. If a generator entered it, it
// covers only what is put while that generator runs, whoever resumes it.
#include "plasmid/scope.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <ranges>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/containers.h"
#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/caller.h"
#include "bindings/errors.h"
#include "bindings/interpreter.h"
#include "bindings/plain_type.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

class Scope;

// The GIL guards this. It is never destroyed, since daemon threads may still use it at exit.
struct OpenScopes {
  Map<std::uint64_t, Scope*> by_number;
  Map<PyObject*, std::vector<Scope*>> by_generator;  // In the order of entering.
};
OpenScopes& open_scopes() {
  static auto* const scopes = new OpenScopes;
  return *scopes;
}

// The numbers of the scopes that were open when this context last entered one, in order. A context
// tells greenlets apart, and the tasks that began inside a thread's scope from older ones.
PyObject* entered_variable() {
  static PyObject* const variable = PyContextVar_New("plasmid_scopes", nb::tuple().ptr());
  return variable;
}

nb::tuple entered_in_context() {
  PyObject* numbers = nullptr;
  if (PyContextVar_Get(entered_variable(), nullptr, &numbers) != 0) throw nb::python_error();
  return nb::steal<nb::tuple>(numbers);
}

// An iterator is replaced by a list, so that the caller can still use it.
std::vector<Ref> read_and_keep(nb::object& refs) {
  const bool can_be_read_again =
      PlainType<PythonRef>::find_in(refs) != nullptr || nb::hasattr(refs, "__len__");
  if (!can_be_read_again) refs = result_of(PySequence_List(refs.ptr()));
  return one_or_many_refs(refs);
}

class Scope {
 public:
  explicit Scope(Client& client) : client_(&client), objects_(client) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  // One that was never left frees nothing: the collector must not wait for the node.
  ~Scope() {
    if (open_) close();
    set_outer(nullptr);
    objects_.release();
  }

  // The scope that gets what the caller puts through `client`. It is held, since Python code that
  // runs meanwhile may let go of it.
  static nb::object innermost(const Client& client) {
    if (open_scopes().by_number.empty()) return nb::none();
    return innermost(client, Caller::find());
  }

  static nb::object innermost(const Client& client, const Caller& caller) {
    const CollectorPause pause;  // No finalizer may close a scope while the table is being read.
    for (const Generator& generator : std::span(caller.generators).first(caller.in_task)) {
      const std::vector<Scope*>* scopes = find_in(open_scopes().by_generator, generator.address());
      if (scopes == nullptr) continue;
      for (Scope* scope : std::views::reverse(*scopes)) {
        if (!scope->is_open_on(client) || !scope->is_inside(generator)) continue;
        scope->leave_scopes_of_others(caller);
        // In doubt, neither this scope nor one around it may free the object.
        return caller.is_certain || scope->belongs_to(caller) ? nb::find(scope) : nb::none();
      }
    }
    const nb::tuple numbers = entered_in_context();
    for (std::size_t i = numbers.size(); i-- > 0;) {
      Scope* scope = with_number(numbers[i]);
      if (scope != nullptr && scope->is_open_on(client) && scope->belongs_to(caller) &&
          !scope->is_suspended(caller)) {
        return nb::find(scope);
      }
    }
    if (Scope* scope = around_runner(client, caller)) return nb::find(scope);
    Scope* lent = heir_of(scope_of_ticket());
    return lent != nullptr && lent->is_open_on(client) ? nb::find(lent) : nb::none();
  }

  void add(const Ref& ref) { std::ignore = objects_.add(ref); }

  nb::object add_given(nb::object refs) {
    const std::vector<Ref> given = read_and_keep(refs);
    if (!open_) raise({ErrorCode::kInvalidArgument, "add() works only inside the scope's block"});
    for (const Ref& ref : given) add(ref);
    note_step();
    return refs;
  }

  nb::object enter(nb::object self) {
    const Caller caller = Caller::find();
    if (number_ != 0) raise({ErrorCode::kInvalidArgument, "a scope can be entered only once"});
    const CollectorPause pause;
    static std::uint64_t entered = 0;
    number_ = ++entered;
    thread_ = PyThread_get_thread_ident();
    if (!caller.is_in_loop) base_ = caller.base;
    if (!caller.task.is_none()) task_ = weak_reference_to(caller.task);
    for (const Generator& generator : std::span(caller.generators).first(caller.in_task)) {
      generators_.push_back(generator);
      if (!generator.has_manager()) break;
    }
    note_in_context(caller);
    const nb::object outer = innermost(*client_, caller);
    open_ = true;
    set_outer(outer.is_none() ? nullptr : &nb::cast<Scope&>(outer));
    open_scopes().by_number[number_] = this;
    for (const Generator& one : generators_)
      open_scopes().by_generator[one.address()].push_back(this);
    return self;
  }

  // An inner scope that has the object passes it outward, and so to this one.
  nb::object keep(nb::object refs) {
    const std::vector<Ref> kept = read_and_keep(refs);
    note_step();
    for (std::vector<Scope*> scopes{this}; !scopes.empty();) {
      Scope& scope = *scopes.back();
      scopes.pop_back();
      if (!scope.open_ && &scope != this) continue;
      scopes.insert(scopes.end(), scope.inner_.begin(), scope.inner_.end());
      for (const Ref& ref : kept) scope.objects_.keep(ref);
    }
    return refs;
  }

  // Closes the scope, and returns the objects that the caller must now free.
  std::vector<Ref> leave(bool has_failed) {
    if (!open_) return {};
    has_failed_ = has_failed;
    plasmid::Scope::Contents had = objects_.release();
    if (outer_ != nullptr) {
      for (const Ref& ref : had.kept) outer_->add(ref);
    }
    close();
    return std::move(had.ending);
  }

  bool has_failed() const { return has_failed_; }
  bool has_failed_on(const Client& client) const { return has_failed_ && client_ == &client; }

  void exit(const nb::args& exception) {
    const std::vector<Ref> ending = leave(exception.size() > 0 && !exception[0].is_none());
    // Only an owner's end or silence fails this, and its objects go with it.
    std::ignore = blocking({}, [&](const Wait& wait) { return client_->free(ending, wait); });
    raise_if_interrupted();
  }

  std::string repr() const {
    if (!open_) return "<plasmid.Scope, not open>";
    return fmt::format("<plasmid.Scope of {} objects, {} kept>", objects_.added(), objects_.kept());
  }

  // For a scope or None, the open scope that gets the writes which were begun in it, if any.
  static Scope* heir_of(const nb::object& object) {
    auto* scope = nb::cast<Scope*>(object);
    return scope == nullptr || scope->open_ ? scope : scope->outer_;
  }

 private:
  bool is_open_on(const Client& client) const { return open_ && client_ == &client; }

  static Scope* with_number(nb::handle number) {
    Scope* const* scope = find_in(open_scopes().by_number, nb::cast<std::uint64_t>(number));
    return scope != nullptr ? *scope : nullptr;
  }

  // A thread's scope also covers the tasks of an event loop that the thread runs inside it.
  bool belongs_to(const Caller& caller) const {
    if (!task_.is_valid()) return thread_ == PyThread_get_thread_ident();
    return !caller.task.is_none() && call_python(task_).is(caller.task);
  }

  // Whether the scope's block is in progress whenever this generator runs.
  bool is_inside(const Generator& running) const {
    for (const Generator& one : generators_) {
      if (one.is(running)) return true;
      if (!one.serves_a_block()) break;
    }
    return false;
  }

  // Whether a generator has yielded from the scope's block, to a consumer who is outside it.
  bool is_suspended(const Caller& caller) const {
    return !std::ranges::all_of(generators_, &Generator::serves_a_block) && !runs_under(caller);
  }

  bool runs_under(const Caller& caller) const {
    return std::ranges::any_of(caller.generators, [&](auto& one) { return is_inside(one); });
  }

  // A generator's enclosing scope is that of whoever ran its first step. Once a step is run from
  // outside that scope, it must not inherit what the generator keeps.
  void leave_scopes_of_others(const Caller& caller) {
    for (Scope* scope = this; scope->outer_ != nullptr; scope = scope->outer_) {
      const Scope& outer = *scope->outer_;
      if (outer.runs_under(caller)) continue;
      const bool covers = outer.belongs_to(caller) && !outer.is_suspended(caller);
      if (!covers && &outer != heir_of(scope_of_ticket())) scope->set_outer(nullptr);
      return;
    }
  }

  void note_step() {
    if (generators_.empty()) return;
    const Caller caller = Caller::find();
    const CollectorPause pause;
    if (runs_under(caller)) leave_scopes_of_others(caller);
  }

  // An asyncio.Runner runs each coroutine in the context that it began with, which may be older
  // than the scope.
  static Scope* around_runner(const Client& client, const Caller& caller) {
    if (!caller.is_runners_task()) return nullptr;
    Scope* last = nullptr;
    for (const auto& [number, scope] : open_scopes().by_number) {
      const bool covers =
          scope->base_.is(caller.base) && scope->is_open_on(client) && !scope->is_suspended(caller);
      if (covers && (last == nullptr || number > last->number_)) last = scope;
    }
    return last;
  }

  void note_in_context(const Caller& caller) const {
    nb::list numbers;
    for (const nb::handle number : entered_in_context()) {
      const Scope* scope = with_number(number);
      if (scope != nullptr && scope->belongs_to(caller)) numbers.append(number);
    }
    numbers.append(number_);
    result_of(PyContextVar_Set(entered_variable(), to_tuple(numbers).ptr()));
  }

  void set_outer(Scope* outer) {
    if (outer_ != nullptr) outer_->inner_.erase(this);
    outer_ = outer;
    if (outer_ != nullptr) outer_->inner_.insert(this);
  }

  void close() {
    open_ = false;
    for (Scope* inner : std::exchange(inner_, {})) {
      inner->has_failed_ = has_failed_ && !inner->open_;
      inner->set_outer(inner->has_failed_ ? nullptr : outer_);
    }
    if (has_failed_) set_outer(nullptr);
    open_scopes().by_number.erase(number_);
    for (const Generator& one : std::exchange(generators_, {})) {
      std::vector<Scope*>& scopes = open_scopes().by_generator.at(one.address());
      scopes.erase(std::find(scopes.rbegin(), scopes.rend(), this).base() - 1);
      if (scopes.empty()) open_scopes().by_generator.erase(one.address());
    }
    base_.reset();
  }

  Client* client_;
  std::uint64_t number_ = 0;  // Counts up with each scope that is entered.
  bool open_ = false;
  bool has_failed_ = false;  // It or its heir was left by an exception.
  unsigned long thread_ = 0;
  nb::object task_;  // If a task entered it. A strong reference would keep an abandoned one alive.
  nb::object base_;  // Of the stack, if it was entered outside any event loop.
  std::vector<Generator> generators_;  // Those that can suspend its block, innermost first.
  // An outer scope is open. One that has ended normally keeps it, as the heir of its writes.
  Scope* outer_ = nullptr;
  Set<Scope*> inner_;
  plasmid::Scope objects_;
};

}  // namespace

nb::object to_scope(Client& client) {
  return nb::cast(new Scope(client), nb::rv_policy::take_ownership);
}

nb::object innermost_scope(const Client& client) { return Scope::innermost(client); }

void add_to_scope(Client& client, std::span<const Result<Ref>> made) {
  nb::object scope;
  try {
    scope = Scope::innermost(client);
  } catch (const nb::python_error&) {  // Such as Ctrl-C, in the Python code that finds the task.
    free_unseen(client, made);
    throw;
  }
  if (scope.is_none()) {
    const nb::object lent = scope_of_ticket();
    if (lent.is_none() || !nb::cast<const Scope&>(lent).has_failed_on(client)) return;
    free_unseen(client, made);
    raise({ErrorCode::kCancelled, "an exception has ended the call's scope"});
  }
  for (auto& found = nb::cast<Scope&>(scope); const Result<Ref>& ref : made) {
    if (ref) found.add(*ref);
  }
}

void add_to_heir_of(const nb::object& scope, std::span<const Result<Ref>> made) {
  for (Scope* heir = Scope::heir_of(scope); const Result<Ref>& ref : made) {
    if (heir != nullptr && ref) heir->add(*ref);
  }
}

void bind_scope(nb::module_& module) {
  Caller::prepare();
  nb::class_<Scope>(module, "Scope",
                    "From Store.scope. Leaving its `with` block frees what was put inside it.")
      .def("add", &Scope::add_given, "refs"_a,
           "Has the scope free one object or many, whoever put them. Returns as keep does.")
      .def("keep", &Scope::keep, "refs"_a,
           "Spares one object or many, and returns them. They pass to the enclosing scope, if any."
           "\n\nAn iterator, or any other iterable with no length, is returned as a list.")
      .def("__enter__", [](const nb::object& self) { return nb::cast<Scope&>(self).enter(self); })
      .def("__exit__", &Scope::exit)
      .def("_leave", &Scope::leave, "has_failed"_a)
      .def_prop_ro("_has_failed", &Scope::has_failed)
      .def("__repr__", &Scope::repr)
      .attr("__module__") = "plasmid";
}

}  // namespace plasmid::python
