// One attempt of a producer: its packs, where they go, and its commit.
#include <algorithm>
#include <deque>
#include <ranges>

#include "client/client_state.h"
#include "client/shuffle/losses.h"
#include "client/shuffle/steps.h"

namespace plasmid {
namespace shuffles {
namespace {

constexpr int kMostPlacings = 4;
// Tidying up after an earlier attempt is not worth a wait for a dead node.
constexpr Duration kTimeToTidy = std::chrono::seconds(1);

struct HashedPiece : ShufflePiece {
  std::uint64_t checksum;
};

// The parts of one pack. They point into it, and into its pieces.
class Pack {
 public:
  // REQUIRES: the pieces are all of `group`, and those of each partition are together.
  Pack(const Shuffle& shuffle, std::uint32_t group, std::span<const HashedPiece> pieces)
      : group_(group), entries_(slots_of(shuffle)), table_(pieces.size()) {
    add(std::as_bytes(std::span(entries_)), 0);
    for (std::size_t first = 0, end = 0; first < pieces.size(); first = end) {
      while (end < pieces.size() && pieces[end].partition == pieces[first].partition) ++end;
      entries_[pieces[first].partition / groups_of(shuffle)] = add_partition(
          pieces.subspan(first, end - first), std::span(table_).subspan(first, end - first));
    }
    for (std::uint32_t partition = group; PackEntry & entry : entries_) {
      entry.check = entry.check_for(partition);
      partition += groups_of(shuffle);
    }
  }

  std::uint32_t group() const { return group_; }
  std::uint64_t size() const { return size_; }
  std::span<const Bytes> parts() const { return parts_; }

 private:
  PackEntry add_partition(std::span<const HashedPiece> pieces, std::span<PieceEntry> table) {
    const std::uint64_t offset = size_;
    add(std::as_bytes(table), offset);
    for (auto entry = table.begin(); const HashedPiece& piece : pieces) {
      entry->length = piece.bytes.size();
      const std::uint64_t place = entry->place_after(size_);
      entry++->check = PieceEntry::check_for(piece.checksum, place);
      add(piece.bytes, place);
    }
    return {offset, size_ - offset, pieces.size()};
  }

  void add(Bytes bytes, std::uint64_t place) {
    static constexpr std::array<std::byte, kGranule> kPadding{};
    if (place > size_) parts_.push_back(std::span(kPadding).first(place - size_));
    if (!bytes.empty()) parts_.push_back(bytes);
    size_ = place + bytes.size();
  }

  std::uint32_t group_;
  std::vector<PackEntry> entries_;
  std::vector<PieceEntry> table_;
  std::vector<Bytes> parts_;
  std::uint64_t size_ = 0;
};

// A pack goes to the node that will read it, unless that would be likely to fill if every producer
// did the same. Then it goes to whichever node has had least from this producer.
class Placer {
 public:
  Placer(const Client::State& client, const Shuffle& shuffle, std::uint32_t producer)
      : client_(client), shuffle_(shuffle), producer_(producer) {}

  std::vector<Address> place(std::span<const Pack* const> packs) {
    const std::vector<Address> nodes = usable_nodes();
    const Set<Address> usable(nodes.begin(), nodes.end());
    std::uint64_t all = 0;
    for (const auto& [node, bytes] : placed_) all += bytes;
    for (const Pack* pack : packs) all += pack->size();
    const std::uint64_t most =
        std::max(client_.latest()->capacity() / 4 / shuffle_.producers, all / nodes.size() * 3 / 2);
    std::vector<Address> homes;
    for (const Pack* pack : packs) {
      const Address& best = shuffle_.nodes[pack->group()];
      const bool fits = usable.contains(best) && placed_[best] + pack->size() <= most;
      homes.push_back(fits ? best : emptiest_of(nodes));
      placed_[homes.back()] += pack->size();
    }
    return homes;
  }

  void avoid(const Address& node) { avoided_.insert(node); }
  bool has_nodes_left() const { return !avoided_.contains(usable_nodes().front()); }

 private:
  std::vector<Address> usable_nodes() const {
    const std::vector<Address> up = members_up(*client_.latest());
    std::vector<Address> nodes = up;
    std::erase_if(nodes, [this](const Address& node) { return avoided_.contains(node); });
    return nodes.empty() ? up : nodes;
  }

  // Of a few, which each producer takes from another place in the list.
  const Address& emptiest_of(const std::vector<Address>& nodes) {
    constexpr int kChoices = 8;
    const std::size_t first = hash_numbers(producer_, ++picks_) % nodes.size();
    const Address* best = &nodes[first];
    for (std::size_t i = 1; i < kChoices; ++i) {
      const Address& node = nodes[(first + i) % nodes.size()];
      const std::uint64_t least = placed_[*best];
      if (placed_[node] < least) best = &node;
    }
    return *best;
  }

  const Client::State& client_;
  const Shuffle& shuffle_;
  const std::uint32_t producer_;
  std::uint64_t picks_ = 0;
  Map<Address, std::uint64_t> placed_;
  Set<Address> avoided_;
};

// The packs of each group.
using Rows = std::vector<std::vector<Ref>>;

Rows rows_in(Bytes manifest, std::size_t groups) {
  const std::vector<Ref> cells = load_all<Ref>(manifest);
  Rows rows(groups);
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (cells[i].size != 0) rows[i * groups / cells.size()].push_back(cells[i]);
  }
  return rows;
}

std::vector<Ref> manifest_of(const Rows& rows) {
  std::size_t width = 0;
  for (const std::vector<Ref>& row : rows) width = std::max(width, row.size());
  std::vector<Ref> manifest;
  for (const std::vector<Ref>& row : rows) {
    std::ranges::copy(row, std::back_inserter(manifest));
    manifest.resize(manifest.size() + width - row.size());
  }
  return manifest;
}

std::vector<Ref> packs_in(const Rows& rows) {
  std::vector<Ref> packs;
  std::ranges::copy(rows | std::views::join, std::back_inserter(packs));
  return packs;
}

// The pieces of each group, in packs of at most `largest` bytes or of one piece. Each producer
// begins with another group, so that they do not all send to one node at once.
std::deque<Pack> pack_up(const Shuffle& shuffle, std::uint32_t producer,
                         std::span<HashedPiece> pieces, std::uint64_t largest) {
  const std::uint32_t groups = groups_of(shuffle);
  const auto group_at = [&](std::size_t i) { return pieces[i].partition % groups; };
  std::ranges::stable_sort(pieces, {}, [&](const HashedPiece& piece) {
    return std::pair((piece.partition + groups - (producer % groups)) % groups, piece.partition);
  });
  std::deque<Pack> packs;
  for (std::size_t first = 0, end = 0; first < pieces.size(); first = end) {
    for (std::uint64_t bytes = 0; end < pieces.size() && group_at(end) == group_at(first); ++end) {
      bytes += pieces[end].bytes.size() + sizeof(PieceEntry);
      if (end > first && bytes > largest) break;
    }
    packs.emplace_back(shuffle, group_at(first), pieces.subspan(first, end - first));
  }
  return packs;
}

}  // namespace

class Attempt {
 public:
  Attempt(Client& client, const Client::State& state, Shuffle shuffle, std::uint32_t producer)
      : owner_(client),
        capacity_(state.latest()->capacity()),
        timeout_(state.latest()->timeout()),
        shuffle_(std::move(shuffle)),
        producer_(producer),
        placer_(state, shuffle_, producer) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() {
    std::erase_if(own_, [](const Ref& object) { return object.size == 0; });
    if (!own_.empty()) std::ignore = owner_.start_free(own_);
  }

  std::uint64_t batch_bytes() const { return std::clamp(capacity_ / 4, kMiB, 128 * kMiB); }

  template <class Step>
  auto take_step(const Wait& wait, Step step) -> std::invoke_result_t<Step, Steps&> {
    if (!client_) client_ = Client::State::pin(owner_, wait);
    Steps steps(*client_, shuffle_, wait);
    if (std::exchange(is_over_, true))
      return fail_in(shuffle_,
                     {ErrorCode::kInvalidArgument, "the attempt has committed or failed"});
    auto result = step(steps);
    if (!result) return fail_in(shuffle_, result.error());
    return result;
  }

  Result<> write(std::span<const ShufflePiece> pieces, Steps& steps);
  Result<bool> commit(Steps& steps);

 private:
  // The attempt that has the key, and which of its groups can still be read.
  struct Winner {
    Keyed key;
    Rows rows;
    std::vector<bool> is_sound;
  };

  Result<> look_for_winner(Steps& steps);
  Result<> examine(const Keyed& first, Steps& steps);
  Result<> save(const std::deque<Pack>& packs, Steps& steps);
  Rows own_rows() const;
  Result<std::optional<Keyed>> offer(const Rows& rows, const ObjectId& replaces, Steps& steps);
  Result<> probe(std::span<const Ref> packs, Steps& steps);
  Result<> mend(Steps& steps);
  Result<> give_way_to_other_pieces(const Keyed& first, Steps& steps);

  Client& owner_;
  std::optional<Client> client_;  // On the connection of the first step.
  const std::uint64_t capacity_;
  const Duration timeout_;
  const Shuffle shuffle_;
  const std::uint32_t producer_;
  Placer placer_;
  // What is still this attempt's to free. Until the commit, that is its packs in order, with zeros
  // for one that has failed.
  std::vector<Ref> own_;
  std::vector<std::uint32_t> groups_;  // Of its packs.
  // It depends on the order within each partition, but not on batches, packs or nodes.
  KeyTag digest_{};
  Map<std::uint32_t, std::uint64_t> counts_;
  std::optional<Winner> winner_;
  bool has_looked_ = false;
  bool is_over_ = false;
};

Result<> Attempt::write(std::span<const ShufflePiece> pieces, Steps& steps) {
  if (Result<> looked = look_for_winner(steps); !looked) return looked;
  std::vector<HashedPiece> hashed;
  hashed.reserve(pieces.size());
  for (const ShufflePiece& piece : pieces) {
    if (auto valid = check_number("partition", piece.partition, shuffle_.partitions); !valid)
      return valid;
    const std::uint64_t checksum = checksum_of(piece.bytes);
    const std::uint64_t number = counts_[piece.partition]++;
    digest_[0] += hash_numbers(piece.partition, number, checksum);
    digest_[1] += hash_numbers(piece.partition, number, checksum, piece.bytes.size());
    if (!winner_ || !winner_->is_sound[piece.partition % groups_of(shuffle_)])
      hashed.push_back({piece, checksum});
  }
  const std::uint64_t largest = std::clamp(capacity_ / 32, 64 * kKiB, 64 * kMiB);
  const Result<> saved = save(pack_up(shuffle_, producer_, hashed, largest), steps);
  is_over_ = !saved;
  return saved;
}

// Packs that a full or silent node has not taken go to others.
Result<> Attempt::save(const std::deque<Pack>& packs, Steps& steps) {
  const std::size_t first = own_.size();
  own_.resize(first + packs.size());
  for (const Pack& pack : packs) groups_.push_back(pack.group());
  for (int placings = 1;; ++placings) {
    std::vector<const Pack*> unsaved;
    std::vector<std::span<const Bytes>> objects;
    std::vector<Ref*> refs;
    for (std::size_t i = 0; i < packs.size(); ++i) {
      if (own_[first + i].size != 0) continue;
      unsaved.push_back(&packs[i]);
      objects.push_back(packs[i].parts());
      refs.push_back(&own_[first + i]);
    }
    if (unsaved.empty()) return {};
    const std::vector<Address> homes = placer_.place(unsaved);
    const Time began = os::now();
    const auto made =
        client_->scatter_joined(objects, homes, {.wait = steps.wait(), .job = shuffle_.job});
    // The scatter passes over silent homes itself. Any other silence has had its one timeout.
    const bool was_brief = os::now() - began < timeout_ / 2;
    const auto is_of_node = [&](const Error& error) {
      return error.code == ErrorCode::kStoreFull ||
             (error.code == ErrorCode::kNodeUnreachable && was_brief);
    };
    const Error* error = nullptr;
    for (std::size_t i = 0; i < made.size(); ++i) {
      *refs[i] = made[i].value_or(Ref{});
      if (made[i]) continue;
      placer_.avoid(homes[i]);
      if (error == nullptr || is_of_node(*error)) error = &made[i].error();
    }
    if (error != nullptr &&
        (!is_of_node(*error) || placings == kMostPlacings || !placer_.has_nodes_left())) {
      return fail(*error);
    }
  }
}

Rows Attempt::own_rows() const {
  Rows rows(groups_of(shuffle_));
  for (std::size_t i = 0; i < groups_.size(); ++i) rows[groups_[i]].push_back(own_[i]);
  return rows;
}

// Gives the attempt that is in the way, if this one has not got the key. Unless it is known to have
// lost, its packs may be in use, and are left for the shuffle's end. The probe comes last, since a
// node may have failed at any time since it took a pack.
Result<std::optional<Keyed>> Attempt::offer(const Rows& rows, const ObjectId& replaces,
                                            Steps& steps) {
  const std::vector<Ref> manifest = manifest_of(rows);
  const Result<Ref> ref = steps.put(std::as_bytes(std::span(manifest)));
  if (!ref) return fail(ref.error());
  const std::vector<Ref> packs = packs_in(rows);
  if (const Result<> are_there = probe(packs, steps); !are_there) {
    std::ignore = owner_.start_free(std::span(&*ref, 1));
    return fail(are_there.error());
  }
  Set<ObjectId> offered;
  for (const Ref& pack : packs) offered.insert(pack.id);
  std::vector<Ref> all = own_;
  std::erase_if(own_, [&](const Ref& pack) { return offered.contains(pack.id); });
  const Result<Keyed> named = steps.name({key_of(producer_), *ref, digest_, replaces});
  if (!named) return fail(named.error());
  if (named->ref != *ref) {
    own_ = std::move(all);
    return *named;
  }
  std::ignore = steps.renew_index_if_complete();  // Readers can do without.
  return std::nullopt;
}

Result<> Attempt::probe(std::span<const Ref> packs, Steps& steps) {
  constexpr std::size_t kMostAtOnce = 4096;
  for (; !packs.empty(); packs = packs.subspan(std::min(kMostAtOnce, packs.size()))) {
    std::vector<RefRange> bytes;
    for (const Ref& pack : packs | std::views::take(kMostAtOnce)) bytes.push_back({pack, {0, 1}});
    for (const Result<View>& view : client_->get_ranges(bytes, {steps.wait()})) {
      if (!view) return fail(view.error());
    }
  }
  return {};
}

// A rerun saves only the groups that have a loss, and so needs no room for the rest.
Result<> Attempt::look_for_winner(Steps& steps) {
  if (std::exchange(has_looked_, true)) return {};
  return steps.find(key_of(producer_)).and_then([&](const std::optional<Keyed>& first) {
    return first ? examine(*first, steps) : Result<>();
  });
}

Result<> Attempt::examine(const Keyed& first, Steps& steps) {
  const std::size_t groups = groups_of(shuffle_);
  Winner& winner = winner_.emplace(Winner{first, Rows(groups), std::vector<bool>(groups)});
  const Result<View> manifest = client_->get(first.ref, {steps.wait()});
  if (!manifest) return is_loss(manifest.error()) ? Result<>() : fail(manifest.error());
  winner.rows = rows_in(manifest->bytes(), groups);
  return find_lost(*client_, packs_in(winner.rows), capacity_ / 8, steps)
      .map([&](const Set<ObjectId>& lost) {
        const auto is_lost = [&](const Ref& pack) { return lost.contains(pack.id); };
        for (std::size_t group = 0; group < groups; ++group)
          winner.is_sound[group] = std::ranges::none_of(winner.rows[group], is_lost);
      });
}

// The same pieces take the place of the winner's, but only in the groups that have a loss.
Result<> Attempt::mend(Steps& steps) {
  // Only another rerun frees packs, when it has mended them.
  const auto unless_freed = [](const Error& error) {
    return error.code == ErrorCode::kObjectFreed ? Result<>() : fail(error);
  };
  if (std::ranges::count(winner_->is_sound, false) == 0) {  // They were, at this attempt's start.
    std::vector<Ref> all = packs_in(winner_->rows);
    if (winner_->key.ref.size > 0) all.push_back(winner_->key.ref);
    return probe(all, steps).or_else(unless_freed);
  }
  Rows rows = own_rows();
  std::vector<Ref> replaced;
  for (std::size_t group = 0; group < rows.size(); ++group) {
    if (winner_->is_sound[group]) {
      rows[group] = winner_->rows[group];
    } else {
      std::ranges::copy(winner_->rows[group], std::back_inserter(replaced));
    }
  }
  const Result<std::optional<Keyed>> rival = offer(rows, winner_->key.ref.id, steps);
  if (!rival) return unless_freed(rival.error());
  if (!*rival && !replaced.empty()) std::ignore = client_->free(replaced, steps.wait(kTimeToTidy));
  return {};
}

// The error has no ref. To free the first attempt's manifest would let these pieces in.
Result<> Attempt::give_way_to_other_pieces(const Keyed& first, Steps& steps) {
  Result<> is_whole = client_->get(first.ref, {steps.wait()}).and_then([&](const View& manifest) {
    return probe(packs_in(rows_in(manifest.bytes(), groups_of(shuffle_))), steps);
  });
  // If they were freed, a rerun has just taken their place.
  if (is_whole || is_whole.error().code == ErrorCode::kObjectFreed) return {};
  if (!is_loss(is_whole.error())) return is_whole;
  return fail(ErrorCode::kKeyExists,
              fmt::format("producer {} wrote other pieces before, which readers may have seen, and "
                          "those are lost ({}); free the shuffle, and run all its producers again",
                          producer_, is_whole.error().message));
}

// An attempt that comes second has no use for most of its packs, and so need not mind their loss.
Result<bool> Attempt::commit(Steps& steps) {
  Result<std::optional<Keyed>> first = winner_ ? winner_->key : offer(own_rows(), {}, steps);
  if (!first && is_loss(first.error())) {
    if (auto found = steps.find(key_of(producer_)); found && *found) first = std::move(found);
  }
  if (!first || !*first) return first.map([](const auto& /*none*/) { return true; });
  if ((*first)->tag != digest_)
    return give_way_to_other_pieces(**first, steps).map([] { return false; });
  return (winner_ ? Result<>() : examine(**first, steps))
      .and_then([&] { return mend(steps); })
      .map([] { return false; });
}

}  // namespace shuffles

struct ShuffleWriter::State : shuffles::Attempt {
  using Attempt::Attempt;
};

ShuffleWriter::ShuffleWriter(std::unique_ptr<State> state) : state_(std::move(state)) {}
ShuffleWriter::ShuffleWriter(ShuffleWriter&&) noexcept = default;
ShuffleWriter& ShuffleWriter::operator=(ShuffleWriter&&) noexcept = default;
ShuffleWriter::~ShuffleWriter() = default;

std::uint64_t ShuffleWriter::batch_bytes() const { return state_->batch_bytes(); }

Result<> ShuffleWriter::write(std::span<const ShufflePiece> pieces, const Wait& wait) {
  return state_->take_step(wait,
                           [&](shuffles::Steps& steps) { return state_->write(pieces, steps); });
}

Result<bool> ShuffleWriter::commit(const Wait& wait) {
  return state_->take_step(wait, [&](shuffles::Steps& steps) { return state_->commit(steps); });
}

Result<ShuffleWriter> Client::start_write_shuffle(const Shuffle& shuffle, std::uint32_t producer) {
  const Result<> valid = shuffles::check_shuffle(shuffle).and_then(
      [&] { return shuffles::check_number("producer", producer, shuffle.producers); });
  if (!valid) return shuffles::fail_in(shuffle, valid.error());
  return ShuffleWriter(std::make_unique<ShuffleWriter::State>(*this, *state_, shuffle, producer));
}

Result<bool> Client::write_shuffle(const Shuffle& shuffle, std::uint32_t producer,
                                   std::span<const ShufflePiece> pieces, const Wait& wait) {
  const shuffles::Steps steps(*this, shuffle, wait);
  return start_write_shuffle(shuffle, producer).and_then([&](ShuffleWriter writer) {
    return writer.write(pieces, steps.wait()).and_then([&] { return writer.commit(steps.wait()); });
  });
}

}  // namespace plasmid
