// Reads one partition. It first finds where each producer has its pieces, and then takes a window
// of them at a time. After a loss it finds them anew, and goes on from the piece that it had
// reached: a manifest is replaced only by one of the same pieces.
#include <fmt/ranges.h>

#include <deque>
#include <ranges>
#include <set>

#include "client/client_state.h"
#include "client/shuffle/steps.h"

namespace plasmid {
namespace shuffles {
namespace {

constexpr std::size_t kMostStretchesInWindow = 1024;
// A manifest is fetched whole, and so cached for the node's other readers, if that moves no more
// than this for each of them.
constexpr std::uint64_t kManifestBytesForReader = 4 * kKiB;

// Successive pieces of the partition in one pack.
struct Stretch {
  std::uint32_t producer;
  Ref pack;
  Extent table;  // Of their PieceEntries.
  Extent bytes;  // From the end of what comes before the first.

  std::uint64_t pieces() const { return table.length / sizeof(PieceEntry); }
  std::array<RefRange, 2> ranges() const {
    return {{{pack, {table.offset, table.length}}, {pack, {bytes.offset, bytes.length}}}};
  }
};

// The producers whose objects cannot be read, and why the first of them cannot.
struct Losses {
  // Any other error is returned.
  Result<> note(std::uint32_t producer, const Error& error) {
    if (!is_loss(error)) return fail(error);
    if (producers.empty()) why = error.message;
    producers.insert(producer);
    return {};
  }

  Error error() const {
    constexpr std::size_t kMostNamed = 8;
    const std::vector all(producers.begin(), producers.end());
    return {ErrorCode::kObjectLost,
            fmt::format("pieces are lost, so run producer{} {}{} again ({})",
                        all.size() == 1 ? "" : "s",
                        fmt::join(std::span(all).first(std::min(all.size(), kMostNamed)), ", "),
                        all.size() > kMostNamed ? ", ..." : "", why),
            std::make_shared<PartialList>(PartialList{.producers = all})};
  }

  std::set<std::uint32_t> producers;
  std::string why;
};

Error damaged(const Ref& pack) {
  return fail_for(pack, {ErrorCode::kObjectCorrupt, "a piece fails its checksum"}).value();
}

}  // namespace

class PartitionReader {
 public:
  PartitionReader(Client& client, const Session& session, Shuffle shuffle, std::uint32_t partition)
      : client_(client),
        shuffle_(std::move(shuffle)),
        partition_(partition),
        timeout_(session.timeout()),
        window_(std::clamp(session.capacity() / 64, 64 * kKiB, 64 * kMiB)) {}

  bool is_prepared() const { return !ready_.empty() || (stretches_ && stretches_->empty()); }

  Result<> prepare(const Wait& wait) {
    if (is_prepared()) return {};
    const bool only_looks = wait.timeout == Duration::zero();
    const Wait unlimited{.interrupted = wait.interrupted, .before_waiting = wait.before_waiting};
    Steps steps(client_, shuffle_, only_looks ? unlimited : wait);
    if (const Result<> all = only_looks && !stretches_ ? steps.await_producers({}) : Result<>();
        !all)
      return fail_in(shuffle_, all.error());
    reading_since_ = os::now();
    while (!is_prepared()) {
      if (stretches_) reading_since_ = os::now();
      const Result<> stepped = stretches_ ? read_window(steps) : find_pieces(steps);
      if (!stepped) return fail_in(shuffle_, stepped.error());
    }
    return {};
  }

  std::optional<ShuffleReader::Item> take() {
    if (ready_.empty()) return std::nullopt;
    ShuffleReader::Item item = std::move(ready_.front());
    ready_.pop_front();
    return item;
  }

 private:
  using Packs = std::vector<std::pair<std::uint32_t, Ref>>;  // With their producers.

  Result<bool> has_been_rerun(std::uint32_t producer, Steps& steps);
  Result<> find_pieces(Steps& steps);
  Result<Packs> read_manifests(Losses& losses, Steps& steps);
  Result<std::deque<Stretch>> read_entries(const Packs& packs, Losses& losses, Steps& steps);
  Result<> split_first(Steps& steps);
  Result<> read_window(Steps& steps);
  Result<> unpack(const Stretch& stretch, std::span<const Result<View>> views);
  Result<> on_failure(const Error& error);

  Client& client_;
  const Shuffle shuffle_;
  const std::uint32_t partition_;
  const Duration timeout_;
  const std::uint64_t window_;
  Index index_;
  std::optional<std::deque<Stretch>> stretches_;  // Those that are left, while they are known.
  std::deque<ShuffleReader::Item> ready_;
  std::uint32_t producer_ = 0;  // Of the last piece that was made ready.
  std::uint64_t given_ = 0;     // Of that producer's pieces.
  std::uint64_t passed_ = 0;    // Of those, before the first of `stretches_`.
  // A read of this manifest's pieces has failed, although their entries may still be readable.
  struct Failed {
    std::uint32_t producer;
    Ref manifest;
    Error error;
  };
  std::optional<Failed> failed_;
  Time reading_since_;  // When the latest read began, which a loss may have taken a timeout to end.
  bool is_catalog_late_ = false;  // For the latest question.
};

// The catalog gets only what the loss has left of a timeout. If it is silent too, the loss stands.
Result<bool> PartitionReader::has_been_rerun(std::uint32_t producer, Steps& steps) {
  const Duration left = std::max(reading_since_ + timeout_ - os::now(), timeout_ / 20);
  const auto latest = steps.find(key_of(producer), left);
  is_catalog_late_ = !latest && latest.error().code == ErrorCode::kTimeout;
  if (is_catalog_late_) return false;
  return latest.map([&](const auto& key) { return key && key->ref != index_.manifests[producer]; });
}

// The index may be older than a rerun. Whoever reran has usually saved a new one.
Result<> PartitionReader::find_pieces(Steps& steps) {
  if (failed_) {
    const Result<bool> asked = has_been_rerun(failed_->producer, steps);
    if (!asked) return fail(asked.error());
    if (is_catalog_late_) {
      const Failed lost = *std::exchange(failed_, std::nullopt);
      return fail(Losses{{lost.producer}, lost.error.message}.error());
    }
  }
  for (Result<Index> index = steps.await_index(partition_);;) {
    if (!index) return fail(index.error());
    if (index->manifests.size() != shuffle_.producers)
      return fail(ErrorCode::kInvalidArgument, "its keys are not those of so many producers");
    index_ = std::move(*index);
    if (!failed_) reading_since_ = os::now();
    Losses losses;
    if (failed_ && index_.manifests[failed_->producer] == failed_->manifest)
      std::ignore = losses.note(failed_->producer, failed_->error);
    auto found = read_manifests(losses, steps).and_then([&](const Packs& packs) {
      return read_entries(packs, losses, steps);
    });
    if (!found) return fail(found.error());
    if (losses.producers.empty()) {
      stretches_ = std::move(*found);
      passed_ = 0;
      return {};
    }
    const Result<bool> is_replaced = has_been_rerun(*losses.producers.begin(), steps);
    if (!is_replaced) return fail(is_replaced.error());
    if (!*is_replaced) {
      failed_.reset();
      return fail(losses.error());
    }
    index =
        steps.find(kIndexKey).and_then([&](const auto& saved) { return steps.renew_index(saved); });
  }
}

Result<PartitionReader::Packs> PartitionReader::read_manifests(Losses& losses, Steps& steps) {
  const std::uint32_t groups = groups_of(shuffle_);
  const auto row_in = [&](const Ref& manifest) {
    return Extent{manifest.size / groups * (partition_ % groups), manifest.size / groups};
  };
  std::vector<RefRange> rows;
  std::vector<std::uint32_t> producers;
  for (std::uint32_t producer = producer_; producer < shuffle_.producers; ++producer) {
    const Ref& manifest = index_.manifests[producer];
    if (manifest.size == 0) continue;
    const Extent row = row_in(manifest);
    const bool is_small = manifest.size <= kManifestBytesForReader * slots_of(shuffle_) &&
                          Layout(manifest.size).is_small();
    rows.push_back({manifest, is_small ? ByteRange{} : ByteRange{row.offset, row.length}});
    producers.push_back(producer);
  }
  Packs packs;
  const std::vector<Result<View>> views = client_.get_ranges(rows, {steps.wait()});
  for (std::size_t i = 0; i < views.size(); ++i) {
    if (!views[i]) {
      if (auto noted = losses.note(producers[i], views[i].error()); !noted)
        return fail(noted.error());
      continue;
    }
    const Bytes bytes = views[i]->bytes();
    for (const Ref& pack :
         load_all<Ref>(rows[i].range.length ? bytes : row_in(rows[i].ref).of(bytes))) {
      if (pack.size > 0) packs.emplace_back(producers[i], pack);
    }
  }
  return packs;
}

Result<std::deque<Stretch>> PartitionReader::read_entries(const Packs& packs, Losses& losses,
                                                          Steps& steps) {
  const ByteRange place{partition_ / groups_of(shuffle_) * sizeof(PackEntry), sizeof(PackEntry)};
  std::vector<RefRange> ranges;
  for (const auto& [producer, pack] : packs) ranges.push_back({pack, place});
  const auto parse = [this](const Result<View>& view, const Ref& pack) {
    return view.and_then([&](const View& bytes) -> Result<PackEntry> {
      const auto entry = load<PackEntry>(bytes.bytes());
      if (entry.check != entry.check_for(partition_)) return fail(damaged(pack));
      return entry;
    });
  };
  std::deque<Stretch> stretches;
  const std::vector<Result<View>> views = client_.get_ranges(ranges, {steps.wait()});
  for (auto view = views.begin(); const auto& [producer, pack] : packs) {
    const Result<PackEntry> entry = parse(*view++, pack);
    if (!entry) {
      if (auto noted = losses.note(producer, entry.error()); !noted) return fail(noted.error());
    } else if (entry->pieces > 0) {
      const Extent table{entry->offset, entry->pieces * sizeof(PieceEntry)};
      stretches.push_back({producer, pack, table, {table.end(), entry->length - table.length}});
    }
  }
  return stretches;
}

// Cuts the first stretch into some that fit the window, or have one piece.
Result<> PartitionReader::split_first(Steps& steps) {
  const Stretch all = stretches_->front();
  const Result<View> table = client_.get_range(all.pack, all.ranges()[0].range, {steps.wait()});
  if (!table) return on_failure(table.error());
  std::vector<Stretch> parts{
      {all.producer, all.pack, {all.table.offset, 0}, {all.bytes.offset, 0}}};
  for (const PieceEntry& piece : load_all<PieceEntry>(table->bytes())) {
    const Stretch last = parts.back();
    const std::uint64_t end = piece.place_after(last.bytes.end()) + piece.length;
    if (last.pieces() > 0 && end - last.bytes.offset > window_)
      parts.push_back({all.producer, all.pack, {last.table.end(), 0}, {last.bytes.end(), 0}});
    parts.back().table.length += sizeof(PieceEntry);
    parts.back().bytes.length = end - parts.back().bytes.offset;
  }
  stretches_->pop_front();
  stretches_->insert(stretches_->begin(), parts.begin(), parts.end());
  return {};
}

Result<> PartitionReader::read_window(Steps& steps) {
  constexpr std::uint64_t kMostPiecesInWindow = 65536;
  if (const Stretch& first = stretches_->front();
      first.bytes.length > window_ && first.pieces() > 1)
    return split_first(steps);
  std::vector<RefRange> ranges;
  std::uint64_t bytes = 0;
  std::uint64_t pieces = 0;
  for (const Stretch& stretch : *stretches_ | std::views::take(kMostStretchesInWindow)) {
    bytes += stretch.bytes.length;
    pieces += stretch.pieces();
    if (!ranges.empty() && (bytes > window_ || pieces > kMostPiecesInWindow)) break;
    std::ranges::copy(stretch.ranges(), std::back_inserter(ranges));
  }
  const std::vector<Result<View>> views = client_.get_ranges(ranges, {steps.wait()});
  for (std::span rest(views); !rest.empty(); rest = rest.subspan(2)) {
    const Result<> unpacked = unpack(stretches_->front(), rest);
    if (!unpacked) return on_failure(unpacked.error());
    stretches_->pop_front();
  }
  return {};
}

// Makes all of its pieces ready, or none. The views are of its ranges().
Result<> PartitionReader::unpack(const Stretch& stretch, std::span<const Result<View>> views) {
  if (!views[0] || !views[1]) return fail(views[views[0] ? 1 : 0].error());
  const Bytes bytes = views[1]->bytes();
  std::vector<Extent> pieces;
  std::uint64_t end = stretch.bytes.offset;
  for (const PieceEntry& entry : load_all<PieceEntry>(views[0]->bytes())) {
    const std::uint64_t place = entry.place_after(end);
    const Extent piece{place - stretch.bytes.offset, entry.length};
    if (piece.offset > bytes.size() || piece.length > bytes.size() - piece.offset ||
        entry.check != PieceEntry::check_for(checksum_of(piece.of(bytes)), place)) {
      return fail(damaged(stretch.pack));
    }
    pieces.push_back(piece);
    end = place + entry.length;
  }
  if (std::exchange(producer_, stretch.producer) != stretch.producer) given_ = passed_ = 0;
  for (const Extent piece : pieces) {
    if (++passed_ <= given_) continue;
    ready_.push_back({producer_, views[1]->slice(piece.offset, piece.length)});
    given_ = passed_;
  }
  return {};
}

// Of the first stretch.
Result<> PartitionReader::on_failure(const Error& error) {
  if (!is_loss(error)) return fail(error);
  const std::uint32_t producer = stretches_->front().producer;
  failed_ = {producer, index_.manifests[producer], error};
  if (std::exchange(producer_, producer) != producer) given_ = 0;
  stretches_.reset();
  return {};
}

}  // namespace shuffles

struct ShuffleReader::State : shuffles::PartitionReader {
  using PartitionReader::PartitionReader;
};

ShuffleReader::ShuffleReader(std::unique_ptr<State> state) : state_(std::move(state)) {}
ShuffleReader::ShuffleReader(ShuffleReader&&) noexcept = default;
ShuffleReader& ShuffleReader::operator=(ShuffleReader&&) noexcept = default;
ShuffleReader::~ShuffleReader() = default;

bool ShuffleReader::is_prepared() const { return state_->is_prepared(); }
Result<> ShuffleReader::prepare(const Wait& wait) { return state_->prepare(wait); }

Result<std::optional<ShuffleReader::Item>> ShuffleReader::next(const Wait& wait) {
  return prepare(wait).map([this] { return state_->take(); });
}

Result<ShuffleReader> Client::read_shuffle(const Shuffle& shuffle, std::uint32_t partition) {
  const Result<> valid = shuffles::check_shuffle(shuffle).and_then(
      [&] { return shuffles::check_number("partition", partition, shuffle.partitions); });
  if (!valid) return shuffles::fail_in(shuffle, valid.error());
  return ShuffleReader(
      std::make_unique<ShuffleReader::State>(*this, *state_->latest(), shuffle, partition));
}

}  // namespace plasmid
