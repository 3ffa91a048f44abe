// The calls of S3 that Plasmid uses, signed and retried. Only workers make them, never a node.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>

#include "base/time.h"
#include "s3/http.h"
#include "s3/settings.h"

namespace plasmid::s3 {

struct Object {
  std::string key;
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  std::string etag;
  Time settles_at{};  // Until then it could be replaced with no change to the fields above.

  bool operator==(const Object& other) const {
    return std::tie(key, size, modified_ns, etag) ==
           std::tie(other.key, other.size, other.modified_ns, other.etag);
  }
};

// An object that is to be written. `read` may be called from any thread, and again after a retry.
struct Upload {
  std::string key;
  std::uint64_t size = 0;
  std::function<Result<>(std::uint64_t offset, MutableBytes room)> read{};
};

// Anything that has objects under keys.
class Readable {
 public:
  virtual ~Readable() = default;

  // Nothing if there is no such object.
  virtual Result<std::optional<Object>> find(const std::string& key) = 0;
  // In the order of their keys, until `take` says no.
  virtual Result<> list(const std::string& prefix, const std::function<bool(Object)>& take) = 0;

  // Reads them in ranges. For each, `open` is given the object's number, and its Sink gets the
  // pieces with their offsets in that object. A piece may come twice, and on any thread. False if
  // an object is no longer the one that was listed.
  using Sink = std::function<Result<>(std::uint64_t offset, Bytes)>;
  virtual Result<bool> download(std::span<const Object> objects,
                                const std::function<Sink(std::size_t)>& open) = 0;
};

// Any threads may call it at once.
class Bucket final : public Readable {
 public:
  // Is called often, from any thread, with the bytes moved since. An error ends the work.
  using Step = std::function<Result<>(std::uint64_t)>;

  Bucket(Settings settings, std::string name, Step step)
      : settings_(std::move(settings)), name_(std::move(name)), step_(std::move(step)) {}

  Result<std::optional<Object>> find(const std::string& key) override;
  Result<> list(const std::string& prefix, const std::function<bool(Object)>& take) override;
  Result<bool> download(std::span<const Object> objects,
                        const std::function<Sink(std::size_t)>& open) override;

  // The object appears whole or not at all, in place of any other.
  Result<> upload(const Upload& upload);
  // Succeeds only if these are then all that is under the prefix. Otherwise it removes those that
  // it has written itself, and no others.
  Result<> upload_directory(const std::string& prefix, std::span<const Upload> uploads);
  Result<> remove(std::span<const std::string> keys);

 private:
  using Query = std::map<std::string, std::string>;
  class Uploader;

  // Its error says what the server said. A success, 404 and 412 are answers, and no errors.
  Result<Response> call(const std::string& key, const Query& query, Request request);
  Response attempt(const std::string& key, const Query& query, Request request);
  Result<Response> expect_success(const std::string& key, const Query& query, Request request);
  Error error_of(const std::string& key, const Response& response) const;
  Result<bool> download_range(const Object& object, Extent range, const Sink& take);
  // Stops at the first error.
  Result<> in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& act);
  bool goes_on() const { return is_cleaning_up_ || (!has_failed_ && step_(0)); }

  std::mutex mutex_;  // Guards the region in the settings, and the connections.
  Settings settings_;
  std::vector<Connection> idle_;
  const std::string name_;
  const Step step_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_cleaning_up_ = false;
  std::atomic<bool> has_conditions_ = true;  // The server has not refused a conditional write.
};

}  // namespace plasmid::s3
