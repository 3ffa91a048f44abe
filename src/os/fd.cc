#include "os/fd.h"

#include <fmt/core.h>

#include <system_error>

namespace plasmid::os {

tl::unexpected<Error> last_error(std::string_view attempt) {
  const std::string reason = std::generic_category().message(errno);
  return fail(ErrorCode::kSystem, fmt::format("cannot {}: {}", attempt, reason));
}

}  // namespace plasmid::os
