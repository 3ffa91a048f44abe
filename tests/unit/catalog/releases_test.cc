// A catalog beside the nodes and the rows of other releases.
#include "unit/test_catalog.h"

namespace plasmid::catalog {
namespace {

constexpr std::uint16_t kThisProtocol = wire::kProtocolVersion;
constexpr wire::Protocols kEarlier{kThisProtocol - 1, kThisProtocol - 2};
constexpr wire::Protocols kSame{kThisProtocol, kThisProtocol - 1};
constexpr wire::Protocols kNext{kThisProtocol + 1, kThisProtocol};
constexpr wire::Protocols kAfterNext{kThisProtocol + 2, kThisProtocol + 1};

class Releases : public testing::Test {
 protected:
  // The catalog's refusal of that node, which stays connected if there is none.
  Cause join(int number, wire::Protocols protocols) {
    Buffer& heard = inboxes_[number] = {};
    Buffer said = encoded(wire::CatalogHello{
        .incarnation = 100U + number, .node = node(number), .protocols = protocols});
    wire::Join join{kTimeout.count(), 0, 0, {}, {}};
    node(number).to_string().copy(join.name.data(), wire::kLongestName);
    append_data(said, 1, encoded(join));
    catalog_.hear(sessions_[number] = catalog_.open(heard), said, {});
    catalog_.run({});
    return take<wire::CatalogWelcome>(heard).at(0).refusal;
  }

  // As if that release had committed last, with a row in a table of its own.
  void write_as(wire::Protocols writer) {
    std::string& head = catalog_.disk.at(std::string(1, '\0'));
    head.replace(head.size() - sizeof writer, sizeof writer, reinterpret_cast<const char*>(&writer),
                 sizeof writer);
    catalog_.disk[further_row_] = "further";
  }

  Result<> load() { return Machine({}, {}).load(catalog_.disk); }

  const std::string further_row_{"\xf0key"};
  TestCatalog catalog_{Time{}};
  std::map<int, Buffer> inboxes_;
  std::map<int, SessionId> sessions_;
};

TEST_F(Releases, EachMembersProtocolOutlastsARestart) {
  EXPECT_EQ(join(1, kSame), Cause::kNone);
  EXPECT_EQ(join(2, kNext), Cause::kNone);
  catalog_.start({});
  EXPECT_EQ(catalog_.machine().members().at(node(1))->protocol, kSame.newest);
  EXPECT_EQ(catalog_.machine().members().at(node(2))->protocol, kNext.newest);
}

TEST_F(Releases, ANewcomerIsRefusedWhileSomeNodeIsTwoReleasesFromIt) {
  EXPECT_EQ(join(1, kEarlier), Cause::kNone);
  EXPECT_EQ(join(2, kSame), Cause::kNone);
  EXPECT_EQ(join(3, kNext), Cause::kWrongVersion);
  catalog_.close(sessions_[1]);
  EXPECT_EQ(join(3, kNext), Cause::kNone);
  EXPECT_EQ(join(4, kEarlier), Cause::kWrongVersion);
  EXPECT_EQ(join(1, kEarlier), Cause::kNone);  // It is a member.
}

TEST_F(Releases, TheNextReleasesRowsAreLeftAloneThroughCommitsAndRestarts) {
  write_as(kNext);
  for (int number = 1; number <= 2; ++number) {
    catalog_.start({});
    EXPECT_EQ(join(number, kSame), Cause::kNone);
  }
  EXPECT_EQ(catalog_.disk.at(further_row_), "further");
}

TEST_F(Releases, AnUnknownTableIsDamageUnlessALaterReleaseHasWritten) {
  write_as({});
  EXPECT_THAT(load().error().message, testing::HasSubstr("table 240 makes no sense"));
}

TEST_F(Releases, TheRowsOfTheReleaseAfterTheNextAreRefused) {
  write_as(kAfterNext);
  EXPECT_THAT(load().error().message, testing::HasSubstr("a much newer Plasmid"));
}

}  // namespace
}  // namespace plasmid::catalog
