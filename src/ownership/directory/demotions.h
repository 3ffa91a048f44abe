// Tells holders which of their copies seem to be surplus, and which nodes can vouch for that. The
// objects that have the same witnesses share a message.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "ownership/directory/holders.h"
#include "ownership/directory/record.h"

namespace plasmid {

class Demotions {
 public:
  // Without a record, the object has been freed.
  void add(HolderIndex holder, std::uint64_t number, const Record* record);
  void send(Holders& holders, Buffer& outbox);

 private:
  struct Key {
    bool operator<(const Key& other) const;

    HolderIndex holder = 0;
    std::uint8_t copies = 0;
    std::vector<HolderIndex> witnesses;
  };

  Key key_;  // Kept for its memory.
  std::map<Key, std::vector<std::uint64_t>> numbers_;
};

}  // namespace plasmid
