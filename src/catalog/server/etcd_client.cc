#include "catalog/server/etcd_client.h"

#include <fmt/core.h>

#include <boost/algorithm/string.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "base/timeouts.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid::catalog {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

struct EtcdMember {
  bool has_tls;
  std::string name;  // HOST:PORT
  std::string host;
  Address last{};  // Of those that the name has, the one that was tried last.
};

Result<EtcdMember> member_at(const std::string& url) {
  const bool has_tls = url.starts_with("https://");
  if (has_tls || url.starts_with("http://")) {
    const std::string name =
        boost::trim_right_copy_if(url.substr(has_tls ? 8 : 7), boost::is_any_of("/"));
    const auto parts = os::split_name(name);
    if (parts && name.find_first_of("/@") == std::string::npos)
      return EtcdMember{has_tls, name, parts->host};
  }
  const std::size_t at = url.rfind('@');  // A password may come before it.
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("in --etcd: {:?} is not http://HOST:PORT or https://HOST:PORT",
                          at == std::string::npos ? url : "..." + url.substr(at)));
}

asio::ssl::context read_certificates(const EtcdOptions& options) {
  asio::ssl::context tls(asio::ssl::context::tls_client);
  tls.set_verify_mode(asio::ssl::verify_peer);
  if (!options.ca_file.empty()) tls.load_verify_file(options.ca_file);
  if (options.cert_file.empty()) return tls;
  tls.use_certificate_chain_file(options.cert_file);
  tls.use_private_key_file(options.key_file, asio::ssl::context::pem);
  return tls;
}

class Gateway final : public EtcdClient {
 public:
  Gateway(const EtcdOptions& options, std::vector<EtcdMember> members)
      : options_(options), members_(std::move(members)), tls_(read_certificates(options)) {}

  // Each kind of request has a patience of its own, so that a quick one cannot undo what a slow one
  // has learned.
  Result<nlohmann::json> post(const std::string& method, const nlohmann::json& request) override {
    const std::string body = request.dump();
    const Duration least = ticks_length(options_.timeout, kBriefly);
    Duration& patience =
        patiences_.try_emplace({method, request.contains("limit")}, least).first->second;
    patience_ = patience;
    failures_.clear();
    for (std::size_t tries = 0; tries < members_.size(); ++tries) {
      if (std::optional<nlohmann::json> reply = ask(members_.front(), method, body)) {
        patience = std::clamp(4 * longest_wait_, least, options_.timeout);
        return std::move(*reply);
      }
      std::ranges::rotate(members_, members_.begin() + 1);
    }
    patience = std::min(2 * patience, options_.timeout);
    return fail(ErrorCode::kNodeUnreachable, "etcd at " + boost::join(failures_, "; "));
  }

 private:
  // One name may stand for several members. Its last address is tried last.
  std::optional<nlohmann::json> ask(EtcdMember& member, const std::string& method,
                                    const std::string& body) {
    const bool was_connected = stream_.has_value();
    if (auto reply = was_connected ? try_exchange(member, method, body) : std::nullopt)
      return reply;
    Result<std::vector<Address>> addresses = os::resolve_all(member.name);
    if (!addresses) {
      failures_.push_back(member.name + ": " + addresses.error().message);
      return std::nullopt;
    }
    if (was_connected) std::erase(*addresses, member.last);
    std::ranges::sort(*addresses);
    std::ranges::rotate(*addresses, std::ranges::upper_bound(*addresses, member.last));
    for (const Address& address : *addresses) {
      member.last = address;
      if (auto reply = try_exchange(member, method, body)) return reply;
    }
    return std::nullopt;
  }

  std::optional<nlohmann::json> try_exchange(const EtcdMember& member, const std::string& method,
                                             const std::string& body) {
    longest_wait_ = {};
    try {
      return exchange(member, method, body);
    } catch (const boost::system::system_error& error) {
      failures_.push_back(member.name + ": " + error.code().message());
    } catch (const std::exception& error) {
      failures_.push_back(member.name + ": " + error.what());
    }
    stream_.reset();
    return std::nullopt;
  }

  // Runs one asynchronous operation, since only those heed the stream's deadline. So only silence
  // ends a request, however long its answer is.
  template <class Begin>
  void await(Begin begin) {
    const Time began = os::now();
    stream_->next_layer().expires_after(patience_);
    beast::error_code result;
    begin([&](beast::error_code error, auto... /*count*/) { result = error; });
    loop_.restart();
    loop_.run();
    if (result) throw boost::system::system_error(result);
    longest_wait_ = std::max(longest_wait_, os::now() - began);
  }

  // Certificates may have been renewed. If they are only half written, the old ones are used.
  void renew_certificates() {
    try {
      tls_ = read_certificates(options_);
    } catch (const boost::system::system_error& error) {
      failures_.push_back("cannot read the certificates again: " + error.code().message());
    }
  }

  void connect(const EtcdMember& member) {
    if (member.has_tls) renew_certificates();
    const auto ip = asio::ip::make_address(os::split_name(member.last.to_string())->host);
    beast::tcp_stream& plain = stream_.emplace(loop_, tls_).next_layer();
    await([&](auto done) { plain.async_connect({ip, member.last.port}, done); });
    plain.socket().set_option(asio::ip::tcp::no_delay(true));
    if (!member.has_tls) return;
    stream_->set_verify_callback(asio::ssl::host_name_verification(member.host));
    await([&](auto done) { stream_->async_handshake(asio::ssl::stream_base::client, done); });
  }

  nlohmann::json exchange(const EtcdMember& member, const std::string& method,
                          const std::string& body) {
    if (!stream_) connect(member);
    http::request<http::string_body> request(http::verb::post, "/v3/kv/" + method, 11, body);
    request.set(http::field::host, member.name);
    request.prepare_payload();
    http::request_serializer<http::string_body> sending(request);
    http::response_parser<http::string_body> response;
    response.body_limit(256 << 20);
    beast::flat_buffer buffer;
    buffer.reserve(64 << 10);  // Beast reads no more at once than the buffer has room for.
    const auto talk = [&](auto& stream) {
      while (!sending.is_done())
        await([&](auto done) { http::async_write_some(stream, sending, done); });
      while (!response.is_done())
        await([&](auto done) { http::async_read_some(stream, buffer, response, done); });
    };
    member.has_tls ? talk(*stream_) : talk(stream_->next_layer());
    const std::string& text = response.get().body();
    nlohmann::json reply = nlohmann::json::parse(text, nullptr, false);
    if (response.get().result() != http::status::ok || !reply.contains("header"))
      throw std::runtime_error(
          fmt::format("status {}: {:.200}", response.get().result_int(), text));
    if (!response.keep_alive()) stream_.reset();
    return reply;
  }

  const EtcdOptions options_;
  std::map<std::pair<std::string, bool>, Duration> patiences_;  // They grow while etcd is slow.
  std::vector<EtcdMember> members_;
  asio::io_context loop_;
  asio::ssl::context tls_;
  std::optional<asio::ssl::stream<beast::tcp_stream>> stream_;

  // Of the present request.
  Duration patience_{};
  Duration longest_wait_{};
  std::vector<std::string> failures_;
};

}  // namespace

Result<> check_urls(const EtcdOptions& options) {
  for (const std::string& url : options.urls) {
    if (const Result<EtcdMember> member = member_at(url); !member) return fail(member.error());
  }
  return {};
}

Result<std::unique_ptr<EtcdClient>> EtcdClient::make(const EtcdOptions& options) {
  std::vector<EtcdMember> members;
  for (const std::string& url : options.urls) {
    const Result<EtcdMember> member = member_at(url);
    if (!member) return fail(member.error());
    if (member->has_tls == options.ca_file.empty())
      return fail(ErrorCode::kInvalidArgument, "give --etcd-ca with https://, and only with it");
    members.push_back(*member);
  }
  try {
    return std::make_unique<Gateway>(options, std::move(members));
  } catch (const boost::system::system_error& error) {
    return fail(ErrorCode::kInvalidArgument,
                "cannot use --etcd-ca, --etcd-cert or --etcd-key: " + error.code().message());
  }
}

}  // namespace plasmid::catalog
