#include "s3/bucket.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <iomanip>
#include <sstream>
#include <thread>

#include "base/units.h"
#include "os/process.h"
#include "os/wall_clock.h"
#include "s3/answers.h"
#include "s3/signature.h"

namespace plasmid::s3 {
namespace {

constexpr std::size_t kConnections = 16;
constexpr std::uint64_t kRangeBytes = 16 * kMiB;
constexpr std::int64_t kSecondNs = 1'000'000'000;
constexpr const char* kHttpTime = "%a, %d %b %Y %H:%M:%S";
constexpr Duration kFirstPause = std::chrono::milliseconds(100);
constexpr Duration kLongestPause = std::chrono::seconds(20);
constexpr Duration kGraceOfEmptyWrite = std::chrono::seconds(5);

// A success that makes no sense has been cut off, or has failed after its status was sent.
bool may_pass(const Response& response) {
  if (response.status == 0) return !response.is_hopeless;
  const std::string code = error_code_of(response);
  return (response.status >= 500 && response.status != 501) || response.status / 100 == 2 ||
         response.status == 408 || response.status == 429 || code == "RequestTimeout" ||
         code == "InternalError" || code == "SlowDown" || code == "OperationAborted" ||
         code == "ConditionalRequestConflict" || code == "BadDigest";
}

// A gateway that has no hash of an object gives an empty or a constant one.
bool tells_versions_apart(std::string_view etag) {
  const std::string_view hash = etag.substr(0, etag.find('-'));
  return hash.size() >= 32 && hash.find_first_not_of('0') != std::string_view::npos;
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
  if (!fields) return 0;
  std::int64_t time = std::clamp<std::int64_t>(timegm(&parts), 0, 9'000'000'000) * kSecondNs;
  if (fields.get() != '.') return time;
  for (std::int64_t unit = kSecondNs / 10; std::isdigit(fields.peek()) != 0; unit /= 10)
    time += (fields.get() - '0') * unit;
  return time;
}

// If only its time tells versions apart, the server's clock must first move on from that.
Object with_settling(Object object, const Response& response) {
  if (tells_versions_apart(object.etag)) return object;
  const std::int64_t date = nanoseconds_of(response.header("date"), kHttpTime);
  const std::int64_t age = (date != 0 ? date : os::wall_clock_ns()) - object.modified_ns;
  const std::int64_t tick = object.modified_ns % kSecondNs == 0 ? kSecondNs : kSecondNs / 50;
  if (age < tick) object.settles_at = os::now() + Duration(tick);
  return object;
}

std::string_view unquoted(std::string_view etag) {
  return etag.size() > 1 && etag.front() == '"' ? etag.substr(1, etag.size() - 2) : etag;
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
  if (request.is_exclusive && has_conditions_) request.headers.emplace_back("if-none-match: *");
  std::ranges::move(sign(target, settings, std::time(nullptr), request.signed_headers),
                    std::back_inserter(request.headers));
  // A write that is cut off may yet take effect, after it has been undone. So only the caller's own
  // wish ends one, and not another's failure. An empty one, such as a claim, is whole as soon as it
  // is sent, so its answer is awaited for a while even then.
  const bool is_write = request.method == "PUT" || request.method == "POST";
  const Duration grace = request.size == 0 ? kGraceOfEmptyWrite : Duration();
  request.goes_on = [this, is_write, grace, until = std::optional<Time>()]() mutable {
    if (!is_write) return goes_on();
    if (!until && !step_(0)) until = os::now() + grace;
    return !until || os::now() < *until;
  };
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
    if (request.is_exclusive &&
        (response.status == 501 || error_code_of(response) == "NotImplemented")) {
      has_conditions_ = request.is_exclusive = false;
      response = attempt(key, query, request);
    }
    if (is_success(response) && request.needs != nullptr && !has_field(response, request.needs)) {
      response.why_broken = "the server's answer is cut off, or makes no sense";
    } else if (is_success(response) || response.status == 404 || response.status == 412) {
      response.attempts = made;
      return response;
    }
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
  std::string why = response.why_broken;
  if (why.empty()) {
    why = fmt::format("the server says {} {}", response.status, error_code_of(response));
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

// A proxy may leave out the length, and a gateway may answer for a directory as for an empty
// object. A listing knows better, and has finer times too, but the caller may have no right to one.
Result<std::optional<Object>> Bucket::find(const std::string& key) {
  const Result<Response> response = call(key, {}, {.method = "HEAD"});
  if (!response) return fail(response.error());
  if (!is_success(*response)) return std::nullopt;
  const std::string length = response->header("content-length");
  Object said = with_settling({key, std::strtoull(length.c_str(), nullptr, 10),
                               nanoseconds_of(response->header("last-modified"), kHttpTime),
                               std::string(unquoted(response->header("etag")))},
                              *response);
  if (said.size > 0 && tells_versions_apart(said.etag)) return said;
  std::optional<Object> listed;
  int others = 0;  // Not every server sorts its listings.
  const Result<> done = list(key, [&](Object object) {
    if (object.key == key) listed = std::move(object);
    return !listed && ++others < 1000;
  });
  if (done) return listed || said.size == 0 ? listed : said;
  if (!length.empty() && done.error().code == ErrorCode::kInvalidArgument) return said;
  return fail(done.error());
}

Result<> Bucket::list(const std::string& prefix, const std::function<bool(Object)>& take) {
  Query query{{"list-type", "2"}, {"encoding-type", "url"}, {"prefix", prefix}};
  while (true) {
    const Result<Response> response = expect_success("", query, {.needs = ""});
    if (!response) return fail(response.error());
    const Xml page = fields_of(*response);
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
      if (is_sound && !take(with_settling(std::move(object), *response))) return {};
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
  Request request{.headers = {"range: bytes=" + span}};
  if (!object.etag.empty()) request.headers.push_back(fmt::format("if-match: \"{}\"", object.etag));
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
    std::this_thread::sleep_for(objects[i].settles_at - os::now());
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

Result<> Bucket::remove(std::span<const std::string> keys) {
  return in_parallel(keys.size(), [&](std::size_t i) {
    return call(keys[i], {}, {.method = "DELETE"}).map([](const Response&) {});
  });
}

}  // namespace plasmid::s3
