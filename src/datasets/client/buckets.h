// Datasets from S3 or from a job's keys, and to S3.
#pragma once

#include <atomic>

#include "client/deadline.h"
#include "datasets/client/dataset_source.h"
#include "plasmid/client.h"
#include "s3/bucket.h"

namespace plasmid {

// Whether it begins with s3:// or plasmid://.
bool is_bucket_url(std::string_view text);
// Whether a path begins with a scheme and ":/". Python's pathlib makes "s3:/lab" of "s3://lab".
bool is_mistaken_url(std::string_view path);

// An object as a file, or else all that is under its key and a slash, as a directory. Its bucket
// may be a job.
class BucketSource final : public DatasetSource {
 public:
  // Fails as soon as it has found more than `room` bytes. `client` outlives it.
  static Result<BucketSource> scan(Client& client, const std::string& url, std::uint64_t room,
                                   Deadline& deadline);

  // Any change to any object gives another.
  wire::DatasetKey key() const;
  const wire::Manifest& manifest() const override { return manifest_; }
  void set_label(std::string label) { manifest_.label = std::move(label); }
  Result<bool> copy_to(const Destination& destination, const Step& step) const override;
  bool has_only_waited() const override { return !job_ && !has_listed_->exchange(false); }

 private:
  using Work = std::function<Result<>(s3::Readable&, const Step&)>;

  Result<> locate(const std::string& url, Deadline& deadline);
  // Of the caller's descriptors, `work` can use only `kept`.
  Result<> visit(std::vector<int> kept, const Step& step, const Work& work) const;
  Result<std::vector<s3::Object>> list(s3::Readable& bucket) const;
  Result<> make_manifest();
  Result<bool> download(s3::Readable& bucket, const Destination& destination,
                        const Step& step) const;
  std::string url_of(const std::string& key) const;

  Client* client_ = nullptr;
  std::optional<Job> job_;
  s3::Url url_;  // A job's id is its bucket.
  s3::Settings settings_;
  std::uint64_t room_ = 0;
  std::vector<s3::Object> objects_;
  std::vector<std::uint32_t> entries_;  // Of each object.
  wire::Manifest manifest_;
  std::unique_ptr<std::atomic<bool>> has_listed_ = std::make_unique<std::atomic<bool>>();
};

// Gives `work` the URL's bucket and key, on a thread that can always be interrupted. Of the
// caller's descriptors it has only `kept`.
Result<> with_bucket(const std::string& text, int kept, Deadline& deadline,
                     const std::function<Result<>(s3::Bucket&, const std::string&)>& work);

// A file becomes that object, or gets its own name if the key is empty or ends with a slash. A
// directory's files go under the key, where there must be nothing yet.
Result<> upload_put(const Dataset::State& put, const std::string& url, Deadline& deadline);
Result<> upload_bytes(std::span<const Bytes> parts, const std::string& url, Deadline& deadline);
// Those that this process has uploaded, saved or loaded, for a show of progress.
std::atomic<std::uint64_t>& moved_bytes();

}  // namespace plasmid
