// The catalog's record of shares.
#pragma once

#include "catalog/part.h"

namespace plasmid::catalog {

class SharesPart final : public Part {
 public:
  explicit SharesPart(Host& /*host*/) {}

  bool load(Table /*table*/, FieldReader& /*key*/, FieldReader& /*value*/) override {
    return false;
  }
  bool on_request(const Call& /*call*/, const wire::Message& /*request*/) override { return false; }
};

}  // namespace plasmid::catalog
