// The calls of S3 that Plasmid uses, signed and retried. Only workers make them, never a node.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>

#include "s3/http.h"
#include "s3/settings.h"

namespace plasmid::s3 {

struct Object {
  std::string key;
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  std::string etag;

  bool operator==(const Object&) const = default;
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

  // Each object appears whole or not at all. After a failure, unfinished uploads are aborted, and
  // if there are several, those that were finished are deleted.
  Result<> upload(std::span<const Upload> uploads);
  Result<> remove(std::span<const std::string> keys);

 private:
  using Query = std::map<std::string, std::string>;
  struct Multipart;

  // Its error says what the server said. A success, 404 and 412 are answers, and no errors.
  Result<Response> call(const std::string& key, const Query& query, Request request);
  Response attempt(const std::string& key, const Query& query, Request request);
  Result<Response> expect_success(const std::string& key, const Query& query, Request request);
  Error error_of(const std::string& key, const Response& response) const;
  Result<bool> download_range(const Object& object, Extent range, const Sink& take);
  Result<> upload_part(const Upload& upload, Multipart& state, std::size_t part);
  Result<> complete(const Upload& upload, Multipart& state);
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
};

}  // namespace plasmid::s3
