#include "s3/http.h"

#include <curl/curl.h>
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "base/units.h"
#include "os/process.h"

namespace plasmid::s3 {
namespace {

constexpr std::size_t kLongestBody = 16 * kMiB;  // A page of a listing has about 3 MiB at most.
constexpr long kSecondsToConnect = 10;
constexpr Duration kLongestSilence = std::chrono::seconds(60);

struct Curl {
  template <class Function>
  Function* find(const char* name) const {
    return library == nullptr ? nullptr : reinterpret_cast<Function*>(dlsym(library, name));
  }

  void* library = dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);
  decltype(&curl_global_init) start = find<decltype(curl_global_init)>("curl_global_init");
  decltype(&curl_easy_init) make = find<decltype(curl_easy_init)>("curl_easy_init");
  decltype(&curl_easy_cleanup) destroy = find<decltype(curl_easy_cleanup)>("curl_easy_cleanup");
  decltype(&curl_easy_reset) reset = find<decltype(curl_easy_reset)>("curl_easy_reset");
  decltype(&curl_easy_setopt) set = find<decltype(curl_easy_setopt)>("curl_easy_setopt");
  decltype(&curl_easy_perform) perform = find<decltype(curl_easy_perform)>("curl_easy_perform");
  decltype(&curl_easy_strerror) explain = find<decltype(curl_easy_strerror)>("curl_easy_strerror");
  bool is_ready = start != nullptr && start(CURL_GLOBAL_DEFAULT) == CURLE_OK;
};

const Curl& curl() {
  static const Curl loaded;
  return loaded;
}

// What libcurl's callbacks share.
struct Exchange {
  static std::size_t on_header(char* data, std::size_t /*one*/, std::size_t size, Exchange* own) {
    const std::string line(data, size);
    const std::size_t colon = line.find(':');
    if (line.starts_with("HTTP/")) {
      own->response = {};
      own->response.status =
          static_cast<int>(std::strtol(line.c_str() + line.find(' ') + 1, nullptr, 10));
    } else if (colon != std::string::npos) {
      own->response.headers[boost::to_lower_copy(line.substr(0, colon))] =
          boost::trim_copy(line.substr(colon + 1));
    }
    return size;
  }

  static std::size_t on_body(char* data, std::size_t /*one*/, std::size_t size, Exchange* own) {
    if (!own->request.take || own->response.status / 100 != 2) {
      return own->response.body.append(data, size).size() <= kLongestBody ? size : 0;
    }
    const std::uint64_t offset = std::exchange(own->taken, own->taken + size);
    return own->request.take(own->response, offset, std::as_bytes(std::span(data, size))) ? size
                                                                                          : 0;
  }

  static std::size_t on_room(char* data, std::size_t /*one*/, std::size_t room, Exchange* own) {
    const std::size_t size = std::min<std::uint64_t>(room, own->request.size - own->sent);
    const std::uint64_t offset = std::exchange(own->sent, own->sent + size);
    const bool is_read =
        size == 0 || own->request.read(offset, std::as_writable_bytes(std::span(data, size)));
    return is_read ? size : CURL_READFUNC_ABORT;
  }

  // libcurl's own limit is on the rate, but a server that is at work may send only a few spaces.
  static int on_progress(Exchange* own, curl_off_t /*unused*/, curl_off_t down,
                         curl_off_t /*unused*/, curl_off_t up) {
    const Time now = os::now();
    if (std::exchange(own->moved, down + up) != down + up) own->moved_at = now;
    own->is_silent = now - own->moved_at > kLongestSilence;
    return !own->is_silent && (!own->request.goes_on || own->request.goes_on()) ? 0 : 1;
  }

  const Request& request;
  Response response{};
  std::uint64_t taken = 0;
  std::uint64_t sent = 0;
  curl_off_t moved = 0;
  Time moved_at = os::now();
  bool is_silent = false;
};

}  // namespace

std::string Response::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

Result<Connection> Connection::open(const std::string& ca_bundle) {
  void* handle = curl().is_ready ? curl().make() : nullptr;
  if (handle != nullptr) return Connection({handle, curl().destroy}, ca_bundle);
  return fail(ErrorCode::kSystem, "S3 needs libcurl.so.4: install libcurl4, or libcurl");
}

Response Connection::send(const Request& request) {
  const auto set = [this](CURLoption option, auto value) {
    curl().set(handle_.get(), option, value);
  };
  std::vector<std::string> lines = request.headers;
  lines.emplace_back("Expect:");  // Or each upload would first wait for a round trip.
  std::vector<curl_slist> list(lines.size());
  for (std::size_t i = 0; i < lines.size(); ++i) {
    list[i] = {lines[i].data(), i + 1 < lines.size() ? &list[i + 1] : nullptr};
  }
  Exchange exchange{request};
  std::array<char, CURL_ERROR_SIZE> why{};
  set(CURLOPT_URL, request.url.c_str());
  set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set(CURLOPT_NOBODY, request.method == "HEAD" ? 1L : 0L);
  if (request.method == "PUT" || request.method == "POST") set(CURLOPT_UPLOAD, 1L);
  set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.size));
  set(CURLOPT_HTTPHEADER, list.data());
  set(CURLOPT_PATH_AS_IS, 1L);  // A key may have ".." in it.
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_BUFFERSIZE, static_cast<long>(512 * kKiB));
  set(CURLOPT_UPLOAD_BUFFERSIZE, static_cast<long>(512 * kKiB));
  set(CURLOPT_CONNECTTIMEOUT, kSecondsToConnect);
  set(CURLOPT_ERRORBUFFER, why.data());
  if (!ca_bundle_.empty()) set(CURLOPT_CAINFO, ca_bundle_.c_str());
  set(CURLOPT_HEADERFUNCTION, &Exchange::on_header);
  set(CURLOPT_WRITEFUNCTION, &Exchange::on_body);
  set(CURLOPT_READFUNCTION, &Exchange::on_room);
  set(CURLOPT_XFERINFOFUNCTION, &Exchange::on_progress);
  for (const CURLoption data :
       {CURLOPT_HEADERDATA, CURLOPT_WRITEDATA, CURLOPT_READDATA, CURLOPT_XFERINFODATA}) {
    set(data, &exchange);
  }
  const CURLcode code = curl().perform(handle_.get());
  curl().reset(handle_.get());
  if (code == CURLE_OK) return std::move(exchange.response);
  constexpr std::array kHopeless{CURLE_WRITE_ERROR, CURLE_ABORTED_BY_CALLBACK, CURLE_URL_MALFORMAT,
                                 CURLE_PEER_FAILED_VERIFICATION, CURLE_SSL_CACERT_BADFILE};
  Response broken;
  broken.why_broken = why.front() != '\0' ? why.data() : curl().explain(code);
  broken.is_hopeless = !exchange.is_silent && std::ranges::count(kHopeless, code) > 0;
  if (exchange.is_silent) broken.why_broken = "the server has been silent for a minute";
  return broken;
}

}  // namespace plasmid::s3
