// plasmid.Scope. The open scopes form a chain in a context variable, so threads and asyncio tasks
// that share a store do not free each other's objects.
#include "plasmid/scope.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <string>
#include <utility>
#include <vector>

#include "bindings/bindings.h"
#include "bindings/blocking.h"
#include "bindings/errors.h"

namespace plasmid::python {
namespace {

using namespace nb::literals;

PyObject* innermost_variable() {
  static PyObject* const variable = PyContextVar_New("plasmid_scope", Py_None);
  return variable;
}

nb::object innermost() {
  PyObject* scope = nullptr;
  if (PyContextVar_Get(innermost_variable(), nullptr, &scope) != 0) throw nb::python_error();
  return nb::steal(scope);
}

void set_innermost(nb::handle scope) {
  if (!nb::steal(PyContextVar_Set(innermost_variable(), scope.ptr())).is_valid()) {
    throw nb::python_error();
  }
}

class Scope {
 public:
  explicit Scope(Client& client) : client_(&client), objects_(client) {}
  Scope(Scope&&) = default;
  // One that was never left frees nothing: the collector must not wait for the node.
  ~Scope() { objects_.release(); }

  // The first that is open on `client`, from `scope` outward. A task can outlast its scope.
  static Scope* find(nb::handle scope, const Client& client) {
    while (!scope.is_none()) {
      auto& found = nb::cast<Scope&>(scope);
      if (found.open_ && found.client_ == &client) return &found;
      scope = found.outer_;
    }
    return nullptr;
  }

  void add(const Ref& ref) { std::ignore = objects_.add(ref); }

  nb::object enter(nb::object self) {
    if (outer_.is_valid()) raise({ErrorCode::kInvalidArgument, "a scope can be entered only once"});
    outer_ = innermost();
    set_innermost(self);
    open_ = true;
    return self;
  }

  nb::object keep(nb::object refs) {
    for (const Ref& ref : one_or_many_refs(refs)) objects_.keep(ref);
    return refs;
  }

  // Closes the scope, and returns the objects that the caller must now free.
  std::vector<Ref> leave(nb::handle self) {
    if (!std::exchange(open_, false)) return {};
    if (innermost().is(self)) set_innermost(outer_);
    plasmid::Scope::Contents had = objects_.release();
    if (Scope* outer = find(outer_, *client_)) {
      for (const Ref& ref : had.kept) outer->add(ref);
    }
    return std::move(had.ending);
  }

  void exit(nb::handle self) {
    const std::vector<Ref> ending = leave(self);
    // The owner is this connection, so only its end fails this, and the objects end with it.
    std::ignore = blocking({}, [&](const Wait& wait) { return client_->free(ending, wait); });
    raise_if_interrupted();
  }

  std::string repr() const {
    if (!open_) return "<plasmid.Scope, not open>";
    return fmt::format("<plasmid.Scope of {} objects, {} kept>", objects_.added(), objects_.kept());
  }

 private:
  Client* client_;
  nb::object outer_;
  bool open_ = false;
  plasmid::Scope objects_;
};

}  // namespace

nb::object to_scope(Client& client) { return nb::cast(Scope(client)); }

void add_to_scope(const Client& client, std::span<const Result<Ref>> made) {
  Scope* scope = Scope::find(innermost(), client);
  if (scope == nullptr) return;
  for (const Result<Ref>& ref : made) {
    if (ref) scope->add(*ref);
  }
}

void bind_scope(nb::module_& module) {
  nb::class_<Scope>(module, "Scope",
                    "From Store.scope. Leaving its `with` block frees what was put inside it.")
      .def("keep", &Scope::keep, "refs"_a,
           "Spares one object or many, and returns them. They pass to the enclosing scope, if any.")
      .def("__enter__", [](const nb::object& self) { return nb::cast<Scope&>(self).enter(self); })
      .def("__exit__", [](nb::handle self, const nb::args&) { nb::cast<Scope&>(self).exit(self); })
      .def("_leave", [](nb::handle self) { return nb::cast<Scope&>(self).leave(self); })
      .def("__repr__", &Scope::repr)
      .attr("__module__") = "plasmid";
}

}  // namespace plasmid::python
