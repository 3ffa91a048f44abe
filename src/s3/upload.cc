// Writes objects. Each carries its upload's random *mark*, by which the upload knows its own after
// a lost answer, and when it cleans up.
#include <fmt/format.h>
#include <sodium/utils.h>

#include <algorithm>
#include <boost/uuid/detail/md5.hpp>
#include <cstring>
#include <deque>
#include <set>
#include <thread>

#include "base/units.h"
#include "os/process.h"
#include "s3/answers.h"
#include "s3/bucket.h"

namespace plasmid::s3 {
namespace {

constexpr std::uint64_t kLeastPartBytes = 16 * kMiB;  // S3 wants 5 MiB, but in the last.
constexpr std::uint64_t kMostParts = 10'000;
constexpr const char* kClaimPrefix = ".plasmid-upload-";
constexpr const char* kMarkHeader = "x-amz-meta-plasmid-upload";

using Md5 = std::array<std::uint8_t, 16>;

Md5 digest_of(boost::uuids::detail::md5& hash) {
  boost::uuids::detail::md5::digest_type words{};  // Their width depends on Boost's version.
  hash.get_digest(words);
  Md5 digest{};
  for (std::size_t at = 0; const auto word : words) {
    for (std::size_t byte = sizeof word; byte-- > 0;)
      digest[at++] = static_cast<std::uint8_t>(word >> (8 * byte));
  }
  return digest;
}

Result<Md5> md5_of(const Upload& upload, Extent range, const Bucket::Step& step) {
  boost::uuids::detail::md5 hash;
  Buffer room(std::min<std::uint64_t>(range.length, 256 * kKiB));
  for (std::uint64_t at = range.offset; at < range.end(); at += room.size()) {
    room.resize(std::min<std::uint64_t>(room.size(), range.end() - at));
    if (Result<> read = upload.read(at, room).and_then([&] { return step(0); }); !read)
      return fail(read.error());
    hash.process_bytes(room.data(), room.size());
  }
  return digest_of(hash);
}

// Of S3's checksums, only this one is known to every server. With it a server refuses a body that
// was damaged on its way, and a bucket with Object Lock demands one.
std::string header_with(const Md5& md5) {
  std::array<char, 32> text{};
  sodium_bin2base64(text.data(), text.size(), md5.data(), md5.size(),
                    sodium_base64_VARIANT_ORIGINAL);
  return fmt::format("content-md5:{}", text.data());
}

// A gateway may list directories that were not written, or none that were, or make files of them.
struct FileCount {
  void add(const std::string& key, std::uint64_t size) {
    files += key.ends_with('/') ? 0 : 1;
    bytes += key.ends_with('/') ? 0 : size;
  }
  bool operator==(const FileCount&) const = default;

  std::uint64_t files = 0;
  std::uint64_t bytes = 0;
};

}  // namespace

class Bucket::Uploader {
 public:
  // With a `directory`, no object is replaced.
  Uploader(Bucket& bucket, std::span<const Upload> uploads, std::optional<std::string> directory)
      : bucket_(bucket), directory_(std::move(directory)) {
    for (const Upload& upload : uploads) states_.emplace_back(upload);
  }

  Result<> write(std::size_t first, std::size_t end);
  // These four are for a directory.
  Result<> await_vacancy();
  Result<> claim();
  Result<> check_directory();
  Result<> withdraw_claim();
  tl::unexpected<Error> undo(Error why);
  tl::unexpected<Error> taken() const {
    return fail(
        ErrorCode::kInvalidArgument,
        fmt::format("s3://{}/{} has other objects under it, and a directory needs a new place",
                    bucket_.name_, directory_.value_or("")));
  }

 private:
  struct State {
    explicit State(const Upload& of)
        : upload(of),
          part_bytes(std::max(kLeastPartBytes, (of.size + kMostParts - 1) / kMostParts)),
          etags(std::max<std::uint64_t>(1, (of.size + part_bytes - 1) / part_bytes)),
          sums(etags.size()),
          parts_left(etags.size()) {}

    const Upload& upload;
    std::uint64_t part_bytes;
    std::vector<std::string> etags;
    std::vector<Md5> sums;
    std::atomic<std::size_t> parts_left;
    std::string id;  // Empty for an object of one part, and once it is complete.
    bool may_exist = false;
    bool was_repeated = false;  // Or has failed with no answer.
    bool was_confirmed = false;
  };

  Result<> begin(State& state);
  Result<> write_part(State& state, std::size_t part);
  Result<> complete(State& state);
  Result<Response> make_object(State& state, const Query& query, Request request);
  Result<bool> is_own(const State& state);
  Result<> undo(const State& state);
  bool is_claim(const std::string& key) const {
    return key.starts_with(*directory_ + kClaimPrefix);
  }
  std::string mark_header() const { return fmt::format("{}:{}", kMarkHeader, mark_); }

  Bucket& bucket_;
  const std::optional<std::string> directory_;
  const std::string mark_ = fmt::format("{:016x}", os::unpredictable<std::uint64_t>());
  std::deque<State> states_;
  std::string claim_;  // Its key, once it may exist.
};

Result<> Bucket::Uploader::begin(State& state) {
  if (state.etags.size() == 1) return {};
  return bucket_
      .expect_success(state.upload.key, {{"uploads", ""}},
                      {.method = "POST", .signed_headers = {mark_header()}, .needs = "UploadId"})
      .map([&](const Response& response) { state.id = fields_of(response).get("UploadId", ""); });
}

Result<> Bucket::Uploader::write_part(State& state, std::size_t part) {
  const Upload& upload = state.upload;
  const std::uint64_t start = part * state.part_bytes;
  Request request{.method = "PUT", .size = std::min(state.part_bytes, upload.size - start)};
  const Result<Md5> md5 = md5_of(upload, {start, request.size}, bucket_.step_);
  if (!md5) return fail(md5.error());
  request.signed_headers.push_back(header_with(state.sums[part] = *md5));
  Result<> read;
  std::uint64_t furthest = 0;
  request.read = [&](std::uint64_t offset, MutableBytes room) {
    const std::uint64_t before = std::exchange(furthest, std::max(furthest, offset + room.size()));
    read = upload.read(start + offset, room).and_then([&] {
      return bucket_.step_(furthest - before);
    });
    return read.has_value();
  };
  const bool is_whole = state.etags.size() == 1;
  if (is_whole) request.signed_headers.push_back(mark_header());
  const Result<Response> response =
      is_whole ? make_object(state, {}, std::move(request))
               : bucket_.expect_success(
                     upload.key, {{"partNumber", std::to_string(part + 1)}, {"uploadId", state.id}},
                     std::move(request));
  if (!read) return read;
  if (!response) return fail(response.error());
  state.etags[part] = response->header("etag");
  return is_whole || --state.parts_left > 0 ? Result<>() : complete(state);
}

Result<> Bucket::Uploader::complete(State& state) {
  std::string body = "<CompleteMultipartUpload>";
  for (std::size_t part = 0; part < state.etags.size(); ++part) {
    body += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", part + 1,
                        state.etags[part]);
  }
  body += "</CompleteMultipartUpload>";
  Request request{.method = "POST", .size = body.size(), .needs = ""};
  request.read = [&](std::uint64_t at, MutableBytes room) {
    return std::memcpy(room.data(), &body[at], room.size()) != nullptr;
  };
  return make_object(state, {{"uploadId", state.id}}, std::move(request)).map([&](auto&&) {
    state.id.clear();
  });
}

// The repeat of a request that took effect finds its upload gone, or its key taken.
Result<Response> Bucket::Uploader::make_object(State& state, const Query& query, Request request) {
  const std::string& key = state.upload.key;
  request.is_exclusive = directory_ && key != *directory_;
  state.may_exist = request.is_exclusive;
  Result<Response> response = bucket_.call(key, query, std::move(request));
  state.was_repeated = !response || response->attempts > 1;
  if (!response) return response;
  state.was_confirmed = is_success(*response) || is_own(state).value_or(false);
  if (state.was_confirmed) return response;
  return response->status == 412 ? taken() : fail(bucket_.error_of(key, *response));
}

// A server may keep no marks, and the caller may have no right to read. The ETag in a listing then
// tells, since it is made of the parts' sums. It is the same for the same bytes, but an upload that
// was refused has been so at its first try.
Result<bool> Bucket::Uploader::is_own(const State& state) {
  const std::string& key = state.upload.key;
  const Result<Response> head = bucket_.call(key, {}, {.method = "HEAD"});
  if (!head && head.error().code != ErrorCode::kInvalidArgument) return fail(head.error());
  if (head && !is_success(*head)) return false;
  if (head && !head->header(kMarkHeader).empty()) return head->header(kMarkHeader) == mark_;
  if (state.was_confirmed || !state.was_repeated) return state.was_confirmed;
  Md5 whole = state.sums.front();
  std::string count;
  if (state.sums.size() > 1) {
    boost::uuids::detail::md5 hash;
    hash.process_bytes(state.sums.data(), state.sums.size() * sizeof(Md5));
    whole = digest_of(hash);
    count = fmt::format("-{}", state.sums.size());
  }
  bool is_same = false;
  const auto note = [&](const Object& found) {
    is_same =
        found.key == key && found.etag == fmt::format("{:02x}{}", fmt::join(whole, ""), count);
    return false;
  };
  return bucket_.list(key, note).map([&] { return is_same; });
}

Result<> Bucket::Uploader::write(std::size_t first, std::size_t end) {
  std::vector<std::pair<State*, std::size_t>> parts;
  for (std::size_t i = first; i < end; ++i) {
    for (std::size_t part = 0; part < states_[i].etags.size(); ++part)
      parts.emplace_back(&states_[i], part);
  }
  return bucket_.in_parallel(end - first, [&](std::size_t i) { return begin(states_[first + i]); })
      .and_then([&] {
        return bucket_.in_parallel(parts.size(), [&](std::size_t i) {
          return write_part(*parts[i].first, parts[i].second);
        });
      });
}

Result<> Bucket::Uploader::undo(const State& state) {
  const auto remove = [&](const Query& query) {
    return bucket_.call(state.upload.key, query, {.method = "DELETE"}).map([](const Response&) {});
  };
  Result<> aborted = state.id.empty() ? Result<>() : remove({{"uploadId", state.id}});
  if (!state.may_exist) return aborted;
  return is_own(state).and_then([&](bool is_so) {
    return (is_so ? remove({}) : Result<>()).and_then([&] { return aborted; });
  });
}

tl::unexpected<Error> Bucket::Uploader::undo(Error why) {
  bucket_.is_cleaning_up_ = true;
  const Result<> undone = bucket_.in_parallel(
      states_.size(), [&](std::size_t i) { return undo(states_[states_.size() - 1 - i]); });
  const Result<> withdrawn = withdraw_claim();
  bucket_.is_cleaning_up_ = false;
  if (!undone || !withdrawn) why.message += "; a part of the upload may be left in the bucket";
  return fail(std::move(why));
}

Result<> Bucket::upload(const Upload& upload) {
  Uploader uploader(*this, std::span(&upload, 1), std::nullopt);
  Result<> done = uploader.write(0, 1);
  return done ? done : uploader.undo(done.error());
}

// Of two that see only each other's claims, the one with the lower mark waits for the other to go.
Result<> Bucket::Uploader::await_vacancy() {
  constexpr int kMostLooks = 5;
  const std::string& prefix = *directory_;
  for (int looks = 1;; ++looks) {
    bool has_rival = false;
    bool is_taken = false;
    Result<> listed = bucket_.list(prefix, [&](const Object& object) {
      if (object.key == prefix || object.key == claim_) return true;
      has_rival = true;
      is_taken = !is_claim(object.key) || claim_.empty() || object.key < claim_;
      return !is_taken;
    });
    if (!listed || !has_rival) return listed;
    if (is_taken || looks == kMostLooks) return taken();
    std::this_thread::sleep_for(looks * std::chrono::milliseconds(100));
  }
}

// Servers other than Amazon's may ignore a write's condition. There an upload writes an empty
// object, its *claim*, and then looks for others'. One that could not delete it again does without.
Result<> Bucket::Uploader::claim() {
  if (bucket_.settings_.endpoint.empty()) return {};
  const std::string key = *directory_ + kClaimPrefix + mark_;
  if (Result<> removed = bucket_.remove(std::span(&key, 1)); !removed)
    return removed.error().code == ErrorCode::kInvalidArgument ? Result<>() : removed;
  claim_ = key;
  return bucket_.upload({key}).and_then([&] { return await_vacancy(); });
}

Result<> Bucket::Uploader::withdraw_claim() {
  return claim_.empty() ? Result<>() : bucket_.remove(std::span(&claim_, 1));
}

Result<> Bucket::Uploader::check_directory() {
  FileCount wanted;
  FileCount found;
  std::set<std::string> directories;
  for (const State& state : states_) {
    if (!is_claim(state.upload.key)) wanted.add(state.upload.key, state.upload.size);
    if (state.upload.key.ends_with('/')) directories.insert(state.upload.key);
  }
  Result<> listed = bucket_.list(*directory_, [&](const Object& object) {
    if (!is_claim(object.key) && !directories.contains(object.key + '/'))
      found.add(object.key, object.size);
    return true;
  });
  if (!listed || found == wanted) return listed;
  return fail(ErrorCode::kSystem,
              fmt::format("s3://{}/{}: something else has written or deleted objects under it "
                          "during the upload",
                          bucket_.name_, *directory_));
}

// The first object goes alone, so that of two uploads without claims, one gets every key.
Result<> Bucket::upload_directory(const std::string& prefix, std::span<const Upload> uploads) {
  Uploader uploader(*this, uploads, prefix);
  const std::size_t first = std::min<std::size_t>(uploads.size(), 1);
  Result<> done = uploader.await_vacancy()
                      .and_then([&] { return uploader.claim(); })
                      .and_then([&] { return uploader.write(0, first); })
                      .and_then([&] { return uploader.write(first, uploads.size()); })
                      .and_then([&] { return uploader.check_directory(); })
                      .and_then([&] { return uploader.withdraw_claim(); });
  return done ? done : uploader.undo(done.error());
}

}  // namespace plasmid::s3
