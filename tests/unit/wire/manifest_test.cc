#include "wire/manifest.h"

#include "base/layout.h"
#include "unit/support.h"

namespace plasmid::wire {
namespace {

using Entry = Manifest::Entry;
using enum Manifest::Kind;

const Entry kRoot{.name = "root", .kind = kDirectory};

bool is_accepted(std::vector<Entry> entries) {
  return Manifest::decode(Manifest{.entries = std::move(entries)}.encode()).has_value();
}

TEST(Manifests, OneComesBackAsItWas) {
  const Manifest made{{kRoot,
                       {.name = "notes", .parent = 0, .kind = kDirectory},
                       {.name = "small", .parent = 1, .size = 5, .modified_ns = -7},
                       {.name = "large", .parent = 0, .mode = 0755, .size = kMiB + 1}},
                      "a label",
                      1000};
  const Result<Manifest> read = Manifest::decode(made.encode());
  ASSERT_TRUE(read);
  EXPECT_EQ(read->encode(), made.encode());
  EXPECT_THAT(read->paths(),
              testing::ElementsAre("root", "root/notes", "root/notes/small", "root/large"));
  // One page for the small file, and two for the kernel's records of the four entries.
  EXPECT_EQ(read->plan().shape, (Shape{{made.encode().size() + 5, kMiB + 1}, 3 * kPage}));
}

TEST(Manifests, NoForgedNameLeadsOutOfTheRoot) {
  using namespace std::string_literals;
  for (const std::string& name : {""s, "."s, ".."s, "../x"s, "/x"s, "a/b"s, "a\0b"s, "..\0"s}) {
    EXPECT_FALSE(is_accepted({{.name = name}})) << name;
    EXPECT_FALSE(is_accepted({kRoot, {.name = name, .parent = 0, .kind = kDirectory}})) << name;
  }
  EXPECT_TRUE(is_accepted({kRoot, {.name = "...", .parent = 0}}));
  EXPECT_FALSE(is_accepted({}));
  EXPECT_FALSE(is_accepted({kRoot, {.name = "own parent", .parent = 1, .kind = kDirectory}}));
  EXPECT_FALSE(
      is_accepted({kRoot, {.name = "file", .parent = 0}, {.name = "in a file", .parent = 1}}));
  EXPECT_FALSE(is_accepted({kRoot, {.name = "huge", .size = ~std::uint64_t{0}}}));
}

TEST(Manifests, NothingIsMadeThroughALinkOrSetUid) {
  const auto once_a_link = static_cast<Manifest::Kind>(2);
  EXPECT_FALSE(is_accepted({kRoot, {.name = "link", .parent = 0, .kind = once_a_link}}));
  EXPECT_FALSE(is_accepted({kRoot, {.name = "a second root"}}));
  EXPECT_FALSE(is_accepted({{.name = "program", .mode = 04755}}));
  EXPECT_FALSE(is_accepted({{.name = "program", .mode = 02755}}));
}

TEST(Manifests, AFurtherNameOfAFileTakesNoneOfItsBytes) {
  for (const std::uint64_t size : {std::uint64_t{100}, kMiB}) {
    const Entry first{.name = "first", .parent = 0, .size = size};
    const Manifest manifest{
        .entries = {kRoot, first, {.name = "again", .parent = 0, .size = size, .same_as = 1}}};
    ASSERT_TRUE(is_accepted(manifest.entries));
    const Manifest::Plan plan = manifest.plan();
    EXPECT_EQ(plan.places[2].part, plan.places[1].part);
    EXPECT_EQ(plan.places[2].offset, plan.places[1].offset);
    EXPECT_EQ(plan.shape.image_size(), round_up(manifest.encode().size() + size, kPage));
    EXPECT_EQ(manifest.file_bytes(), size);
    EXPECT_FALSE(is_accepted(
        {kRoot, first, {.name = "longer", .parent = 0, .size = size + 1, .same_as = 1}}));
    EXPECT_FALSE(
        is_accepted({kRoot, first, {.name = "itself", .parent = 0, .size = size, .same_as = 2}}));
  }
}

TEST(Manifests, OneThatIsTooDeepOrCutShortIsRefused) {
  std::vector<Entry> entries{kRoot};
  for (std::uint32_t parent = 0; parent < kMostLevels; ++parent) {
    entries.push_back({.name = "a", .parent = parent, .kind = kDirectory});
  }
  const Buffer whole = Manifest{.entries = entries}.encode();
  EXPECT_TRUE(Manifest::decode(whole));
  EXPECT_FALSE(Manifest::decode(Bytes(whole).first(whole.size() - 1)));
  entries.push_back({.name = "a", .parent = kMostLevels});
  EXPECT_FALSE(is_accepted(entries));
}

TEST(DatasetKeys, OnlyAPutsNameIsParsed) {
  const DatasetKey key{3, {0xab, 1}};
  EXPECT_EQ(DatasetKey::parse(key.to_string()), key);
  EXPECT_FALSE(DatasetKey::parse(key.to_string() + "0"));
  EXPECT_FALSE(DatasetKey::parse("dataset-" + std::string(32, 'g')));
  EXPECT_FALSE(DatasetKey::parse(DatasetKey{0, {1}}.to_string()));
}

}  // namespace
}  // namespace plasmid::wire
