#include "transfer/scout.h"

namespace plasmid {

// A download learns from the answer to a grant that the object has been freed, or that its holder
// no longer has it. A scout has to ask now and then, which it does by starting a search.
void Scout::on_tick() {
  if (search() != nullptr || ++ticks_unsearched_ % kSuspectAfter != kBriefly) return;
  while (!sources().empty()) {
    const PeerId peer = sources().front().peer();
    take_hope_from(sources().front());
    remove_source(sources().front());
    update_search();
    if (search() != nullptr) search()->add_lead(peer);
  }
}

}  // namespace plasmid
