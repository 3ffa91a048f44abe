#include "node/copies_log.h"

#include "node/log.h"

namespace plasmid {

// A change is logged after a timeout, by when most repairs are over and most silent nodes are back.
void CopiesLog::note(const Core& core) {
  const wire::Lacking& lacking = core.tools().lacking;
  const Time now = core.context().now;
  next_at_ =
      lacking == logged_ ? kNever : std::min(next_at_, now + core.context().settings.timeout);
  if (now < next_at_) return;
  next_at_ = kNever;
  const wire::Lacking before = std::exchange(logged_, lacking);
  if (lacking.lost != before.lost && lacking.lost > 0) {
    log::warn("objects_lost", "no node that is up has a copy of these objects",
              {{"objects", std::to_string(lacking.lost)}});
  }
  if (lacking.short_of_copies != before.short_of_copies && lacking.short_of_copies > 0) {
    log::warn("short_of_copies",
              "their repair is unfinished; if that lasts, free objects or add a node",
              {{"objects", std::to_string(lacking.short_of_copies)}});
  }
  if (lacking == wire::Lacking{}) log::info("copies_whole", "no object lacks a copy any more");
}

}  // namespace plasmid
