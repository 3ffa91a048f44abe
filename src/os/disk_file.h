// A file on disk that has no name, so that nothing is left of it however its process ends. It
// leaves nothing in the page cache either: what is spilled must stop costing memory.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "os/fd.h"

namespace plasmid::os {

// Makes the directory if need be. Empty, with errno, if that or the file cannot be made.
Fd open_nameless_file(const std::string& directory);
std::uint64_t free_space(int file);

class DiskFile {
 public:
  using Spans = std::span<const FileSpan>;

  DiskFile(Fd file, MutableBytes memory);

  // These block, and give false with errno. A write has reached the device when it returns.
  bool write(Spans spans);
  bool read(Spans spans);
  void erase(std::vector<Extent> ranges);

 private:
  template <class Move>
  bool move_all(Spans spans, Move move);
  void drop_cached();

  Fd file_;
  MutableBytes memory_;
};

}  // namespace plasmid::os
