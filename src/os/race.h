// Rivals that are being measured: PLASMID_RACE="reno uring" chooses some. See journal/.
#pragma once

#include <cstdlib>
#include <string_view>

namespace plasmid::os {

inline bool races(std::string_view rival) {
  static const char* const chosen = std::getenv("PLASMID_RACE");
  return chosen != nullptr && std::string_view(chosen).find(rival) != std::string_view::npos;
}

}  // namespace plasmid::os
