// Logs when a node loses its catalog, why, and when it has it again.
#pragma once

#include "catalog/client.h"
#include "node/log.h"

namespace plasmid {

class CatalogLog {
 public:
  void note(const catalog::Client& client) {
    const Cause cause = client.last_refusal();
    if (std::exchange(logged_, cause) == cause) return;
    const std::string address = client.failure().node.to_string();
    if (cause == Cause::kNone)
      return log::info("catalog_back", "connected", {{"catalog", address}});
    log::warn("catalog_away", explain(cause), {{"catalog", address}});
  }

 private:
  Cause logged_ = Cause::kNone;
};

}  // namespace plasmid
