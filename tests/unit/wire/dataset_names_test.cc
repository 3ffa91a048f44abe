#include "wire/dataset_names.h"

#include "unit/support.h"

namespace plasmid::wire {
namespace {

constexpr ObjectId kImage{OwnerId{kImageShareBit | 0x1234'5678'9abc'de02}, kLastImageNumber};

TEST(DatasetNames, SayTheirObjectAndItsFounder) {
  const auto key = DatasetKey::parse(name_of(kImage, node(3)).to_string());
  ASSERT_TRUE(key.has_value());
  EXPECT_EQ(key.value().copies, 2);
  const Named named = named_by(key.value());
  EXPECT_EQ(named.id(), kImage);
  EXPECT_TRUE(is_stand_in(named.share.node));
  EXPECT_EQ(name_of(named.id(), named.share.node), key);
}

TEST(DatasetNames, AMistypedDigitNamesAnotherShare) {
  const std::string name = name_of(kImage, node(3)).to_string();
  for (std::size_t place = name.find('-') + 1; place < name.size(); ++place) {
    for (const char digit : std::string_view("0123456789abcdef")) {
      std::string typed = name;
      typed[place] = digit;
      const auto key = DatasetKey::parse(typed);
      EXPECT_TRUE(typed == name || !key || named_by(*key).share.owner != kImage.owner) << typed;
    }
  }
}

}  // namespace
}  // namespace plasmid::wire
