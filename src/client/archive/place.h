// Where a save is: in a directory, or under a prefix of a bucket.
#pragma once

#include <memory>
#include <optional>

#include "client/deadline.h"

namespace plasmid::archive {

class Place {
 public:
  // `deadline` outlives it.
  static Result<std::unique_ptr<Place>> at(const std::string& url, Deadline& deadline);
  virtual ~Place() = default;

  // Nothing if there is no such file.
  virtual Result<std::optional<Buffer>> read(std::string_view name) = 0;
  // The file appears whole or not at all, and has reached the disk when this returns.
  virtual Result<> write(std::string_view name, std::span<const Bytes> parts) = 0;
  // The sorted names that begin with kFilePrefix. A ticket that is redeemed meanwhile is there
  // under at least one of its names. Gives kInvalidArgument if the caller may not list.
  virtual Result<std::vector<std::string>> list() = 0;
  // As far as it can, even after the deadline. Tells whether all have gone.
  virtual bool remove(std::span<const std::string> names) = 0;

  // Makes an empty file, which shows that its maker lives until the next is made or this ends.
  virtual Result<> write_ticket(std::string_view name) = 0;
  // As write(), and removes that ticket. It fails if the ticket has been revoked.
  virtual Result<> redeem(const std::string& ticket, std::string_view name, Bytes bytes) = 0;
  // Renames the ticket, unless its maker is seen to live. A bucket never does.
  virtual void revoke(std::string_view /*ticket*/, std::string_view /*name*/) {}
  // Whether the last write has failed for lack of room.
  virtual bool is_full() const { return false; }

  // The same for all the ways in which one machine can name this place.
  virtual std::string identity() const { return prefix_; }
  std::string url_of(std::string_view name) const { return prefix_ + std::string(name); }

 protected:
  explicit Place(const std::string& url) : prefix_(url.ends_with('/') ? url : url + '/') {}

 private:
  std::string prefix_;
};

}  // namespace plasmid::archive
