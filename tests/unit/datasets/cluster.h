// Several real nodes with datasets, on a simulated clock. A test can hold back any message about
// datasets and deliver it later in any order, stall links, and pause, kill and restart nodes.
//
// A put's name is its node's to give. Tests use keys of their own, which the cluster translates.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "core/channel.h"
#include "datasets/core/datasets.h"
#include "unit/support.h"
#include "unit/test_catalog.h"

namespace plasmid::datasets {

// Its jobs end when the node next runs. The name of a directory is the offset of its room.
class FakeFiles final : public FileHost {
 public:
  explicit FakeFiles(MutableBytes memory) : memory_(memory) {}

  void create(Extent room, const wire::Shape& shape, Done<std::string> done) override;
  void install(Extent room, bool with_checksums, Done<Contents> done) override;
  void check(Extent room, std::uint64_t checksum, Done<void> done) override;
  void mend(Extent room, Done<std::string> done) override;
  void remove(Extent room, Done<void> done) override;

  bool finish_jobs();
  // Changes a byte of every image.
  void damage();

  bool is_stalled = false;  // No job ends.
  std::function<bool()> stalls_when;
  bool can_install = true;

 private:
  MutableBytes memory_;
  std::map<std::uint64_t, std::uint64_t> sizes_;
  std::vector<std::function<void()>> jobs_;
};

struct Letter {
  int from = 0;
  int to = 0;
  Buffer bytes;

  template <class M>
  bool is() const {
    return first_in(bytes).kind == M::kKind;
  }
};

class Cluster;

class TestNode final : private Links, private WorkerLinks {
 public:
  TestNode(Cluster& cluster, const Settings& settings, std::uint64_t store_bytes,
           HeapCounter* gauge);
  ~TestNode() { hang_up_on_catalog(); }

  // These give the request's tag. A path's key makes an open, and any other a put.
  wire::Tag load(const Key& key, std::uint64_t size);
  wire::Tag open(const Key& key);
  wire::Tag free(const Key& key);
  // Of the datasets that were put. It fills `listed` and `lost`.
  wire::Tag list();
  // As a put does that raises.
  void withdraw(wire::Tag put);
  // Empty while the request waits, and ErrorCode{} for a success.
  std::optional<ErrorCode> outcome(wire::Tag tag) const;
  // The requests that have been told to load. They finish at once unless `are_loaders_slow`.
  std::vector<wire::Tag> take_loaders() { return std::exchange(loaders_, {}); }

  // The parts of listings that have come.
  std::vector<Kept<wire::DatasetList>> take_parts() { return take<wire::DatasetList>(parts_); }

  template <class... Message>
  void say(const Message&... message) {
    EXPECT_TRUE(core_.on_worker_message(worker_, first_in(encoded(message...))));
  }

  // The test speaks for it, and reads its mail.
  OwnerId add_scripted_worker() { return mail_.try_emplace(core_.add_worker()).first->first; }
  Buffer& mail_of(OwnerId worker) { return mail_.at(worker); }

  void set_draining(bool is_draining) {
    say(wire::Drain{next_tag_++, is_draining ? wire::Drain::kStart : wire::Drain::kStop});
  }
  // As a drain's call does. True once it has succeeded.
  bool poll_drain(bool may_finish = true);
  std::uint64_t drain_gains() const { return drain_gains_; }
  // Keeps the rest of the store from datasets, as views would.
  void fill() {
    filling_ = core_.store().pin_or_add(ref_of(1, core_.store().obtainable() * 9 / 10));
  }

  const Copy* copy_of(const Key& key);
  bool has_copy(const Key& key) { return copy_of(key) != nullptr; }
  bool has_primary(const Key& key);
  Layer::Usage usage() const { return layer_.usage(); }
  FakeFiles& files() { return files_; }
  Core& core() { return core_; }

  std::vector<Ref> listed;
  std::vector<Ref> lost;
  std::vector<Address> located;  // By the latest Locate.
  bool is_paused = false;
  bool has_silent_kernel = false;  // Others can tell that it acknowledges nothing.
  bool is_cut_from_catalog = false;
  bool are_loaders_slow = false;
  bool asks_for_copies = true;
  bool has_bad_network_card = false;  // It damages all the payload that it receives.

 private:
  friend class Cluster;

  Buffer& outbox(PeerId link) override {
    return is_catalog_link(link) ? to_catalog_ : unsorted_[link];
  }
  Buffer& outbox(OwnerId worker) override {
    return mail_.contains(worker) ? mail_of(worker) : replies_;
  }
  void send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) override;
  void disconnect(PeerId link) override;
  bool is_unacknowledged(PeerId link) const override;

  bool run(Time now);
  bool talk_to_catalog();
  void hang_up_on_catalog();
  bool spread_resets();
  bool read_replies();
  void take_numbers();
  void on_outcome(wire::Tag tag, ErrorCode code);
  void sort_messages(PeerId link);
  bool send(PeerId link);
  void receive(PeerId link, Bytes bytes);
  void on_reset(PeerId link, Cause cause);
  Channel& channel(PeerId link);
  PeerId link_to(int number, bool is_for_probes);
  PeerId far_end_of(PeerId link, TestNode& peer) const;
  int number_at(PeerId link) const;

  Cluster& cluster_;
  Buffer memory_;
  Buffer replies_;
  Buffer parts_;
  std::map<OwnerId, Buffer> mail_;
  std::map<PeerId, Buffer> unsorted_;
  std::map<PeerId, Channel> channels_;
  std::vector<PeerId> hung_up_;
  Buffer to_catalog_;
  Buffer from_catalog_;
  std::optional<catalog::SessionId> session_;
  Core core_;
  FakeFiles files_{memory_};
  Datasets layer_{core_, files_};
  OwnerId worker_ = core_.add_worker();
  Pin filling_;
  wire::Tag next_tag_ = 1;
  std::map<wire::Tag, wire::Named> puts_;
  std::map<wire::Tag, std::pair<Key, std::uint64_t>> unnamed_;  // With their sizes.
  std::set<wire::Tag> sealed_;
  std::optional<wire::Undrained> undrained_;
  std::uint64_t drain_gains_ = 0;
  std::map<wire::Tag, ErrorCode> outcomes_;
  std::vector<wire::Tag> loaders_;
};

class Cluster {
 public:
  static constexpr Duration kBeat = kTimeout / 20;
  static constexpr Duration kFullTimeout = 6 * kTimeout;

  struct Options {
    std::uint64_t store_bytes = kMiB;
    std::uint64_t quota_bytes = 0;
    std::uint64_t inflight_bytes = 8 * kMiB;
    int silent_members = 0;        // Members that never run, beyond the real nodes.
    int racks = 0;                 // The nodes take turns at them.
    HeapCounter* gauge = nullptr;  // Of node 0.
    bool keeps_view = true;
    Duration timeout = kTimeout;  // Of the nodes.
  };

  explicit Cluster(int nodes) : Cluster(nodes, {}) {}
  Cluster(int nodes, const Options& options);

  TestNode& operator[](int number) { return *nodes_.at(number); }
  int size() const { return static_cast<int>(nodes_.size()); }
  bool is_running(int number) const { return nodes_.at(number) != nullptr; }
  Time now() const { return now_; }

  // Until nothing more happens without time passing.
  void settle();
  void pass(Duration time);
  // False if it is not met within `limit`.
  bool pass_until(Duration limit, const std::function<bool()>& is_met);

  // These two wait for the outcome, and close the dataset again.
  std::optional<ErrorCode> put(int number, const Key& key, std::uint64_t size = 8 * kKiB);
  std::optional<ErrorCode> read(int number, const Key& key);
  std::optional<ErrorCode> finish(int number, wire::Tag tag, Duration limit = 4 * kTimeout);
  // Starts or goes on with a drain. True if it succeeds within `limit`.
  bool drain(int number, Duration limit = 4 * kTimeout);
  int primaries(const Key& key);

  TestCatalog& catalog() { return catalog_; }
  void kill_catalog();  // catalog().start() brings it back.

  void reset_link(int one, int other);
  void kill(int number);
  // Without `has_proof`, it has lost the file of its earlier lives.
  void restart(int number, bool has_proof = true);

  std::size_t offers = 0;                     // That have been sent.
  std::map<std::uint32_t, std::size_t> sent;  // Messages, by kind.
  std::set<std::pair<int, int>> pairs;        // That have spoken of anything but the view.

  Key name_for(const Key& key) const { return names_.contains(key) ? names_.at(key) : key; }

  // While this is true, all that one node sends to another waits, as in a partition.
  std::function<bool(int from, int to)> is_stalled;
  // From now on, the messages about datasets for which this is true go to `held`.
  std::function<bool(const Letter&)> should_hold;
  std::vector<Letter> held;
  void deliver(const Letter& letter);
  // Stops holding, and delivers what was held.
  void release();

 private:
  friend class TestNode;

  TestNode* find(int number) { return number < size() ? nodes_[number].get() : nullptr; }

  Options options_;
  Time now_{std::chrono::hours(1)};
  TestCatalog catalog_{now_};
  std::map<Key, Key> names_;
  std::uint64_t lives_ = 0;
  std::map<int, std::vector<std::uint64_t>> lives_on_;
  std::vector<std::unique_ptr<TestNode>> nodes_;
};

// The same on every run. `number` decides the ranking of the nodes.
inline Key key_of(std::uint8_t copies, std::uint32_t number = 0) {
  Key key{copies};
  std::memcpy(key.digest.data(), &number, sizeof number);
  return key;
}

inline constexpr std::optional<ErrorCode> kSuccess = ErrorCode{};

}  // namespace plasmid::datasets
