// The catalog's record of keys, driven by hand.
#include "catalog/keys_part.h"
#include "unit/test_catalog.h"
#include "wire/job_records.h"

namespace plasmid::catalog {
namespace {

using What = wire::AskKeys::What;
using How = wire::WriteKeys::How;
using Outcome = wire::Clashes::Outcome;
using Names = std::vector<std::string>;

constexpr JobId kKeyedJob{7};
constexpr OwnerId kKeyedShare{0x102};

Ref keyed_ref(std::uint64_t number) {
  return {{kKeyedShare, number}, number, ~number, node(1), node(2), RefKind::kOfJob, {1, 2, 3}};
}

class CatalogKeys : public testing::Test {
 protected:
  CatalogKeys() {
    connect();
    ask(encoded(wire::RecordJob{{kKeyedJob}, 1, 0}));
    Buffer items = encoded(wire::Company{}, std::vector<std::uint64_t>());
    wire::append(
        items, wire::ShareReports{},
        std::array{wire::ShareReport{kKeyedShare, kKeyedJob, wire::ShareReport::Step::kFound}});
    ask(encoded(wire::Publish{1, checksum_of({})}, items));
  }

  void connect() {
    session_ = catalog_.open(inbox_);
    catalog_.hear(session_, encoded(wire::CatalogHello{0, {}, 1, node(1)}), now_);
  }
  void restart() {
    catalog_.start(now_);
    connect();
  }

  // Takes one round.
  wire::Tag ask(const Buffer& request) {
    Buffer sent;
    append_data(sent, ++last_tag_, request);
    catalog_.hear(session_, sent, now_);
    catalog_.run(now_);
    for (const auto& data : take<wire::CatalogData>(inbox_)) extend(replies_[data.tag], data.items);
    inbox_.clear();
    return last_tag_;
  }
  wire::Tag ask(What what, std::string_view text, std::uint64_t number = 0) {
    Buffer request;
    wire::append(request, wire::AskKeys{0, kKeyedJob, what, number}, text);
    return ask(request);
  }

  wire::Tag send_keys(const Names& keys, std::uint64_t first, const ObjectId& replaces = {}) {
    Buffer records;
    for (const std::string& key : keys) {
      wire::append(records, wire::KeyRecord{keyed_ref(first), {first, 9}, replaces}, key);
      ++first;
    }
    return ask(encoded(wire::WriteKeys{0, kKeyedJob}, records));
  }
  std::vector<wire::Clash> write(const Names& keys, std::uint64_t first,
                                 const ObjectId& replaces = {}) {
    return take<wire::Clashes>(replies_.at(send_keys(keys, first, replaces))).at(0).items;
  }
  // The objects are numbered from `first`, and a key's bytes are its last character.
  Outcome send_page(const Names& keys, std::uint64_t first, How how = How::kLastPage,
                    std::uint32_t page = 0, std::uint64_t group = 0) {
    Buffer records;
    for (const std::string& key : keys) {
      Ref ref = keyed_ref(first++);
      ref.size = ref.checksum = static_cast<std::uint8_t>(key.back());
      const std::string text = key.substr(0, key.find('='));
      wire::append(records, wire::KeyRecord{ref, {}, {}, std::min(text.find('/'), text.size())},
                   text);
    }
    const wire::WriteKeys write{0, kKeyedJob, how, page, keyed_ref(group).id};
    return take<wire::Clashes>(replies_.at(ask(encoded(write, records)))).at(0).outcome;
  }
  void write_many(std::uint64_t count) {
    Names keys;
    for (std::uint64_t i = 0; i < count; ++i) keys.push_back(std::to_string(100'000 + i));
    EXPECT_TRUE(write(keys, 0).empty());
  }

  template <class M = wire::FreeNumbers>
  void free(std::uint64_t first, std::uint64_t end) {
    std::vector<wire::ShareRun> runs;
    for (const auto& run : NumberSet::between(first, end).runs())
      runs.push_back({kKeyedShare, run});
    ask(encoded(M{}, runs));
  }

  Names list(const std::string& prefix = {}) {
    Names keys;
    for (std::string from = prefix;; keys.pop_back()) {
      const auto page =
          take<wire::KeyPage>(replies_.at(ask(What::kList, from, prefix.size()))).at(0);
      const auto records = wire::key_records_in(page.items).value();
      for (const auto& record : records) keys.emplace_back(wire::text_of(record.items));
      if (page.has_more == 0) return keys;
      from = keys.back();
    }
  }
  wire::KeyRecord find(std::string_view key) {
    const auto page = take<wire::KeyPage>(replies_.at(ask(What::kFind, key))).at(0);
    return wire::key_records_in(page.items).value().at(0);
  }
  ErrorCode refusal_of(wire::Tag tag) {
    return take<wire::CatalogRefusal>(replies_.at(tag)).at(0).code;
  }
  std::size_t key_rows() const {
    return std::ranges::count(catalog_.disk, Table::kKeys,
                              [](const auto& row) { return static_cast<Table>(row.first[0]); });
  }
  KeysPart& part() { return catalog_.machine().keys(); }

  Time now_{std::chrono::hours(1)};
  TestCatalog catalog_{now_};
  Buffer inbox_;
  SessionId session_{};
  wire::Tag last_tag_ = 0;
  std::map<wire::Tag, Buffer> replies_;
};

TEST_F(CatalogKeys, ComeBackFromTheirRowsWithAllTheirFields) {
  write({"b", "a"}, 31);
  restart();
  const wire::KeyRecord record = find("a");
  EXPECT_EQ(record.ref.to_bytes(), keyed_ref(32).to_bytes());
  EXPECT_EQ(record.tag, (KeyTag{32, 9}));
}

TEST_F(CatalogKeys, ARepeatHasNoEffectEvenOnceItsObjectIsFreed) {
  EXPECT_TRUE(write({"k"}, 1).empty());
  EXPECT_TRUE(write({"k"}, 1).empty());
  for (int repeats = 0; repeats < 2; ++repeats) EXPECT_EQ(write({"k"}, 2).at(0).ref, keyed_ref(1));
  free(1, 2);
  restart();
  EXPECT_TRUE(write({"k"}, 1).empty());
  EXPECT_EQ(list(), Names());
}

TEST_F(CatalogKeys, OfAGroupAreWrittenOnlyIfEachRootHasNothingOrExactlyThem) {
  EXPECT_EQ(send_page({"d/1", "d/2", "d.x", "d0", "f"}, 10), Outcome::kAllWritten);
  const Names first = list();
  EXPECT_EQ(send_page({"new", "d/1", "d/2=other"}, 20), Outcome::kOtherBytes);
  EXPECT_EQ(send_page({"new=1", "new=2"}, 30), Outcome::kOtherBytes);
  std::uint64_t number = 40;
  for (Names keys : {Names{"d/1"}, {"d/1", "d/2", "d/3"}, {"d/3"}, {"d"}, {"d/"}, {"f/1"}}) {
    keys.emplace_back("new");
    EXPECT_EQ(send_page(keys, number += 10), Outcome::kOtherKeys) << keys.front();
  }
  EXPECT_EQ(list(), first);
  EXPECT_EQ(send_page({"new", "d/2", "d/1"}, 200), Outcome::kSomeExisted);
  EXPECT_EQ(find("d/1").ref.id.number, 10);
  EXPECT_EQ(find("new").ref.id.number, 200);
  free(10, 12);
  EXPECT_EQ(send_page({"d/3"}, 210), Outcome::kAllWritten);
}

TEST_F(CatalogKeys, OfAGroupAppearWithItsLastPageAndARestartLosesTheOthers) {
  EXPECT_EQ(send_page({"d/1"}, 0, How::kPage), Outcome::kPageKept);
  EXPECT_EQ(list(), Names());
  restart();
  EXPECT_EQ(send_page({"d/2"}, 1, How::kPage, 1), Outcome::kPageKept);
  EXPECT_EQ(send_page({"d/3"}, 2, How::kLastPage, 2), Outcome::kPagesMissing);
  EXPECT_EQ(list(), Names());
  for (std::uint32_t page : {0, 1, 1})
    send_page({"d/" + std::to_string(page + 1)}, page, How::kPage, page);
  EXPECT_EQ(send_page({"d/3"}, 2, How::kLastPage, 2), Outcome::kAllWritten);
  EXPECT_EQ(list(), (Names{"d/1", "d/2", "d/3"}));
  EXPECT_EQ(part().group_count(), 0);
}

TEST_F(CatalogKeys, OfARepeatedGroupAreNeitherRefusedNorWrittenAgain) {
  send_page({"d/1", "d/2"}, 0);
  free(0, 1);
  write({"d/3"}, 5);
  EXPECT_EQ(send_page({"d/1", "d/2"}, 0), Outcome::kSomeExisted);
  EXPECT_EQ(list(), (Names{"d/2", "d/3"}));
}

TEST_F(CatalogKeys, OfAnUnfinishedGroupAreForgottenWithItsFirstObject) {
  send_page({"d/1", "d/2"}, 0, How::kPage);
  free(1, 2);
  EXPECT_EQ(part().group_count(), 1);
  free(0, 1);
  EXPECT_EQ(part().group_count(), 0);
}

TEST_F(CatalogKeys, OnlyOneOfTwoReplacementsWinsAndItFreesTheFirstObject) {
  write({"k"}, 1);
  EXPECT_TRUE(write({"k"}, 2, keyed_ref(1).id).empty());
  restart();
  EXPECT_TRUE(write({"k"}, 2, keyed_ref(1).id).empty());
  EXPECT_EQ(write({"k"}, 3, keyed_ref(1).id).at(0).ref, keyed_ref(2));
  write({"other"}, 1);
  EXPECT_EQ(list(), Names{"k"});
}

TEST_F(CatalogKeys, AnObjectHasAtMostOne) {
  write({"first"}, 1);
  EXPECT_EQ(refusal_of(send_keys({"new", "second"}, 0)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(list(), Names{"first"});
}

TEST_F(CatalogKeys, AReleaseFreesJustTheObjectsWithoutOne) {
  write({"named"}, 70);
  free<wire::FreeUnnamed>(0, 200);
  write({"late"}, 71);
  EXPECT_EQ(list(), Names{"named"});
}

TEST_F(CatalogKeys, GoAtOnceThoughTheirRecordsAreSweptInStepsAcrossARestart) {
  write_many(30'000);
  free(0, 29'999);
  EXPECT_GT(part().record_count(), 20'000);
  EXPECT_EQ(refusal_of(ask(What::kCount, "1", 2)), ErrorCode::kTimeout);
  EXPECT_TRUE(write({"129998"}, 40'000).empty());
  restart();
  catalog_.run(now_);
  EXPECT_EQ(list(), (Names{"129998", "129999"}));
  while (catalog_.machine().deadline() <= now_) catalog_.run(now_);
  EXPECT_EQ(part().record_count(), 2);
  EXPECT_EQ(key_rows(), 2);
}

TEST_F(CatalogKeys, HoldUpOnlyTheirOwnCallsWhileTheyAreIndexed) {
  write_many(30'000);
  Names more;
  for (int i = 0; i < 30'000; ++i) more.push_back(std::to_string(200'000 + i));
  write(more, 30'000);
  restart();
  const wire::Tag clash = send_keys({"229999"}, 70'000);
  const wire::Tag reuse = send_keys({"229998"}, 70'001);
  EXPECT_FALSE(replies_.contains(clash));
  free(59'998, 59'999);
  EXPECT_TRUE(replies_.contains(last_tag_));
  EXPECT_EQ(take<wire::Clashes>(replies_.at(clash)).at(0).items.at(0).ref, keyed_ref(59'999));
  EXPECT_TRUE(take<wire::Clashes>(replies_.at(reuse)).at(0).items.empty());
  EXPECT_EQ(list().size(), 60'000);
}

TEST_F(CatalogKeys, LeaveNothingAfterTheirJobsEnd) {
  write_many(10'000);
  const wire::Tag waiting = ask(What::kAwait, "never");
  ask(encoded(wire::RecordEnds{}, {kKeyedJob}));
  EXPECT_EQ(refusal_of(waiting), ErrorCode::kJobEnded);
  EXPECT_EQ(refusal_of(send_keys({"late"}, 20'000)), ErrorCode::kJobEnded);
  while (catalog_.machine().deadline() <= now_) catalog_.run(now_);
  EXPECT_EQ(part().record_count() + part().waiting_count() + key_rows(), 0);
}

TEST_F(CatalogKeys, WakeJustTheCallsThatTheySatisfy) {
  const std::array woken{ask(What::kAwait, "p/10"), ask(What::kAwaitCount, "p/", 2),
                         ask(What::kAwaitCount, "", 3), ask(What::kAwaitCount, "p/1", 1)};
  const std::array asleep{ask(What::kAwait, "p/1"), ask(What::kAwaitCount, "p/", 3),
                          ask(What::kAwaitCount, "p/0", 1), ask(What::kAwait, "p.")};
  write({"p/2", "p"}, 1);
  for (const wire::Tag tag : woken) EXPECT_FALSE(replies_.contains(tag));
  write({"p/10"}, 3);
  for (const wire::Tag tag : woken) EXPECT_TRUE(replies_.contains(tag));
  for (const wire::Tag tag : asleep) EXPECT_FALSE(replies_.contains(tag));
  catalog_.hear(session_, encoded(wire::CatalogCancel{asleep[0]}), now_);
  EXPECT_EQ(part().waiting_count(), 3);
  catalog_.close(session_);
  EXPECT_EQ(part().waiting_count(), 0);
}

}  // namespace
}  // namespace plasmid::catalog
