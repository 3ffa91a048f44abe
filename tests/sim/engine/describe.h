// Messages in words, for traces.
#pragma once

#include <string>

#include "wire/codec.h"
#include "wire/failure.h"

namespace plasmid::sim {

std::string short_name(OwnerId owner);
std::string short_name(const ObjectId& id);
std::string describe(const Failure& failure);
std::string describe(const wire::Message& message);

}  // namespace plasmid::sim
