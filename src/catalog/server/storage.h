// Where the catalog's rows are kept. The calls block, and come one at a time.
#pragma once

#include <memory>
#include <string>

#include "catalog/rows.h"
#include "plasmid/error.h"

namespace plasmid::catalog {

class Storage {
 public:
  virtual ~Storage() = default;

  virtual Result<Rows> load() = 0;
  // Returns once the batch would survive a power cut. After an error it may be given again.
  virtual Result<> commit(const Batch& batch) = 0;
  virtual std::uint64_t rows() const = 0;
};

// Fails unless `dir` is empty or missing. If it is interrupted, it may be repeated.
Result<> make_directory(const std::string& dir, const Batch& first, bool syncs);
// The directory is this object's alone for as long as it exists.
Result<std::unique_ptr<Storage>> open_directory(const std::string& dir, bool syncs);

}  // namespace plasmid::catalog
