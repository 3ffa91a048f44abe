// Small puts that wait for nobody. A worker that makes many in a row asks its node for an
// allotment, and seals in that by itself. See wire/ledger.h.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <span>

#include "client/call.h"
#include "wire/ledger.h"

namespace plasmid {

// Safe across threads.
class QuickPuts {
 public:
  static constexpr std::size_t kMostObjects = 64;

  explicit QuickPuts(Session& session)
      : session_(session), life_(wire::allotment_life(session.timeout())), question_(session) {}

  // Saves all the buffers and fills in a ref for each, or else saves none and gives false. It has
  // no errors of its own: the caller then goes the long way, and meets them there.
  bool put(std::span<const Bytes> buffers, const PutOptions& options, std::span<Ref> refs);

 private:
  // The puts since the node was last asked.
  struct Run {
    Time began;
    std::uint64_t calls = 0;
    std::uint64_t objects = 0;
    std::uint64_t bytes = 0;
  };

  std::optional<std::uint64_t> claim(std::size_t objects, std::uint64_t bytes);
  bool save(std::uint64_t offset, std::span<const Bytes> buffers, std::span<Ref> refs);
  void ask(std::uint64_t bytes);
  void take_answer();

  Session& session_;
  const Duration life_;

  std::mutex mutex_;
  Run run_;
  Call question_;
  bool is_asking_ = false;
  Time expires_;
  std::optional<wire::LedgerWriter> writer_;
};

}  // namespace plasmid
