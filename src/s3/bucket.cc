#include "s3/bucket.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <charconv>
#include <cstring>
#include <deque>
#include <iomanip>
#include <sstream>
#include <thread>

#include "base/units.h"
#include "os/process.h"
#include "s3/signature.h"

namespace plasmid::s3 {
namespace {

using Xml = boost::property_tree::ptree;

constexpr std::size_t kConnections = 16;
constexpr std::uint64_t kRangeBytes = 16 * kMiB;  // A part must have 5 MiB, but for the last.
constexpr std::uint64_t kMostParts = 10'000;
constexpr Duration kFirstPause = std::chrono::milliseconds(100);
constexpr Duration kLongestPause = std::chrono::seconds(20);

// Empty if it is no XML.
Xml xml_of(const Response& response) {
  Xml tree;
  try {
    std::istringstream text(response.body);
    read_xml(text, tree);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

// The end of a multipart upload can fail after its status of 200 has been sent.
bool is_success(const Response& response) {
  return response.status / 100 == 2 && (response.body.find("<Error>") == std::string::npos ||
                                        xml_of(response).count("Error") == 0);
}

bool may_pass(const Response& response) {
  if (response.status == 0) return !response.is_hopeless;
  const std::string code = xml_of(response).get("Error.Code", "");
  return (response.status >= 500 && response.status != 501) || response.status == 429 ||
         code == "RequestTimeout" || code == "InternalError" || code == "SlowDown";
}

// A listing has a space as "+".
std::string unescape(std::string_view text) {
  std::string plain;
  for (std::size_t i = 0; i < text.size(); ++i) {
    std::uint8_t byte = text[i] == '+' ? ' ' : text[i];
    if (byte == '%' && i + 2 < text.size()) {
      std::from_chars(&text[i + 1], &text[i + 1] + 2, byte, 16);
      i += 2;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

std::int64_t nanoseconds_of(const std::string& text, const char* format) {
  std::tm parts{};
  std::istringstream fields(text);
  fields.imbue(std::locale::classic());
  fields >> std::get_time(&parts, format);
  return fields ? std::clamp<std::int64_t>(timegm(&parts), 0, 9'000'000'000) * 1'000'000'000 : 0;
}

std::string_view unquoted(std::string_view etag) {
  return etag.size() > 1 && etag.front() == '"' ? etag.substr(1, etag.size() - 2) : etag;
}

Request with_body(const char* method, const std::string& body) {
  return {.method = method, .size = body.size(), .read = [&](std::uint64_t at, MutableBytes room) {
            return std::memcpy(room.data(), &body[at], room.size()) != nullptr;
          }};
}

}  // namespace

Response Bucket::attempt(const std::string& key, const Query& query, Request request) {
  std::unique_lock lock(mutex_);
  const Settings settings = settings_;
  Result<Connection> connection =
      idle_.empty() ? Connection::open(settings.ca_bundle) : std::move(idle_.back());
  if (!idle_.empty()) idle_.pop_back();
  lock.unlock();
  if (!connection) return {0, connection.error().message, true, {}, {}};

  // A name with a dot would not match Amazon's certificate.
  const bool is_in_host =
      settings.endpoint.empty() && is_region(name_) &&
      std::ranges::none_of(name_, [](char it) { return it >= 'A' && it <= 'Z'; });
  std::string origin = settings.endpoint;
  if (origin.empty()) {
    origin = fmt::format("https://{}s3.{}.amazonaws.com{}", is_in_host ? name_ + '.' : "",
                         settings.region, settings.region.starts_with("cn-") ? ".cn" : "");
  }
  Target target{request.method,
                origin.substr(origin.find("//") + 2),
                (is_in_host ? "/" : '/' + name_ + (key.empty() ? "" : "/")) + escape(key, "/"),
                {}};
  for (const auto& [name, value] : query) {
    target.query += fmt::format("{}{}={}", target.query.empty() ? "" : "&", name, escape(value));
  }
  request.url = origin + target.path + (query.empty() ? "" : "?") + target.query;
  std::ranges::move(sign(target, settings, std::time(nullptr)),
                    std::back_inserter(request.headers));
  // A write that is cut off may yet take effect, after it has been undone. So only the caller's own
  // wish ends one, and not another's failure.
  const bool is_write = request.method == "PUT" || request.method == "POST";
  request.goes_on = [this, is_write] { return is_write ? step_(0).has_value() : goes_on(); };
  Response response = connection->send(request);

  lock.lock();
  idle_.push_back(std::move(*connection));
  const std::string region = response.header("x-amz-bucket-region");
  if (response.status / 100 == 2 || region == settings.region || !is_region(region))
    return response;
  settings_.region = region;
  return {0, "the bucket is in " + region, false, {}, {}};
}

Result<Response> Bucket::call(const std::string& key, const Query& query, Request request) {
  const int attempts = is_cleaning_up_ ? 2 : settings_.attempts;
  Duration pause = kFirstPause;
  for (int made = 1;; ++made, pause = std::min(2 * pause, kLongestPause)) {
    Response response = attempt(key, query, request);
    if (is_success(response) || response.status == 404 || response.status == 412) return response;
    if (made >= attempts || !may_pass(response)) return fail(error_of(key, response));
    // At random, so that a crowd that was told to slow down does not come back together.
    const Time until = os::now() + (pause / 256 * (128 + (os::unpredictable<std::uint8_t>() / 2)));
    while (os::now() < until) {
      if (!goes_on()) return fail(error_of(key, response));
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
}

Result<Response> Bucket::expect_success(const std::string& key, const Query& query,
                                        Request request) {
  Result<Response> response = call(key, query, std::move(request));
  if (response && !is_success(*response)) return fail(error_of(key, *response));
  return response;
}

// The rest of the server's answer may repeat the request, with its token.
Error Bucket::error_of(const std::string& key, const Response& response) const {
  const Xml said = xml_of(response);
  std::string why = response.why_broken;
  if (why.empty()) {
    why = fmt::format("the server says {} {}", response.status, said.get("Error.Code", ""));
    if (why.ends_with(' ')) why.pop_back();
  }
  if (response.status == 403) {
    why += settings_.key_id.empty() ? "; no AWS credentials were found" : "; check the credentials";
  }
  const bool is_ours = response.status / 100 == 4 && !may_pass(response);
  return {is_ours ? ErrorCode::kInvalidArgument : ErrorCode::kSystem,
          fmt::format("s3://{}/{}: {}", name_, key, why)};
}

Result<> Bucket::in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& act) {
  Result<> first;
  os::for_each_in_parallel(count, std::clamp<std::size_t>(count, 1, kConnections) - 1, [&](auto i) {
    if (has_failed_) return;
    if (Result<> done = act(i); !done && !has_failed_.exchange(true)) first = std::move(done);
  });
  has_failed_ = false;
  return first;
}

Result<std::optional<Object>> Bucket::find(const std::string& key) {
  const Result<Response> response = call(key, {}, {.method = "HEAD"});
  if (!response) return fail(response.error());
  if (!is_success(*response)) return std::nullopt;
  return Object{key, std::strtoull(response->header("content-length").c_str(), nullptr, 10),
                nanoseconds_of(response->header("last-modified"), "%a, %d %b %Y %H:%M:%S"),
                std::string(unquoted(response->header("etag")))};
}

Result<> Bucket::list(const std::string& prefix, const std::function<bool(Object)>& take) {
  Query query{{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", prefix}};
  while (true) {
    const Result<Response> response = expect_success("", query, {});
    if (!response) return fail(response.error());
    const Xml whole = xml_of(*response);
    const Xml page = whole.get_child("ListBucketResult", {});
    const bool is_escaped = page.get("EncodingType", "") == "url";
    const std::string next = page.get("NextContinuationToken", "");
    const std::string is_truncated = page.get("IsTruncated", "");
    bool is_sound = is_truncated == "false" ||
                    (!next.empty() && std::exchange(query["continuation-token"], next) != next);
    for (const auto& [tag, entry] : page) {
      if (tag != "Contents") continue;
      const std::string key = entry.get("Key", "");
      Object object{is_escaped ? unescape(key) : key, entry.get("Size", UINT64_MAX),
                    nanoseconds_of(entry.get("LastModified", ""), "%Y-%m-%dT%H:%M:%S"),
                    std::string(unquoted(entry.get("ETag", "")))};
      is_sound = is_sound && object.key.starts_with(prefix) && object.size != UINT64_MAX &&
                 object.etag.find_first_of("\r\n") == std::string::npos;
      if (is_sound && !take(std::move(object))) return {};
    }
    if (!is_sound)
      return fail(error_of(prefix, {0, "the server's listing is not sound", true, {}, {}}));
    if (is_truncated == "false") return {};
  }
}

// A server may ignore If-Match or Range, so its answer is compared too.
Result<bool> Bucket::download_range(const Object& object, Extent range, const Sink& take) {
  const std::string span = fmt::format("{}-{}", range.offset, range.end() - 1);
  const std::string expected = fmt::format("bytes {}/{}", span, object.size);
  bool has_changed = false;
  Result<> taken;
  std::uint64_t reached = 0;
  std::uint64_t furthest = 0;
  Request request{
      .headers = {"range: bytes=" + span, fmt::format("if-match: \"{}\"", object.etag)}};
  request.take = [&](const Response& response, std::uint64_t offset, Bytes bytes) {
    has_changed = offset == 0 && unquoted(response.header("etag")) != object.etag;
    reached = offset + bytes.size();
    const bool is_other =
        offset == 0 && range.length < object.size && response.header("content-range") != expected;
    if (has_changed || is_other || reached > range.length) return false;
    const std::uint64_t before = std::exchange(furthest, std::max(furthest, reached));
    taken = take(range.offset + offset, bytes).and_then([&] { return step_(furthest - before); });
    return taken.has_value();
  };
  const Result<Response> response = call(object.key, {}, std::move(request));
  if (!taken) return fail(taken.error());
  if (has_changed || (response && !is_success(*response))) return false;
  if (response && reached == range.length) return true;
  if (!response && (reached == 0 || furthest > 0)) return fail(response.error());
  return fail(
      error_of(object.key, {0, "the server gave another range than was asked for", true, {}, {}}));
}

Result<bool> Bucket::download(std::span<const Object> objects,
                              const std::function<Sink(std::size_t)>& open) {
  std::vector<std::pair<std::size_t, Extent>> ranges;
  for (std::size_t i = 0; i < objects.size(); ++i) {
    for (std::uint64_t at = 0; at < objects[i].size; at += kRangeBytes) {
      ranges.emplace_back(i, Extent{at, std::min(kRangeBytes, objects[i].size - at)});
    }
  }
  std::atomic<bool> has_changed = false;
  const Result<> done = in_parallel(ranges.size(), [&](std::size_t i) -> Result<> {
    const std::size_t number = ranges[i].first;
    const Result<bool> is_same = download_range(objects[number], ranges[i].second, open(number));
    if (!is_same) return fail(is_same.error());
    if (!*is_same) has_changed = true;
    return *is_same ? Result<>() : fail(ErrorCode::kCancelled, "an object has changed");
  });
  if (has_changed) return false;
  return done.map([] { return true; });
}

struct Bucket::Multipart {
  explicit Multipart(std::uint64_t size)
      : part_bytes(std::max(kRangeBytes, (size + kMostParts - 1) / kMostParts)),
        etags(std::max<std::uint64_t>(1, (size + part_bytes - 1) / part_bytes)),
        parts_left(etags.size()) {}

  std::uint64_t part_bytes;
  std::vector<std::string> etags;
  std::atomic<std::size_t> parts_left;
  std::string id;  // Empty for an object of one part, and once it is complete.
  bool was_begun = false;
};

Result<> Bucket::upload_part(const Upload& upload, Multipart& state, std::size_t part) {
  const std::uint64_t start = part * state.part_bytes;
  Result<> read;
  std::uint64_t furthest = 0;
  Request request{.method = "PUT", .size = std::min(state.part_bytes, upload.size - start)};
  request.read = [&](std::uint64_t offset, MutableBytes room) {
    const std::uint64_t before = std::exchange(furthest, std::max(furthest, offset + room.size()));
    read = upload.read(start + offset, room).and_then([&] { return step_(furthest - before); });
    return read.has_value();
  };
  Query query;
  if (!state.id.empty()) query = {{"partNumber", std::to_string(part + 1)}, {"uploadId", state.id}};
  if (part == 0) state.was_begun = true;
  const Result<Response> response = expect_success(upload.key, query, std::move(request));
  if (!read) return read;
  if (!response) return fail(response.error());
  state.etags[part] = response->header("etag");
  return query.empty() || --state.parts_left > 0 ? Result<>() : complete(upload, state);
}

Result<> Bucket::complete(const Upload& upload, Multipart& state) {
  std::string body = "<CompleteMultipartUpload>";
  for (std::size_t part = 0; part < state.etags.size(); ++part) {
    body += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", part + 1,
                        state.etags[part]);
  }
  body += "</CompleteMultipartUpload>";
  const auto response =
      expect_success(upload.key, {{"uploadId", state.id}}, with_body("POST", body));
  if (!response) return fail(response.error());
  if (xml_of(*response).count("CompleteMultipartUploadResult") == 0) {
    return fail(error_of(upload.key, {0, "the server did not confirm the upload", true, {}, {}}));
  }
  state.id.clear();
  return {};
}

Result<> Bucket::remove(std::span<const std::string> keys) {
  return in_parallel(keys.size(), [&](std::size_t i) {
    return call(keys[i], {}, {.method = "DELETE"}).map([](const Response&) {});
  });
}

Result<> Bucket::upload(std::span<const Upload> uploads) {
  std::deque<Multipart> states;
  std::vector<std::pair<std::size_t, std::size_t>> parts;
  for (std::size_t i = 0; i < uploads.size(); ++i) {
    const std::size_t count = states.emplace_back(uploads[i].size).etags.size();
    for (std::size_t part = 0; part < count; ++part) parts.emplace_back(i, part);
  }
  const auto begin = [&](std::size_t i) -> Result<> {
    if (states[i].etags.size() == 1) return {};
    const auto response = expect_success(uploads[i].key, {{"uploads", ""}}, {.method = "POST"});
    if (!response) return fail(response.error());
    states[i].id = xml_of(*response).get("InitiateMultipartUploadResult.UploadId", "");
    if (!states[i].id.empty()) return {};
    return fail(error_of(uploads[i].key, {0, "the server began no upload", true, {}, {}}));
  };
  Result<> done = in_parallel(uploads.size(), begin).and_then([&] {
    return in_parallel(parts.size(), [&](std::size_t i) {
      return upload_part(uploads[parts[i].first], states[parts[i].first], parts[i].second);
    });
  });
  if (done) return done;
  is_cleaning_up_ = true;
  const Result<> undone = in_parallel(uploads.size(), [&](std::size_t i) -> Result<> {
    const bool is_open = !states[i].id.empty();
    if (!is_open && (uploads.size() == 1 || !states[i].was_begun)) return {};
    const Query query = is_open ? Query{{"uploadId", states[i].id}} : Query{};
    return call(uploads[i].key, query, {.method = "DELETE"}).map([](const Response&) {});
  });
  is_cleaning_up_ = false;
  if (!undone) done.error().message += "; a part of the upload may be left in the bucket";
  return done;
}

}  // namespace plasmid::s3
