#pragma once

#include <sodium.h>

#include "base/bytes.h"

namespace plasmid::os {

// From the system. REQUIRES: sodium_init() has succeeded.
template <Plain T>
T unpredictable() {
  T value;
  randombytes_buf(&value, sizeof value);
  return value;
}

}  // namespace plasmid::os
