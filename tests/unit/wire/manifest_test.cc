#include "wire/manifest.h"

#include "base/layout.h"
#include "unit/support.h"

namespace plasmid::wire {
namespace {

using Entry = Manifest::Entry;

const Entry kRoot{.name = "root", .is_directory = true};

bool is_accepted(std::vector<Entry> entries) {
  return Manifest::decode(Manifest{.entries = std::move(entries)}.encode()).has_value();
}

TEST(Manifests, OneComesBackAsItWas) {
  const Manifest made{{kRoot,
                       {.name = "notes", .is_directory = true},
                       {.name = "small", .parent = 1, .size = 5, .modified_ns = -7},
                       {.name = "large", .is_executable = true, .size = kMiB + 1}},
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
    EXPECT_FALSE(is_accepted({kRoot, {.name = name, .is_directory = true}})) << name;
  }
  EXPECT_TRUE(is_accepted({kRoot, {.name = "..."}}));
  EXPECT_FALSE(is_accepted({}));
  EXPECT_FALSE(is_accepted({kRoot, {.name = "own parent", .parent = 1, .is_directory = true}}));
  EXPECT_FALSE(is_accepted({kRoot, {.name = "file"}, {.name = "in a file", .parent = 1}}));
  EXPECT_FALSE(is_accepted({kRoot, {.name = "huge", .size = ~std::uint64_t{0}}}));
}

TEST(Manifests, OneThatIsTooDeepOrCutShortIsRefused) {
  std::vector<Entry> entries{kRoot};
  for (std::uint32_t parent = 0; parent < kMostLevels; ++parent) {
    entries.push_back({.name = "a", .parent = parent, .is_directory = true});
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
