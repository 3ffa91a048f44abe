#include "unit/support.h"

namespace plasmid {
namespace {

const Ref kRef{{kOwner, 42}, 3 * kGiB, 0xfeedfacecafebeef, node(1), node(2)};

Result<Ref> from_string(std::string_view bytes) {
  return Ref::from_bytes(std::as_bytes(std::span(bytes)));
}

TEST(Ref, ComesBackFromItsBytesAndFromItsText) {
  EXPECT_LE(kRef.to_bytes().size(), 100);
  EXPECT_EQ(from_string(kRef.to_bytes()).value(), kRef);
  EXPECT_EQ(Ref::parse(kRef.to_string()).value(), kRef);
}

TEST(Ref, MayEndInANewline) { EXPECT_EQ(Ref::parse(kRef.to_string() + "\r\n").value(), kRef); }

TEST(Ref, IsRefusedWithAnyBitFlipped) {
  for (std::size_t bit = 0; bit < kRef.to_bytes().size() * 8; ++bit) {
    std::string bytes = kRef.to_bytes();
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(from_string(bytes)) << bit;
  }
}

TEST(Ref, IsRefusedIfCutShortOrAddedTo) {
  const std::string text = kRef.to_string();
  for (std::size_t length = 0; length < text.size(); ++length) {
    EXPECT_FALSE(Ref::parse(text.substr(0, length))) << length;
  }
  EXPECT_FALSE(Ref::parse(text + "AAAA"));
  EXPECT_FALSE(from_string(kRef.to_bytes() + '\0'));
}

TEST(Ref, FromALaterVersionIsRefusedAsSuch) {
  Ref later = kRef;
  later.kind = RefKind{2};
  EXPECT_THAT(Ref::parse(later.to_string()).error().message, HasSubstr("later version"));
}

}  // namespace
}  // namespace plasmid
