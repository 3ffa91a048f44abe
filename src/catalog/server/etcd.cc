// The rows in etcd, for several catalogs of which one leads. docs/catalog.md describes the format.
//
// Every write is a transaction that also replaces the value of the key `leader`, and only if that
// still has the writer's last value. So a deposed leader writes nothing, and a request whose answer
// was lost has one effect however late it arrives. Clocks only decide when another takes over.
//
// A batch may be larger than a transaction, so batches are appended to a log, in chunks. When the
// log has grown, each batch takes a slice of the live rows with it, until the older ones can go.
#include <fmt/core.h>
#include <sodium/utils.h>

#include <atomic>
#include <deque>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/timeouts.h"
#include "base/units.h"
#include "catalog/server/etcd_client.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid::catalog {
namespace {

using nlohmann::json;

constexpr std::size_t kChunkBytes = 256 * kKiB;  // etcd's limit on a request is 1.5 MiB.
// Before 3.4.17, etcd gives no answer of over 4 MiB. So many chunks fit in that, however large.
constexpr std::size_t kSafePage = 12;
constexpr std::size_t kLeastPage = 2;  // The first chunk of a page is known already.
constexpr std::size_t kLargestPage = 128;
constexpr std::uint64_t kCostOfChunk = 4 * kKiB;  // Beside its bytes, since each slows a takeover.
constexpr std::uint64_t kLeastLog = 4 * kMiB;
constexpr Ticks kTakeOverAfter = 4;
constexpr int kLooksBeforeTakeover = 3;  // So that a leader has time after an outage of etcd.
constexpr Duration kCompactEvery = std::chrono::minutes(5);
constexpr std::uint64_t kCompactAfterBytes = 128 * kMiB;  // etcd stops at 2 GiB by default.
constexpr std::string_view kNobody = "nobody";

std::string to_base64(Bytes bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const std::uint8_t*>(bytes.data()),
                    bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

std::string to_base64(std::string_view text) { return to_base64(std::as_bytes(std::span(text))); }

std::string from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  sodium_base642bin(reinterpret_cast<std::uint8_t*>(bytes.data()), bytes.size(), text.data(),
                    text.size(), nullptr, &size, nullptr, sodium_base64_VARIANT_ORIGINAL);
  bytes.resize(size);
  return bytes;
}

Fields encode(const Batch& batch) {
  Fields record;
  record.add(std::uint8_t{batch.erases_all}).add(std::uint64_t{batch.rows.size()});
  for (const auto& [key, value] : batch.rows)
    record.add_list(key).add(std::uint8_t{value.has_value()}).add_list(value.value_or(""));
  return record;
}

Batch decode(Bytes bytes) {
  FieldReader record(bytes);
  Batch batch{.erases_all = record.take<std::uint8_t>() != 0};
  for (auto left = record.take<std::uint64_t>(); left > 0; --left) {
    auto& value = batch.rows[record.take_list<std::string>()];
    const bool has_value = record.take<std::uint8_t>() != 0;
    value = record.take_list<std::string>();
    if (!has_value) value.reset();
  }
  return batch;
}

class Etcd final : public Storage {
 public:
  Etcd(const EtcdOptions& options, std::unique_ptr<EtcdClient> client)
      : prefix_(options.prefix + "/"),
        tick_(tick_length(options.timeout)),
        client_(std::move(client)) {}

  bool is_shared() const override { return true; }
  std::uint64_t rows() const override { return rows_.size(); }
  bool has_taken_over() const override { return has_taken_over_; }

  void set_own_addresses(std::span<const Address> addresses) override {
    for (const Address& address : addresses) own_addresses_ += ' ' + address.to_string();
  }

  std::vector<Address> leaders_addresses() const override {
    std::vector<Address> addresses;
    std::istringstream words(has_taken_over_ ? "" : leader_);
    for (std::string word; words >> word;) {
      if (const auto address = word.find(':') != std::string::npos ? os::resolve(word) : Address();
          address && address->port != 0) {
        addresses.push_back(*address);
      }
    }
    return addresses;
  }

  Result<Rows> load() override {
    const Result<std::string> leader = read_leader();
    if (!leader) looks_ = 0;
    if (!leader) return fail(leader.error());
    if (leader->empty()) {
      return refuse(
          "has no catalog. If nodes are running, give their catalog's --etcd and "
          "--etcd-prefix; for a new cluster, run this once with --init");
    }
    if (std::exchange(leader_, *leader) != *leader) {
      changed_at_ = os::now();
      looks_ = 0;
      has_taken_over_ = leader_.starts_with(fmt::format("{:016x} ", own_id_));  // Unanswered.
      // So that a takeover has little left to read. While the leader is silent, nothing delays
      // that.
      while (!has_taken_over_ && leader_ != kNobody && read_page(page_, false) && is_behind_ &&
             os::now() < changed_at_ + tick_) {
      }
    }
    const bool is_idle =
        ++looks_ >= kLooksBeforeTakeover && os::now() >= changed_at_ + (kTakeOverAfter * tick_);
    if (!is_idle && leader_ != kNobody && !has_taken_over_)
      return fail(ErrorCode::kCancelled, "another leads");
    return take_over().and_then([&] { return read_log(true); }).map([&] { return rows_; });
  }

  Result<> commit(const Batch& batch) override {
    if (!batch.empty() && !std::exchange(is_writing_batch_, true)) append(batch);
    if (writes_.empty() && os::now() >= changed_at_ + (tick_ / 2)) writes_.push_back(json::array());
    if (writes_.empty()) {
      return read_leader().and_then(
          [&](const std::string& leader) { return expect(leader, leader_); });
    }
    for (; !writes_.empty(); writes_.pop_front()) {
      if (Result<> written = write(writes_.front(), next_value()); !written) return written;
    }
    is_writing_batch_ = false;
    compact_if_due();
    return {};
  }

  Result<> initialize(const Batch& first) {
    Result<> is_empty = read_leader().and_then([&](const std::string& leader) {
      leader_ = leader;
      return read_log(false);
    });
    if (!is_empty) return is_empty;
    Rows wanted;  // A move that failed after its commit finds just these.
    first.apply_to(wanted);
    if (!rows_.empty() && rows_ != wanted)
      return refuse(
          "has a catalog. --init is only for a new cluster; leave it out to run the catalog");
    return take_over().and_then([&] { return commit(first); }).and_then([&] {
      return write(json::array(), std::string(kNobody));
    });
  }

 private:
  tl::unexpected<Error> refuse(std::string_view why) const {
    return fail(ErrorCode::kInvalidArgument, fmt::format("{} in etcd {}", prefix_, why));
  }
  Result<> expect(const std::string& found, const std::string& own) {
    if (found == own) return {};
    has_taken_over_ = false;
    return fail(ErrorCode::kCancelled, "another catalog has taken over");
  }

  std::string leader_key() const { return to_base64(prefix_ + "leader"); }
  std::string chunk_key(std::uint64_t index) const {
    return to_base64(fmt::format("{}log/{:016x}", prefix_, index));
  }
  std::string next_value() const {
    return fmt::format("{:016x} {}{}", own_id_, own_writes_ + 1, own_addresses_);
  }

  // Empty if there is no such key.
  Result<std::string> read_leader() {
    return client_->post("range", {{"key", leader_key()}}).map([](const json& reply) {
      return from_base64(reply.value("/kvs/0/value"_json_pointer, ""));
    });
  }

  Result<> write(json operations, const std::string& next) {
    json unchanged{{"key", leader_key()}, {"target", "VALUE"}, {"value", to_base64(leader_)}};
    if (leader_.empty()) unchanged = {{"key", leader_key()}, {"target", "VERSION"}, {"version", 0}};
    operations.push_back({{"request_put", {{"key", leader_key()}, {"value", to_base64(next)}}}});
    const json otherwise{{"request_range", {{"key", leader_key()}}}};
    const Result<json> reply = client_->post("txn", {{"compare", json::array({unchanged})},
                                                     {"success", std::move(operations)},
                                                     {"failure", json::array({otherwise})}});
    if (!reply) return fail(reply.error());
    if (!reply->value("succeeded", false)) {
      const auto found = reply->value("/responses/0/response_range/kvs/0/value"_json_pointer, "");
      if (Result<> is_own = expect(from_base64(found), next); !is_own) return is_own;
    }
    leader_ = next;
    ++own_writes_;
    changed_at_ = os::now();
    etcd_revision_ = reply->value("/header/revision"_json_pointer, "");
    return {};
  }

  Result<> take_over() {
    own_id_ = os::unpredictable<std::uint64_t>();
    own_writes_ = 0;
    looks_ = 0;
    writes_.clear();
    is_writing_batch_ = false;
    return write(json::array(), next_value()).map([this] { has_taken_over_ = true; });
  }

  // A record whose last chunk is missing was never confirmed.
  Result<> read_log(bool leads) {
    for (is_behind_ = true; is_behind_;) {
      const bool is_risky = page_ > kSafePage;
      Result<> read = read_page(page_, leads);
      if (!read &&
          (!is_risky || read.error().code != ErrorCode::kNodeUnreachable || page_ > kSafePage)) {
        return read;
      }
    }
    cursor_.reset();
    log_limit_ = kLeastLog;
    for (const auto& [key, value] : rows_) log_limit_ += 2 * (key.size() + value.size());
    return {};
  }

  // Each page begins with the last chunk again. If that has gone or differs, as after a restore of
  // etcd, what was read before is of no use.
  Result<> read_page(std::size_t limit, bool leads) {
    const Time began = os::now();
    const Result<json> page =
        client_->post("range", {{"key", chunk_key(std::max<std::uint64_t>(next_chunk_, 1) - 1)},
                                {"range_end", chunk_key(UINT64_MAX)},
                                {"limit", limit}});
    if (!page) {
      page_ = std::clamp(page_ / 2, kLeastPage, kSafePage);
      return fail(page.error());
    }
    const json chunks = page->value("kvs", json::array());
    resize_page(chunks, limit, os::now() - began);
    // The others must see a sign of life, and a successor may have deleted a part of the log.
    if (Result<> leading = leads ? commit({}) : Result<>(); !leading) return leading;
    is_behind_ = page->value("more", false);
    const std::size_t known = next_chunk_ > 0 ? 1 : 0;
    if (known > 0 && (chunks.empty() || chunks[0].value("value", "") != last_chunk_)) {
      forget_log();
      return {};
    }
    for (std::size_t i = known; i < chunks.size(); ++i) {
      last_chunk_ = chunks[i].value("value", "");
      if (Result<> taken = take_chunk(from_base64(last_chunk_), record_); !taken) {
        forget_log();
        return taken;
      }
    }
    return {};
  }

  // A page should fit in one answer, and take about a tick, so that nobody takes over meanwhile.
  void resize_page(const json& chunks, std::size_t limit, Duration took) {
    std::size_t bytes = 0;
    for (const json& chunk : chunks) bytes += chunk.value("value", "").size();
    const bool is_large = bytes > kSafePage * kChunkBytes / 2;
    if (took > tick_ && bytes > kChunkBytes) {
      page_ = std::max(kLeastPage, chunks.size() / 2);
    } else if (chunks.size() == limit && (bytes <= kChunkBytes || took < tick_ / 2)) {
      page_ = std::min(2 * page_, is_large ? kSafePage : kLargestPage);
    }
  }

  void forget_log() {
    rows_.clear();
    record_ = {};
    next_chunk_ = log_bytes_ = 0;
    is_behind_ = true;
  }

  Result<> take_chunk(const std::string& value, Buffer& record) {
    const Bytes bytes = std::as_bytes(std::span(value));
    FieldReader chunk(bytes);
    const auto checksum = chunk.take<std::uint64_t>();
    if (bytes.size() < sizeof checksum || checksum != checksum_of(bytes.subspan(sizeof checksum)))
      return refuse("has a key that fails its checksum");
    if (const int format = chunk.take<std::uint8_t>(); format != kFormat)
      return refuse(fmt::format("has format {}, and this Plasmid reads {}; run a newer one", format,
                                kFormat));
    const auto index = chunk.take<std::uint64_t>();
    if (next_chunk_ > 0 && index != next_chunk_) return refuse("has lost keys of its log");
    next_chunk_ = index + 1;
    log_bytes_ += bytes.size() + kCostOfChunk;
    if (chunk.take<std::uint8_t>() != 0) record.clear();
    const bool is_last = chunk.take<std::uint8_t>() != 0;
    extend(record, chunk.take_list<Buffer>());
    if (is_last) decode(record).apply_to(rows_);
    return {};
  }

  void append(Batch batch) {
    batch.apply_to(rows_);
    last_chunk_.clear();  // The batch may never be stored.
    if (!cursor_ && log_bytes_ > log_limit_) {
      cursor_ = "";
      first_to_keep_ = next_chunk_;
      log_bytes_ = 0;
    }
    const bool ends_pass = cursor_ && add_slice(batch);
    const Fields record = encode(batch);
    const Bytes all = record.bytes();
    for_each_part(all, kChunkBytes, [&](Bytes part) {
      Fields body;
      body.add(std::uint8_t{kFormat})
          .add(next_chunk_)
          .add(std::uint8_t{part.begin() == all.begin()});
      body.add(std::uint8_t{part.end() == all.end()}).add_list(part);
      Buffer value;
      extend(value, bytes_of(checksum_of(body.bytes())));
      extend(value, body.bytes());
      const json put{
          {"request_put", {{"key", chunk_key(next_chunk_++)}, {"value", to_base64(value)}}}};
      writes_.push_back(json::array({put}));
      log_bytes_ += value.size() + kCostOfChunk;
      uncompacted_bytes_ += value.size();
    });
    if (!ends_pass) return;
    writes_.back().push_back({{"request_delete_range",
                               {{"key", chunk_key(0)}, {"range_end", chunk_key(first_to_keep_)}}}});
    cursor_.reset();
    log_limit_ = kLeastLog + (2 * log_bytes_);
  }

  // More than the batch adds, so that the pass ends. True if it has.
  bool add_slice(Batch& batch) {
    const std::size_t enough = (kChunkBytes / 2) + (2 * encode(batch).bytes().size());
    auto row = rows_.lower_bound(*cursor_);
    for (std::size_t bytes = 0; row != rows_.end() && bytes < enough; ++row) {
      batch.rows.insert(*row);
      bytes += row->first.size() + row->second.size();
    }
    if (row != rows_.end()) cursor_ = row->first;
    return row == rows_.end();
  }

  // etcd keeps every old value until somebody says so. If this fails, somebody else may have.
  void compact_if_due() {
    if (os::now() < compact_at_ && uncompacted_bytes_ < kCompactAfterBytes) return;
    if (!old_revision_.empty())
      std::ignore = client_->post("compaction", {{"revision", old_revision_}});
    old_revision_ = etcd_revision_;
    compact_at_ = os::now() + kCompactEvery;
    uncompacted_bytes_ = 0;
  }

  const std::string prefix_;
  const Duration tick_;
  const std::unique_ptr<EtcdClient> client_;
  std::string leader_;  // The key's last known value.
  Time changed_at_;
  int looks_ = 0;  // In a row, at that value.
  std::uint64_t own_id_ = 0;
  std::uint64_t own_writes_ = 0;
  std::string own_addresses_;
  std::atomic<bool> has_taken_over_ = false;
  std::deque<json> writes_;  // What is left to write. The first may have taken effect.
  bool is_writing_batch_ = false;

  Rows rows_;
  std::uint64_t next_chunk_ = 0;
  std::string last_chunk_;  // That was read, in base64.
  Buffer record_;           // Its chunks so far.
  bool is_behind_ = true;
  std::size_t page_ = kSafePage;  // In chunks.
  std::uint64_t log_bytes_ = 0;
  std::uint64_t log_limit_ = kLeastLog;
  std::optional<RowKey> cursor_;  // During a pass over the live rows.
  std::uint64_t first_to_keep_ = 0;

  std::string etcd_revision_;
  std::string old_revision_;
  Time compact_at_;
  std::uint64_t uncompacted_bytes_ = 0;
};

}  // namespace

Result<> make_in_etcd(const EtcdOptions& options, std::unique_ptr<EtcdClient> client,
                      const Batch& first) {
  return Etcd(options, std::move(client)).initialize(first);
}

std::unique_ptr<Storage> open_etcd(const EtcdOptions& options, std::unique_ptr<EtcdClient> client) {
  return std::make_unique<Etcd>(options, std::move(client));
}

}  // namespace plasmid::catalog
