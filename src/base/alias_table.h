// Where the bytes of paged objects lie in the store's file.
//
// A *paged* object is several extents of the file, which each process maps side by side. Everything
// else knows it by one extent, its *alias*, whose offset is beyond the end of the file.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <map>
#include <span>

#include "base/bytes.h"

namespace plasmid {

using Extents = boost::container::small_vector<Extent, 1>;

class AliasTable {
 public:
  void add(std::uint64_t alias, std::span<const Extent> extents);
  void remove(Extent alias);
  std::size_t size() const { return by_alias_.size(); }  // In extents.

  // The extents of the file under any part of an alias, in order. Any other range is its own.
  Extents in_file(Extent range) const;
  // The first run of whole huge pages of the file in the room of one object.
  Extent huge_pages_of(Extent room) const;

 private:
  std::map<std::uint64_t, Extent> by_alias_;  // Each extent, by where it ends in its alias.
};

}  // namespace plasmid
