// An owner's table of where its objects are. It alone can say that an object was freed: numbers
// count up, so one that is absent is gone for good, and nothing about it need be remembered.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/map.h"
#include "base/random.h"
#include "owner/drops.h"
#include "wire/owner_messages.h"

namespace plasmid {

class Directory {
 public:
  // Messages for the owner's node to pass on are appended to `outbox`.
  Directory(OwnerId self, Duration timeout, Buffer& outbox);

  // A new object, recorded at `home` before it gets there, so that no copy is ever unknown.
  ObjectId issue(const Address& home);

  // Frees objects whose refs were never handed out.
  void abandon(std::span<const std::uint64_t> numbers, Time now);

  // Takes any of wire::ToOwnerKinds. False if it is malformed.
  bool on_message(const wire::Message& message, Time now);

  void on_time(Time now) { drops_.on_time(now); }
  Time deadline() const { return drops_.deadline(); }
  std::size_t objects() const { return records_.size(); }

 private:
  using HolderIndex = std::uint32_t;

  struct Record {
    boost::container::small_vector<HolderIndex, 2> holders;
    bool damaged = false;  // A copy has failed its checksum, which explains a later loss.
  };

  HolderIndex index_of(const Address& holder);
  void on_report(const wire::In<wire::Report>& report);
  void on_locate(const wire::Locate& locate);
  void free(std::span<const std::uint64_t> numbers, std::optional<wire::Freed> answer, Time now);

  OwnerId self_;
  Buffer& outbox_;
  Random random_;
  Drops drops_;
  std::uint64_t next_number_ = 1;
  Map<std::uint64_t, Record> records_;
  Map<Address, HolderIndex> holder_indexes_;
  std::vector<Address> holders_;
};

}  // namespace plasmid
