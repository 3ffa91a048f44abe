// The parts of the module, and the conversions that they offer one another.
#pragma once

#include <nanobind/nanobind.h>

#include <vector>

#include "plasmid/client.h"

namespace plasmid::python {

namespace nb = nanobind;

void bind_ref(nb::module_& module);
void bind_memory(nb::module_& module);
void bind_store(nb::module_& module);

// These raise TypeError for anything else.
const Ref& to_ref(nb::handle object);
std::vector<Ref> to_refs(nb::handle iterable);
std::vector<Ref> one_or_many_refs(nb::handle object);

// A read-only memoryview that keeps the object pinned until it is released or collected.
nb::object to_memoryview(View view);

// `client` must live for as long as the draft does.
nb::object to_draft(Draft draft, Client& client);

}  // namespace plasmid::python
