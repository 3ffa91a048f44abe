#include "unit/support.h"

namespace plasmid {
namespace {

using namespace std::chrono_literals;

TEST(Units, SizesTakeDecimalAndBinaryUnitsInAnyCase) {
  EXPECT_EQ(parse_size("4096").value(), 4096);
  EXPECT_EQ(parse_size("1.5 GB").value(), 1'500'000'000);
  EXPECT_EQ(parse_size("64MiB").value(), 64 * kMiB);
  EXPECT_EQ(parse_size("64m").value(), 64 * kMiB);
}

TEST(Units, ABareDurationIsInSeconds) {
  EXPECT_EQ(parse_duration("10").value(), 10s);
  EXPECT_EQ(parse_duration("250ms").value(), 250ms);
  EXPECT_EQ(parse_duration("1.5h").value(), 90min);
}

TEST(Units, NonsenseIsRefusedAndQuoted) {
  for (const char* text :
       {"", "MiB", "-1", "1e3", "nan", "inf", "1 2", "12 parsecs", "99999999999999999999"}) {
    EXPECT_FALSE(parse_size(text)) << text;
    EXPECT_FALSE(parse_duration(text)) << text;
  }
  EXPECT_THAT(parse_size("10s").error().message, HasSubstr("\"10s\" is not a size"));
}

TEST(Units, SizesPrintInTheLargestUnitThatFits) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536 * kKiB), "1.5 MiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16.0 EiB");
}

}  // namespace
}  // namespace plasmid
