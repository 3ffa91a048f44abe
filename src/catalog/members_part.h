// The catalog's record of members.
#pragma once

#include "catalog/part.h"

namespace plasmid::catalog {

class MembersPart final : public Part {
 public:
  explicit MembersPart(Host& /*host*/) {}

  bool load(Table /*table*/, FieldReader& /*key*/, FieldReader& /*value*/) override {
    return false;
  }
  bool on_request(const Call& /*call*/, const wire::Message& /*request*/) override { return false; }
};

}  // namespace plasmid::catalog
