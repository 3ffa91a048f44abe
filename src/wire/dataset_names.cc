#include "wire/dataset_names.h"

#include <cstring>

namespace plasmid::wire {
namespace {

// The halves of a Feistel network of three rounds. A change to either changes all of both.
struct Halves {
  std::uint64_t rest = 0;
  std::uint64_t share = 0;  // Seven bytes.
};

std::uint64_t mixed(std::uint64_t half) { return checksum_of(bytes_of(half)); }

}  // namespace

DatasetKey name_of(const ObjectId& id, const Address& founder) {
  const auto share = static_cast<std::uint64_t>(id.owner);
  Halves halves{(id.number << 32) | digest_of(founder), share >> 8};
  halves.share ^= mixed(halves.rest) >> 8;
  DatasetKey key{static_cast<std::uint8_t>(share)};
  halves.rest ^= mixed((halves.share << 8) | key.copies);
  halves.share ^= mixed(halves.rest) >> 8;
  std::memcpy(key.digest.data(), &halves, key.digest.size());
  return key;
}

Named named_by(const DatasetKey& key) {
  Halves halves;
  std::memcpy(static_cast<void*>(&halves), key.digest.data(), key.digest.size());
  halves.share ^= mixed(halves.rest) >> 8;
  halves.rest ^= mixed((halves.share << 8) | key.copies);
  halves.share ^= mixed(halves.rest) >> 8;
  const OwnerId share{kImageShareBit | (halves.share << 8) | key.copies};
  return {{share, stand_in_for(static_cast<std::uint32_t>(halves.rest)), RefKind::kOfJob},
          halves.rest >> 32};
}

Error about_dataset(Error error, const ObjectId& image) {
  if (error.code == ErrorCode::kObjectFreed) return {error.code, "it was freed"};
  const std::string subject = "object " + image.to_string();
  const std::size_t place = error.message.find(subject);
  if (place != std::string::npos) error.message.replace(place, subject.size(), "it");
  return error;
}

}  // namespace plasmid::wire
