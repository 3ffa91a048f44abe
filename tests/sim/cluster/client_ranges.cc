// A worker's gets of ranges.
#include "sim/cluster/client.h"
#include "sim/engine/describe.h"

namespace plasmid::sim {

void Client::get_range(Object& object) {
  const Layout layout(object.ref.size);
  if (layout.is_small()) return;
  const auto first = static_cast<std::uint32_t>(run_.dice.below(layout.data_blocks()));
  const auto count = static_cast<std::uint32_t>(1 + run_.dice.below(layout.data_blocks() - first));
  const BlockRange blocks{first, first + count};
  const auto on_outcomes = [=, this, &object](std::span<const wire::Outcome> outcomes) {
    if (outcomes.empty()) return get({&object});
    if (outcomes.front().failure) return;
    const std::uint64_t offset = wire::Got::offset_in(outcomes.front());
    if ((outcomes.front().value & wire::Got::kOnlyBlocks) == 0) {
      if (!on_got(object, offset, true)) get({&object});
      return;
    }
    Buffer sealed(layout.stored_size());
    object.content.write_to(sealed);
    const Extent bytes = blocks.bytes(layout);
    if (!std::ranges::equal(bytes.of(Bytes(sealed)), memory_->subspan(offset, bytes.length))) {
      run_.violate("1a right bytes", "{} on n{} sees the wrong bytes in a range of {}",
                   short_name(id_), node_, short_name(object.ref.id));
    }
    wire::append(outbox(), wire::Release{}, std::span(&offset, 1));
  };
  wire::append(outbox(), wire::GetRange{expect({on_outcomes}), 0, blocks},
               std::span(&object.ref, 1));
}

}  // namespace plasmid::sim
