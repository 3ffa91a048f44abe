// A worker's gets of ranges.
#include "base/ranges.h"
#include "sim/cluster/client.h"
#include "sim/engine/describe.h"

namespace plasmid::sim {

void Client::get_range(Object& object) {
  const std::uint64_t size = object.ref.size;
  std::vector<Extent> ranges;
  std::uint64_t bytes = 0;
  for (std::uint64_t end = 0; end < size && (ranges.empty() || !run_.dice.one_in(3));) {
    const std::uint64_t offset = end + run_.dice.below(size - end);
    const std::uint64_t most = run_.dice.one_in(2) ? size : 2000;
    ranges.push_back({offset, 1 + run_.dice.below(std::min(most, size - offset))});
    bytes += ranges.back().length;
    end = ranges.back().end();
  }
  if (ranges.empty()) return;
  const auto on_outcomes = [=, this, &object](std::span<const wire::Outcome> outcomes) {
    if (outcomes.empty()) return get({&object});
    if (outcomes.front().failure) return;
    const std::uint64_t offset = wire::Got::offset_in(outcomes.front());
    if ((outcomes.front().value & wire::Got::kOnlyRanges) == 0) {
      if (!on_got(object, offset, true)) get({&object});
      return;
    }
    Buffer sealed(Layout(size).stored_size());
    object.content.write_to(sealed);
    RangePacker packer;
    for (const Extent range : ranges) {
      const Bytes seen = memory_->subspan(offset + packer.place(range), range.length);
      if (std::ranges::equal(range.of(Bytes(sealed)), seen)) continue;
      run_.violate("1a right bytes", "{} on n{} sees the wrong bytes in a range of {}",
                   short_name(id_), node_, short_name(object.ref.id));
    }
    wire::append(outbox(), wire::Release{}, std::span(&offset, 1));
  };
  wire::append(outbox(), wire::GetRange{expect({on_outcomes}), 0, bytes, object.ref}, ranges);
}

}  // namespace plasmid::sim
