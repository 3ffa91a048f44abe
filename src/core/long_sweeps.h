// How a long stream and a long gather learn of losses among the objects that have no Read yet.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/read_target.h"
#include "transfer/transfer.h"

namespace plasmid {

// Asks each home whether it still has its objects: once, and again after each doubt about it. A
// denial decides nothing. It only says which objects are worth a search.
class HomeSweep final : private Sweep {
 public:
  HomeSweep(Transfer& transfer, std::span<const Ref> refs, const std::vector<bool>& is_taken)
      : Sweep(transfer.sweeps(), refs.size()),
        transfer_(transfer),
        refs_(refs),
        is_taken_(is_taken),
        is_denied_(refs.size()) {}

  void tick();
  bool has_denials() const { return has_denials_; }
  bool is_denied(std::size_t index) const { return is_denied_[index]; }

 private:
  const Ref& ref_at(std::size_t index) const override { return refs_[index]; }
  std::optional<Party> whom_to_ask(std::size_t index) override;
  void on_denied(std::size_t index) override { is_denied_[index] = has_denials_ = true; }
  void on_doubt(PeerId peer) override;
  bool can_answer(PeerId home) const;

  Transfer& transfer_;
  std::span<const Ref> refs_;
  const std::vector<bool>& is_taken_;
  std::vector<bool> is_denied_;
  bool has_denials_ = false;
  bool has_begun_ = false;
  Map<PeerId, bool> is_asked_;  // For each home that a pass has met: whether this one asks it.
  Set<PeerId> in_doubt_;
};

// While a home is silent, keeps asking the owners who else holds its objects. Those that only
// silent nodes hold then fail together, on the terms of a Search: each holder has had its whole
// timeout, and the owner's complete list is as recent as a search would keep it. It begins when the
// searches do, since the owner may not live until the verdict.
class OwnerSweep final : private Sweep {
 public:
  // Only the targets from `first` on are asked about. It may grow.
  OwnerSweep(Transfer& transfer, const Context& context, const Store& store,
             std::span<const ReadTarget> targets, const std::size_t& first, Time since)
      : Sweep(transfer.sweeps(), targets.size()),
        transfer_(transfer),
        context_(context),
        store_(store),
        targets_(targets),
        first_(first),
        since_(since),
        listed_at_(targets.size()) {}

  static constexpr std::uint64_t kBytesForEach = sizeof(std::uint32_t);

  void tick();
  // Whether all the silent holders have timed out.
  bool is_due() const;
  // Empty unless the object is lost. REQUIRES: is_due()
  Failure verdict_on(std::size_t index) const;

 private:
  const Ref& ref_at(std::size_t index) const override { return targets_[index].ref; }
  std::optional<Party> whom_to_ask(std::size_t index) override;
  void on_listed(std::size_t index, std::span<const PeerId> holders, Ticks asked) override;
  void on_doubt(PeerId peer) override { rests_until_[peer] = context_.ticks + kAskAfter; }
  bool is_silent(PeerId node) const;

  Transfer& transfer_;
  const Context& context_;
  const Store& store_;
  std::span<const ReadTarget> targets_;
  const std::size_t& first_;
  Time since_;
  const Ticks began_ = context_.ticks;
  // For each object that only `silent_` holds, when its list was asked for, as one more than the
  // ticks since `began_`. Otherwise zero.
  std::vector<std::uint32_t> listed_at_;
  std::map<PeerId, Detector::Watch> silent_;
  Ticks least_silence_ = 0;                    // Of a node that may be among those.
  std::map<OwnerId, Detector::Watch> owners_;  // That have given such lists.
  Map<PeerId, Ticks> rests_until_;  // For owners' nodes that have left a question unanswered.
  Ticks void_until_ = 0;  // A node has left `silent_`, and lists up to this tick may name it.
};

}  // namespace plasmid
