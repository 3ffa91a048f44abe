// plasmid.Scope. A scope belongs to the asyncio task that entered it, or else to the thread, so
// that those who share a store do not free each other's objects. If a generator entered it, it
// covers only what is put while that generator runs, whoever resumes it.
#include "plasmid/scope.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <ranges>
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

// The open scopes of each task, context, stack's base and generator's frame, in the order of
// entering. The GIL guards it. It is never destroyed, since daemon threads may still use it at
// exit.
Map<PyObject*, std::vector<Scope*>>& open_scopes() {
  static auto* const scopes = new Map<PyObject*, std::vector<Scope*>>;
  return *scopes;
}

// The last scope that the thread entered outside of any task: a weak reference to its context, and
// its number. The tasks that are started inside that scope inherit this.
PyObject* thread_variable() {
  static PyObject* const variable = PyContextVar_New("plasmid_scope", Py_None);
  return variable;
}

nb::object weak_reference_to(nb::handle object) {
  return result_of(PyWeakref_NewRef(object.ptr(), nullptr));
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
    if (open_scopes().empty()) return nb::none();
    const nb::object task = current_task();
    const CollectorPause pause;  // No finalizer may close a scope while the table is being read.
    Scope* found = nullptr;
    std::vector<Delegation> delegations;
    const std::vector<nb::object> generators = running_generators(&delegations);
    for (const Delegation& one : delegations) {
      if (found == nullptr) found = last_of(one.delegate, client);
    }
    for (const nb::object& generator : generators) {
      if (found == nullptr) found = last_of(generator, client);
    }
    if (found == nullptr) found = last_of(task.is_none() ? current_context() : task, client);
    if (found == nullptr) found = around_context(client);
    if (found == nullptr && !task.is_none()) found = around_runner(task, client);
    if (found != nullptr) return nb::find(found);
    Scope* lent = heir_of(scope_of_ticket());
    return lent != nullptr && lent->is_open_on(client) ? nb::find(lent) : nb::none();
  }

  // Of two scopes or Nones, the open one that was entered last.
  static nb::object later(const nb::object& one, const nb::object& other) {
    const auto number_of = [](const Scope* scope) { return scope != nullptr ? scope->number_ : 0; };
    Scope* rival = heir_of(other);
    return number_of(rival) > number_of(heir_of(one)) ? nb::find(rival) : one;
  }

  void add(const Ref& ref) { std::ignore = objects_.add(ref); }

  nb::object enter(nb::object self) {
    if (number_ != 0) raise({ErrorCode::kInvalidArgument, "a scope can be entered only once"});
    static std::uint64_t entered = 0;
    number_ = ++entered;
    thread_ = PyThread_get_thread_ident();
    nb::object owner = current_task();
    if (owner.is_none()) {
      owner = note_in_context();
      const Stack stack = whole_stack();
      if (stack.main_task.is_none() && !stack.base.is_none()) base_ = stack.base;
    }
    owner_ = owner.ptr();
    weak_owner_ = weak_reference_to(owner);
    if (const auto generators = running_generators(&delegations_); !generators.empty()) {
      generator_ = generators.front();
    }
    const nb::object outer = innermost(*client_);
    open_ = true;
    set_outer(outer.is_none() ? nullptr : &nb::cast<Scope&>(outer));
    for (PyObject* holder : holders()) open_scopes()[holder].push_back(this);
    return self;
  }

  // An inner scope that has the object passes it outward, and so to this one.
  nb::object keep(nb::object refs) {
    const bool can_be_read_again =
        PlainType<Ref>::find_in(refs) != nullptr || nb::hasattr(refs, "__len__");
    if (!can_be_read_again) refs = result_of(PySequence_List(refs.ptr()));
    const std::vector<Ref> kept = one_or_many_refs(refs);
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
    // The owner is this connection, so only its end fails this, and the objects end with it.
    std::ignore = blocking({}, [&](const Wait& wait) { return client_->free(ending, wait); });
    raise_if_interrupted();
  }

  std::string repr() const {
    if (!open_) return "<plasmid.Scope, not open>";
    return fmt::format("<plasmid.Scope of {} objects, {} kept>", objects_.added(), objects_.kept());
  }

 private:
  // For a scope or None, the open scope that gets the writes which were begun in it, if any.
  static Scope* heir_of(const nb::object& object) {
    auto* scope = nb::cast<Scope*>(object);
    return scope == nullptr || scope->open_ ? scope : scope->outer_;
  }

  bool is_open_on(const Client& client) const { return open_ && client_ == &client; }

  // A scope that was never left may outlive its owner, whose address is then reused.
  bool is_active_for(nb::handle holder) const {
    if (std::ranges::any_of(delegations_, &Delegation::is_void)) return false;
    const auto is_holder = [&](const Delegation& one) { return holder.is(one.delegate); };
    if (holder.is(generator_) || std::ranges::any_of(delegations_, is_holder)) return true;
    return (holder.is(base_) || call_python(weak_owner_).is(holder)) &&
           !(generator_.is_valid() && is_suspended(generator_));
  }

  template <class Accept = bool (*)(const Scope&)>
  static Scope* last_of(
      nb::handle holder, const Client& client, Accept accept = [](const Scope&) { return true; }) {
    const std::vector<Scope*>* scopes = find_in(open_scopes(), holder.ptr());
    if (scopes == nullptr) return nullptr;
    for (Scope* scope : std::views::reverse(*scopes)) {
      if (scope->is_open_on(client) && accept(*scope) && scope->is_active_for(holder)) return scope;
    }
    return nullptr;
  }

  // A thread's scope covers what that thread runs in copies of its context, as an event loop does
  // its new tasks and callbacks.
  static Scope* around_context(const Client& client) {
    PyObject* value = nullptr;
    if (PyContextVar_Get(thread_variable(), nullptr, &value) != 0) throw nb::python_error();
    const nb::object noted = nb::steal(value);
    if (noted.is_none()) return nullptr;
    const auto last = nb::cast<std::uint64_t>(noted[1]);
    return last_of(call_python(nb::object(noted[0])), client, [&](const Scope& scope) {
      return scope.number_ <= last && scope.thread_ == PyThread_get_thread_ident();
    });
  }

  // An asyncio.Runner runs each coroutine in the context that it began with, which may be older
  // than the scope.
  static Scope* around_runner(nb::handle task, const Client& client) {
    const Stack stack = whole_stack();
    return task.is(stack.main_task) ? last_of(stack.base, client) : nullptr;
  }

  // Returns the context. A thread has none until a variable is set.
  nb::object note_in_context() const {
    const auto set = [](nb::handle value) {
      result_of(PyContextVar_Set(thread_variable(), value.ptr()));
    };
    if (current_context().is_none()) set(nb::none());
    set(nb::make_tuple(weak_reference_to(current_context()), number_));
    return current_context();
  }

  std::vector<PyObject*> holders() const {
    std::vector all{owner_};
    if (base_.is_valid()) all.push_back(base_.ptr());
    if (generator_.is_valid()) all.push_back(generator_.ptr());
    for (const Delegation& one : delegations_) all.push_back(one.delegate.ptr());
    return all;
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
    for (PyObject* holder : holders()) {
      std::vector<Scope*>& scopes = open_scopes().at(holder);
      scopes.erase(std::find(scopes.rbegin(), scopes.rend(), this).base() - 1);
      if (scopes.empty()) open_scopes().erase(holder);
    }
    base_.reset();
    generator_.reset();
    delegations_.clear();
  }

  Client* client_;
  std::uint64_t number_ = 0;  // Counts up with each scope that is entered.
  bool open_ = false;
  bool has_failed_ = false;  // It or its heir was left by an exception.
  unsigned long thread_ = 0;
  // The task or context. A strong reference would keep a task that was abandoned alive.
  PyObject* owner_ = nullptr;
  nb::object weak_owner_;
  nb::object base_;       // Of the stack, if it was entered outside any task or Runner.
  nb::object generator_;  // Its frame.
  std::vector<Delegation> delegations_;
  // An outer scope is open. One that has ended normally keeps it, as the heir of its writes.
  Scope* outer_ = nullptr;
  Set<Scope*> inner_;
  plasmid::Scope objects_;
};

}  // namespace

nb::object to_scope(Client& client) {
  return nb::cast(new Scope(client), nb::rv_policy::take_ownership);
}

nb::object innermost_scope(const Client& client, const nb::object& rival) {
  return Scope::later(Scope::innermost(client), rival);
}

void add_to_scope(Client& client, std::span<const Result<Ref>> made) {
  const nb::object scope = Scope::innermost(client);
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

void bind_scope(nb::module_& module) {
  nb::class_<Scope>(module, "Scope",
                    "From Store.scope. Leaving its `with` block frees what was put inside it.")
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
