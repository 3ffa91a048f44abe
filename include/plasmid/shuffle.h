// A shuffle takes pieces from each of its producers to each of its partitions, with no refs to
// carry. Start with Client::shuffle. docs/pipelines.md has the rules.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "plasmid/client.h"

namespace plasmid {

// A plain value, which any worker can use: holding one keeps nothing alive.
struct Shuffle {
  static constexpr std::uint32_t kMostProducers = 1 << 20;
  static constexpr std::uint32_t kMostPartitions = 1 << 20;

  Job job;  // Its own, which is part of the job that it was made in. The label is its name.
  std::uint32_t producers = 0;
  std::uint32_t partitions = 0;
  std::vector<Address> nodes;  // Partitions are dealt out to these in turn.

  // Where that partition is best read. Any node can read it.
  const Address& node_of(std::uint32_t partition) const { return nodes[partition % nodes.size()]; }

  std::string to_bytes() const;
  [[nodiscard]] static Result<Shuffle> from_bytes(Bytes bytes);
};

struct ShuffleOptions {
  Wait wait{};
  std::uint32_t producers = 0;
  std::uint32_t partitions = 0;
  // Where a new shuffle's partitions are to be read. The default is all the members that are up.
  std::vector<Address> nodes{};
};

struct ShufflePiece {
  std::uint32_t partition = 0;
  Bytes bytes;
};

// One attempt of one producer, for more pieces than fit in memory at once. Readers see nothing of
// it before commit(), and destroying it before then frees what it has saved. Only one thread may
// use it at a time, and its Client must stay where it is.
class ShuffleWriter {
 public:
  struct State;
  explicit ShuffleWriter(std::unique_ptr<State> state);
  ShuffleWriter(ShuffleWriter&&) noexcept;
  ShuffleWriter& operator=(ShuffleWriter&&) noexcept;
  ~ShuffleWriter();

  // Saves the pieces. Each call makes an object for each node, so it should bring at least
  // batch_bytes(). After an error, the attempt is over.
  [[nodiscard]] Result<> write(std::span<const ShufflePiece> pieces, const Wait& wait = {});
  std::uint64_t batch_bytes() const;
  // As Client::write_shuffle.
  [[nodiscard]] Result<bool> commit(const Wait& wait = {});

 private:
  std::unique_ptr<State> state_;
};

// The pieces of one partition, in the order of their producers, and then as they were written. It
// reads only a bounded number of bytes ahead. Only one thread may use it at a time, and its Client
// must stay where it is.
class ShuffleReader {
 public:
  struct Item {
    std::uint32_t producer;
    View view;
  };

  struct State;
  explicit ShuffleReader(std::unique_ptr<State> state);
  ShuffleReader(ShuffleReader&&) noexcept;
  ShuffleReader& operator=(ShuffleReader&&) noexcept;
  ~ShuffleReader();

  // Waits for every producer, and gives no item after the last piece. With kObjectLost, the error's
  // `results` names the producers to run again. After any error, the call may be repeated. A
  // timeout of zero only looks whether all have written, and then reads with no limit.
  [[nodiscard]] Result<std::optional<Item>> next(const Wait& wait = {});
  // The waiting of next(), for a caller that might have to drop its result.
  [[nodiscard]] Result<> prepare(const Wait& wait = {});
  bool is_prepared() const;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace plasmid
