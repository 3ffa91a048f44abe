// A dataset's manifest, which any worker or peer may have made up.
#include <filesystem>

#include "input.h"
#include "wire/manifest.h"

namespace plasmid::fuzz {
namespace {

using wire::Manifest;

Buffer make_pack(Input& input) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"a", "b", "", ".", "..", "../a", "/a", "a/", std::string_view("..\0a", 4)});
  static constexpr auto kSizes =
      std::to_array<std::uint64_t>({0, 1, 16383, 16384, 1ULL << 44, 1ULL << 63, ~0ULL});
  Manifest manifest;
  for (std::size_t left = input.below(8); left > 0; --left) {
    const auto some_entry = [&] {
      return input.one_in(2) ? Manifest::kNoEntry : static_cast<std::uint32_t>(input.below(8));
    };
    manifest.entries.push_back({.name = std::string(input.pick(kNames)),
                                .parent = some_entry(),
                                .kind = static_cast<Manifest::Kind>(input.below(3)),
                                .size = input.pick(kSizes),
                                .same_as = some_entry()});
  }
  Buffer pack = input.one_in(16) ? input.rest() : manifest.encode();
  for (std::size_t flips = input.below(4); flips > 0; --flips) input.flip_a_bit(pack);
  if (input.one_in(8)) pack.resize(input.below(pack.size() + 1));
  return pack;
}

}  // namespace

void run(Input& input) {
  const Result<Manifest> manifest = Manifest::decode(make_pack(input));
  if (!manifest) return;
  const Manifest::Plan plan = manifest->plan();
  const std::vector<std::string> paths = manifest->paths();
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const std::filesystem::path path = std::filesystem::path("/home") / paths[i].c_str();
    check(path.lexically_normal().string() == "/home/" + paths[i], "a path means what it says");
    const Manifest::Entry& entry = manifest->entries[i];
    check(entry.is_root() || manifest->entries.at(entry.parent).kind == Manifest::Kind::kDirectory,
          "no path leads through a file");
    check(entry.kind != Manifest::Kind::kFile || (entry.mode & 07000) == 0, "no file is set-uid");
    const std::uint64_t part = plan.shape.parts.at(plan.places[i].part);
    check(
        plan.places[i].offset <= part && manifest->entries[i].size <= part - plan.places[i].offset,
        "every file lies within its part");
  }
}

}  // namespace plasmid::fuzz
