// Where the catalog's rows are kept. The calls block, and come one at a time.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/rows.h"
#include "plasmid/address.h"
#include "plasmid/error.h"

namespace plasmid::catalog {

class Storage {
 public:
  virtual ~Storage() = default;

  // Makes this process the leader, and gives all rows. After Cancelled, another process leads.
  // After that or NodeUnreachable, it is to ask again in a tick.
  virtual Result<Rows> load() = 0;
  // Returns once the batch would survive a power cut. After Cancelled, another process leads.
  // REQUIRES: after any other error, the same batch is given again, unless that was empty.
  virtual Result<> commit(const Batch& batch) = 0;

  virtual std::uint64_t rows() const = 0;
  // If so, empty batches too must be committed, and one at least in every tick.
  virtual bool is_shared() const { return false; }

  // These three are only for a shared one. Whether this process was the leader at the last look,
  // even if load() has yet to succeed. Any thread may ask that.
  virtual bool has_taken_over() const { return false; }
  virtual void set_own_addresses(std::span<const Address> /*addresses*/) {}
  virtual std::vector<Address> leaders_addresses() const { return {}; }  // If that is another.
};

// Fails unless `dir` is empty or missing. If it is interrupted, it may be repeated.
Result<> make_directory(const std::string& dir, const Batch& first, bool syncs);
// The directory is this object's alone for as long as it exists.
Result<std::unique_ptr<Storage>> open_directory(const std::string& dir, bool syncs);
// Keeps any catalog from starting there again.
Result<> retire_directory(const std::string& dir);

struct EtcdOptions {
  std::vector<std::string> urls;
  std::string prefix = "/plasmid";
  std::string ca_file;
  std::string cert_file;
  std::string key_file;
  Duration timeout{};
};

}  // namespace plasmid::catalog
