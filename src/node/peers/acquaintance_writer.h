// Keeps the acquaintances in the file of lives current, and never makes the node wait for a disk.
#pragma once

#include "core/core.h"
#include "node/peers/lives_file.h"
#include "node/threads/job_thread.h"

namespace plasmid {

class AcquaintanceWriter {
 public:
  AcquaintanceWriter(os::Poller& poller, const LivesFile& file)
      : file_(file), written_(file.recalled()), thread_(poller) {}

  void flush(const Core& core) {
    const membership::Membership& membership = core.membership();
    const std::pair version{core.roster_version(), membership.has_joined()};
    if (is_writing_ || std::exchange(version_, version) == version) return;
    membership::Acquaintances known = membership.acquaintances();
    if (known == written_) return;
    const auto write = [this, known] {
      file_.write(known);
      thread_.hand_back([this] { is_writing_ = false; });
    };
    if (!thread_.submit(write)) return;
    is_writing_ = true;
    written_ = std::move(known);
  }

  bool is_busy() { return thread_.is_busy(); }

 private:
  const LivesFile& file_;
  membership::Acquaintances written_;
  std::optional<std::pair<std::uint64_t, bool>> version_;  // At the last look.
  bool is_writing_ = false;
  JobThread thread_;
};

}  // namespace plasmid
