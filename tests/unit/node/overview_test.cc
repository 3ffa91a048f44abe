#include "node/status/overview.h"

#include <nlohmann/json.hpp>

#include "node/status/report.h"
#include "unit/core_fixture.h"

namespace plasmid::status {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

// Node 0 reports for itself, and the test gives node 1's answer.
class OverviewTest : public CoreFixture {
 protected:
  Answer report() { return {as_json(take_snapshot(core_), {}, now_)}; }

  json verdict_on(const Answer& second) {
    const std::vector<Member> members{{"first:1", node(0)}, {"second:1", node(1)}};
    const std::vector answers{report(), second};
    return json::parse(make_overview(members, answers, nullptr).nodes.at("second:1"));
  }
};

TEST_F(OverviewTest, ANodeThatAnswersLateIsSlow) {
  Answer answer = report();
  EXPECT_EQ(verdict_on(answer)["state"], "ok");
  answer.took = 2s;
  EXPECT_EQ(verdict_on(answer)["state"], "slow");
}

TEST_F(OverviewTest, ANodeThatAnswersTheSurveyButNotAPeerIsSlow) {
  const Answer prompt = report();
  const Detector::Watch watch(transfer_.detector(), {peer(1)});
  pass(Detector::kProbeAfter + kBriefly + 1);
  EXPECT_EQ(verdict_on(prompt)["state"], "slow");
  EXPECT_EQ(verdict_on(prompt)["note"], "it has gone silent, says first:1");
}

TEST_F(OverviewTest, AReportThatIsCutShortOrLacksAnyPartSpoilsOnlyItsOwnNode) {
  const std::string whole = report().report;
  EXPECT_EQ(verdict_on({whole.substr(0, whole.size() / 2)})["state"], "down");
  for (const char* part : {"stats", "uptime_seconds", "owners", "workers", "waits", "late_peers"}) {
    json spoiled = json::parse(whole);
    spoiled[part] = json::array({"nonsense"});
    EXPECT_EQ(verdict_on({spoiled.dump()})["state"], "down") << part;
  }
}

TEST_F(OverviewTest, AReportThatIsNestedDeeperThanAnyStackSpoilsOnlyItsOwnNode) {
  constexpr std::size_t kDepth = 90'000;  // About the longest report that a survey takes.
  std::string spoiled = report().report;
  const std::string_view list = R"("workers":[)";
  spoiled.insert(spoiled.find(list) + list.size(),
                 std::string(kDepth, '[') + std::string(kDepth, ']') + ",");
  EXPECT_EQ(verdict_on({spoiled})["state"], "down");
}

}  // namespace
}  // namespace plasmid::status
