// Catalogs' storages above a fake etcd that loses answers, and executes requests late.
#include <sodium/core.h>
#include <sodium/utils.h>

#include <nlohmann/json.hpp>

#include "base/random.h"
#include "catalog/addresses.h"
#include "catalog/server/etcd_client.h"
#include "unit/support.h"

namespace plasmid::catalog {
namespace {

using nlohmann::json;

std::string decoded(const std::string& text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  sodium_base642bin(reinterpret_cast<std::uint8_t*>(bytes.data()), bytes.size(), text.data(),
                    text.size(), nullptr, &size, nullptr, sodium_base64_VARIANT_ORIGINAL);
  return bytes.substr(0, size);
}

struct FakeEtcd {
  json range(const json& request) {
    const std::string first = decoded(request["key"]);
    const auto end = keys.lower_bound(request.contains("range_end") ? decoded(request["range_end"])
                                                                    : first + '\0');
    json reply{{"header", {{"revision", "1"}}}};
    auto next = keys.lower_bound(first);
    for (int left = std::min(request.value("limit", 1), 20); next != end && left > 0;
         ++next, --left)
      reply["kvs"].push_back({{"value", next->second}});
    reply["more"] = next != end;
    return reply;
  }

  json txn(const json& request) {
    EXPECT_LT(request.dump().size(), kMiB);
    const json& compare = request["compare"][0];
    const auto found = keys.find(decoded(compare["key"]));
    if ((found == keys.end() ? "" : found->second) != compare.value("value", ""))
      return {{"responses", {{{"response_range", range(request["failure"][0]["request_range"])}}}}};
    for (const json& each : request["success"]) {
      const json& what = each.front();
      if (each.contains("request_put")) {
        keys[decoded(what["key"])] = what["value"];
      } else {
        keys.erase(keys.lower_bound(decoded(what["key"])),
                   keys.lower_bound(decoded(what["range_end"])));
      }
    }
    return {{"succeeded", true}};
  }

  Result<json> post(const std::string& method, const json& request) {
    if (!delayed.empty() && random.below(8) == 0) {
      std::swap(delayed[random.below(delayed.size())], delayed.back());
      txn(delayed.back());
      delayed.pop_back();
    }
    const std::uint64_t fate = is_calm ? 9 : random.below(method == "txn" ? 12 : 100);
    if (fate == 0 && method == "txn") delayed.push_back(request);
    if (fate == 0) return fail(ErrorCode::kNodeUnreachable, "it is late");
    const json reply = method == "txn" ? txn(request) : method == "range" ? range(request) : json();
    if (reply.contains("kvs") && reply["kvs"].size() > most_chunks)
      return fail(ErrorCode::kNodeUnreachable, "its answer is too large");
    if (fate == 1 || std::exchange(loses_next_answer, false))
      return fail(ErrorCode::kNodeUnreachable, "its answer is lost");
    return reply;
  }

  Random random{1};
  bool is_calm = true;
  bool loses_next_answer = false;
  std::size_t most_chunks = SIZE_MAX;
  std::map<std::string, std::string> keys;  // The values stay in base64.
  std::vector<json> delayed;
};

class AboveEtcd : public testing::Test {
 protected:
  struct Client final : EtcdClient {
    explicit Client(FakeEtcd& of) : etcd(of) {}
    Result<json> post(const std::string& method, const json& request) override {
      return etcd.post(method, request);
    }
    FakeEtcd& etcd;
  };

  AboveEtcd() {
    EXPECT_TRUE(sodium_init() >= 0 && make_in_etcd({}, client(), {.rows = {{"a", "1"}}}));
  }

  std::unique_ptr<EtcdClient> client() { return std::make_unique<Client>(etcd_); }

  // Without a timeout, it takes over as soon as it has looked a few times.
  Rows take_over() {
    if (leader_) deposed_ = std::move(leader_);
    leader_ = open_etcd({}, client());
    for (;;) {
      const Result<Rows> rows = leader_->load();
      if (rows) return *rows;
      if (rows.error().code == ErrorCode::kInvalidArgument)
        throw std::runtime_error(rows.error().message);
    }
  }

  Batch any_batch() {
    Batch batch{.erases_all = random_.below(200) == 0, .rows = {{"a", "1"}}};
    for (std::uint64_t left = random_.below(4); left > 0; --left) {
      auto& value = batch.rows[std::to_string(random_.below(60))];
      const std::uint64_t size = random_.below(random_.below(40) == 0 ? 600 * kKiB : 8 * kKiB);
      if (random_.below(4) > 0) value.emplace(size, static_cast<char>(size));
    }
    return batch;
  }

  FakeEtcd etcd_;
  Random random_{2};
  std::unique_ptr<Storage> leader_;
  std::unique_ptr<Storage> deposed_;
};

TEST_F(AboveEtcd, ASuccessorHasEveryConfirmedBatchAndNoPartOfAnother) {
  Rows confirmed = take_over();
  etcd_.is_calm = false;
  std::size_t most_keys = 0;
  for (int step = 0; step < 1200; ++step) {
    const Batch batch = any_batch();
    Rows next = confirmed;
    batch.apply_to(next);
    Result<> done = leader_->commit(batch);
    while (!done && done.error().code != ErrorCode::kCancelled && random_.below(8) > 0)
      done = leader_->commit(batch);
    if (done) confirmed = next;
    most_keys = std::max(most_keys, etcd_.keys.size());
    if (done) continue;
    const Rows found = take_over();
    ASSERT_TRUE(found == confirmed || found == next) << step;
    ASSERT_FALSE(deposed_->commit(batch));
    confirmed = found;
  }
  EXPECT_TRUE(take_over() == confirmed);
  EXPECT_LT(most_keys, 800);
}

TEST_F(AboveEtcd, AStandbyThatFollowsTheLogEndsWithTheSameRows) {
  Rows confirmed = take_over();
  std::unique_ptr<Storage> standby = open_etcd({}, client());
  for (int turn = 0; turn < 12; ++turn) {
    const auto backup = std::pair(etcd_.keys, confirmed);
    for (int step = 0; step < 100; ++step) {
      if (step == 80 && turn % 3 == 2) {
        std::tie(etcd_.keys, confirmed) = backup;
        break;
      }
      const Batch batch = any_batch();
      ASSERT_TRUE(leader_->commit(batch));
      batch.apply_to(confirmed);
      EXPECT_FALSE(random_.below(1 + (turn * turn)) == 0 && standby->load());
    }
    Result<Rows> rows = standby->load();
    while (!rows && rows.error().code == ErrorCode::kCancelled) rows = standby->load();
    ASSERT_TRUE(rows && *rows == confirmed) << turn;
    EXPECT_FALSE(leader_->commit({.rows = {{"never", "stored"}}}));
    std::swap(leader_, standby);
  }
}

TEST_F(AboveEtcd, ALogIsReadThoughAnAnswerMayHaveOnlyFifteenChunks) {
  Rows confirmed = take_over();
  for (int i = 0; i < 100; ++i) {
    const Batch batch{.rows = {{std::to_string(i), "small"}}};
    ASSERT_TRUE(leader_->commit(batch));
    batch.apply_to(confirmed);
  }
  etcd_.most_chunks = 15;
  const std::unique_ptr<Storage> successor = open_etcd({}, client());
  Result<Rows> rows = successor->load();
  for (int looks = 0; looks < 3 && !rows; ++looks) rows = successor->load();
  EXPECT_TRUE(rows && *rows == confirmed);
}

TEST_F(AboveEtcd, AStandbyCatchesUpInOneLook) {
  take_over();
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(leader_->commit({.rows = {{std::to_string(i), "x"}}}));
  const std::unique_ptr<Storage> standby = open_etcd({.timeout = std::chrono::hours(1)}, client());
  EXPECT_FALSE(standby->load());
  EXPECT_EQ(standby->rows(), leader_->rows());
}

TEST_F(AboveEtcd, ABatchIsStoredAfterASignOfLifeHasFailed) {
  take_over();
  etcd_.loses_next_answer = true;
  ASSERT_FALSE(leader_->commit({}));
  ASSERT_TRUE(leader_->commit({.rows = {{"b", "2"}}}));
  EXPECT_EQ(take_over().at("b"), "2");
}

TEST_F(AboveEtcd, AMoveCanBeRepeatedUntilACatalogHasWritten) {
  const Batch moved{.rows = {{"a", "1"}}};
  EXPECT_TRUE(make_in_etcd({}, client(), moved));
  EXPECT_EQ(take_over().size(), 1);
  ASSERT_TRUE(leader_->commit({.rows = {{"b", "2"}}}));
  EXPECT_FALSE(make_in_etcd({}, client(), moved));
}

TEST_F(AboveEtcd, ADeposedLeaderConfirmsNotEvenARead) {
  take_over();
  take_over();
  EXPECT_EQ(deposed_->commit({}).error().code, ErrorCode::kCancelled);
}

TEST_F(AboveEtcd, AKeyThatIsMissingFromTheLogIsNoticed) {
  take_over();
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(leader_->commit(any_batch()));
  etcd_.keys.erase("/plasmid/log/0000000000000001");
  EXPECT_THROW(take_over(), std::runtime_error);
}

TEST(AStandbysWord, ReplacesTheLastLeaderAtOnce) {
  const Address standby = Address::from_ipv4(1, 7100);
  Addresses addresses;
  addresses.set_given(std::span(&standby, 1));
  for (const Address& leader : {Address::from_ipv4(2, 7100), Address::from_ipv4(3, 7100)}) {
    addresses.on_leader_named(std::span(&leader, 1), false);
    EXPECT_EQ(addresses.catalogs(), (std::vector{standby, leader}));
  }
}

}  // namespace
}  // namespace plasmid::catalog
