// A job's keys, read as if they were a bucket's.
#pragma once

#include "datasets/client/source_file.h"
#include "plasmid/client.h"
#include "s3/bucket.h"

namespace plasmid {

// An object's ETag is its ref.
class JobKeys final : public s3::Readable {
 public:
  // It takes about `room` bytes of the store at a time. `step` outlives it.
  JobKeys(Client& client, Job job, std::uint64_t room, const SourceStep& step)
      : client_(client), job_(std::move(job)), room_(room), step_(step) {}

  Result<std::optional<s3::Object>> find(const std::string& key) override;
  Result<> list(const std::string& prefix, const std::function<bool(s3::Object)>& take) override;
  Result<bool> download(std::span<const s3::Object> objects,
                        const std::function<Sink(std::size_t)>& open) override;

 private:
  // A wait that `step_` ends, and the error to give then.
  Wait wait() {
    return {.interrupted = [this] { return !(stepped_ = step_(0)); }};
  }
  Error blame(const Error& error) const { return stepped_ ? error : stepped_.error(); }

  Client& client_;
  Job job_;
  std::uint64_t room_;
  const SourceStep& step_;
  Result<> stepped_;
};

}  // namespace plasmid
