// Memory that one worker shares with its node, in which the worker seals small objects without
// sending a message.
//
// The node allots the worker a stretch of the store. For each put, the worker *claims* the next
// bytes of that stretch, writes them, and *seals* them by adding an entry. Claiming and sealing are
// each one compare-and-swap on a word that the node can *close* at any instant. After a close,
// neither succeeds. So the node knows exactly what was sealed and what may still be being written,
// with no help from a worker that may be frozen or dead.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/timeouts.h"
#include "base/units.h"
#include "plasmid/ref.h"

namespace plasmid::wire {

// How long an allotment lasts. The worker counts from when it asked, and the node from its answer.
inline Duration allotment_life(Duration timeout) {
  return std::min<Duration>(tick_length(timeout), std::chrono::milliseconds(50));
}

// Either side can write anything at any time, so each word is read once, into a value.
class Ledger {
 public:
  struct State {
    std::uint32_t claimed_bytes = 0;
    std::uint16_t entries = 0;
    std::uint16_t is_open = 0;
  };

  // The objects lie end to end, in the order of their entries.
  struct Entry {
    std::uint64_t number;
    std::uint64_t size;
    std::uint64_t checksum;
  };

  static constexpr std::size_t kSize = 32 * kKiB;
  static constexpr std::size_t kMostEntries = (kSize - sizeof(State)) / sizeof(Entry);

  // REQUIRES: kSize bytes, aligned for words.
  explicit Ledger(MutableBytes memory) : words_(reinterpret_cast<std::uint64_t*>(memory.data())) {}

  State state() const { return std::bit_cast<State>(word(0).load()); }
  State exchange(State state) { return std::bit_cast<State>(word(0).exchange(bits_of(state))); }
  bool change(State from, State to) {
    std::uint64_t expected = bits_of(from);
    return word(0).compare_exchange_strong(expected, bits_of(to));
  }

  // These two REQUIRE that the index is below kMostEntries.
  Entry entry(std::size_t index) const {
    const auto field = [&](std::size_t n) { return word((3 * index) + n).load(kOrderedByState); };
    return {field(1), field(2), field(3)};
  }

  void set_entry(std::size_t index, const Entry& entry) {
    for (std::size_t n = 0;
         const std::uint64_t field : {entry.number, entry.size, entry.checksum}) {
      word((3 * index) + ++n).store(field, kOrderedByState);
    }
  }

 private:
  static constexpr auto kOrderedByState = std::memory_order_relaxed;
  static_assert(std::atomic_ref<std::uint64_t>::is_always_lock_free);

  static std::uint64_t bits_of(State state) { return std::bit_cast<std::uint64_t>(state); }
  std::atomic_ref<std::uint64_t> word(std::size_t index) const {
    return std::atomic_ref(words_[index]);
  }

  std::uint64_t* words_;
};

// The worker's half of one allotment. It is of no further use once a call has failed.
class LedgerWriter {
 public:
  LedgerWriter(MutableBytes ledger, Extent room) : ledger_(ledger), room_(room) {}

  // Where to write objects whose footprints come to `bytes`.
  std::optional<std::uint64_t> claim(std::size_t objects, std::uint64_t bytes) {
    const std::uint64_t before = state_.claimed_bytes;
    if (objects > Ledger::kMostEntries - state_.entries || bytes > room_.length - before) return {};
    Ledger::State next = state_;
    next.claimed_bytes += static_cast<std::uint32_t>(bytes);
    return advance(next) ? std::optional(room_.offset + before) : std::nullopt;
  }

  // The objects of the last claim are saved if this is true. If not, the node keeps their room
  // until the worker's next Allot.
  bool seal(std::span<const Ref> refs) {
    Ledger::State next = state_;
    for (const Ref& ref : refs) {
      ledger_.set_entry(next.entries++, {ref.id.number, ref.size, ref.checksum});
    }
    return advance(next);
  }

 private:
  bool advance(Ledger::State next) { return ledger_.change(std::exchange(state_, next), next); }

  Ledger ledger_;
  Extent room_;
  Ledger::State state_{.is_open = 1};
};

}  // namespace plasmid::wire
