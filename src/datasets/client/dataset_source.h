// Anything from which a worker can load a dataset into its node.
#pragma once

#include <sodium/crypto_generichash.h>

#include <filesystem>

#include "client/deadline.h"
#include "datasets/client/source_file.h"
#include "os/dataset_home.h"
#include "os/file_desk.h"
#include "wire/manifest.h"

namespace plasmid {

inline Result<> check_deadline(Deadline& deadline, const std::string& source) {
  const std::optional<ErrorCode> ended = deadline.check();
  return ended ? fail(gave_up(*ended, source)) : Result<>();
}

// Both must outlive it.
inline SourceStep steps_within(Deadline& deadline, const std::string& source) {
  return [&](std::uint64_t /*bytes*/) { return check_deadline(deadline, source); };
}

// Makes the key of a dataset that has a master copy, from all that shows a change of that.
class KeyDigest {
 public:
  KeyDigest() { crypto_generichash_init(&hash_, nullptr, 0, crypto_generichash_BYTES_MIN); }

  void add(Bytes bytes) {
    const std::array<std::uint64_t, 1> length{bytes.size()};
    for (const Bytes part : {bytes_of(length), bytes}) {
      crypto_generichash_update(&hash_, reinterpret_cast<const std::uint8_t*>(part.data()),
                                part.size());
    }
  }
  void add(std::string_view text) { add(std::as_bytes(std::span(text))); }

  // Of all so far.
  wire::DatasetKey key() const {
    crypto_generichash_state hash = hash_;
    std::array<std::uint8_t, crypto_generichash_BYTES_MIN> sum{};
    crypto_generichash_final(&hash, sum.data(), sum.size());
    wire::DatasetKey key;
    std::copy_n(sum.begin(), key.digest.size(), key.digest.begin());
    return key;
  }

 private:
  crypto_generichash_state hash_{};
};

class DatasetSource {
 public:
  using Step = SourceStep;

  // Where a load writes. Its thread has only the descriptors().
  struct Destination {
    std::vector<int> descriptors() const {
      return {home != nullptr ? home->descriptor() : -1, desk};
    }
    // `step` outlives it.
    os::DeskClient desk_client(const Step& step) const {
      return {desk, patience, [&step] { return step(0).has_value(); }};
    }
    // Empty, with errno, if it fails.
    os::Fd open_part(std::uint32_t part, const Step& step) const {
      const std::string name = std::to_string(part);
      return home != nullptr ? home->open_to_fill(directory.filename() / name)
                             : desk_client(step).open_to_fill(directory / name);
    }

    std::filesystem::path directory;        // Of the parts, as the node names it.
    const os::DatasetHome* home = nullptr;  // Null if this process has another /dev/shm.
    int desk = -1;                          // These two are as for an os::DeskClient.
    Duration patience{};
  };

  virtual const wire::Manifest& manifest() const = 0;
  // Writes the image's parts. False if the source has changed since its manifest was made, so that
  // the parts may be a mixture.
  virtual Result<bool> copy_to(const Destination& destination, const Step& step) const = 0;
  // Whether the steps of no bytes since the last call have only asked if copy_to() may go on
  // waiting.
  virtual bool has_only_waited() const { return false; }

 protected:
  ~DatasetSource() = default;
};

}  // namespace plasmid
