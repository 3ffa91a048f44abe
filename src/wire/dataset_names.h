// A put's name stands for a job's object. Its 15 bytes after `copies` hold the rest of the share's
// id, the object's number and a digest of the founder's address. They are mixed, so that a
// mistyped digit names a share that does not exist, and not the next dataset.
#pragma once

#include "wire/manifest.h"
#include "wire/route.h"

namespace plasmid::wire {

// A share whose numbers reach this gives way to a new one.
inline constexpr std::uint64_t kLastImageNumber = UINT32_MAX;

// What a name says. Any name says something, and its share is always one of images.
struct Named {
  ObjectId id() const { return {share.owner, number}; }
  // Numbers count a node's puts, whereas a wrong digit gives any at all.
  bool seems_mistyped() const { return number >= 1 << 18; }

  Route share;  // Its node is a stand-in.
  std::uint64_t number;
};

// REQUIRES: has_images(id.owner), and id.number <= kLastImageNumber
DatasetKey name_of(const ObjectId& id, const Address& founder);
// REQUIRES: !key.is_path()
Named named_by(const DatasetKey& key);

// Users know a dataset's name and not its image's id, so the message says "it" in place of that.
Error about_dataset(Error error, const ObjectId& image);

}  // namespace plasmid::wire
