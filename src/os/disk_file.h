// A file on disk that has no name, so that nothing is left of it however its process ends. It
// leaves nothing in the page cache either: what is spilled must stop costing memory.
#pragma once

#include <linux/aio_abi.h>

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "os/fd.h"
#include "os/mapping.h"

namespace plasmid::os {

// Makes the directory if need be. Empty, with errno, if that or the file cannot be made.
Fd open_nameless_file(const std::string& directory);
std::uint64_t free_space(int file);
// Whether its bytes count as its writer's memory, as on tmpfs.
bool is_in_memory(int file);

class DiskFile {
 public:
  using Spans = std::span<const FileSpan>;
  struct Read {
    std::vector<FileSpan> spans;
    std::uint64_t series;
  };

  DiskFile(Fd file, MutableBytes memory);
  DiskFile(const DiskFile&) = delete;
  DiskFile& operator=(const DiskFile&) = delete;
  ~DiskFile();

  // These block, and give false with errno. A write has reached the device when it returns.
  bool write(Spans spans);
  bool write_zeros(Extent range);
  void erase(std::vector<Extent> ranges);
  // Blocks until `next` has no more, and all have ended. The device is at work on later reads while
  // earlier ones land. `done` is called for each in order, with false and errno if it has failed.
  void read(const std::function<std::optional<Read>()>& next,
            const std::function<void(bool)>& done);

  // These two are for another thread. A read is given the series() of when it was ordered. Once
  // that has been abandoned, the read writes nothing more to memory, however late the disk answers.
  std::uint64_t series() const { return series_; }
  void abandon_reads();

 private:
  struct Batch;

  bool write_from(MutableBytes memory, Spans spans);
  void plan(Batch& batch, Spans& spans, std::uint64_t& done);
  void submit(std::span<iocb> reads);
  void await(std::span<iocb> reads);
  void read_now(iocb& read);
  int land(const Batch& batch);
  void drop_cached();

  Fd file_;
  MutableBytes memory_;
  Mapping staging_;
  bool may_be_direct_ = true;
  aio_context_t reads_ = 0;  // Zero if the system has none to give.
  std::mutex landing_;       // Held to change the series, or to copy from `staging_`.
  std::uint64_t series_ = 0;
};

}  // namespace plasmid::os
