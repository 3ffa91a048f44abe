#include "catalog/server/etcd_client.h"

#include <fmt/core.h>

#include <boost/algorithm/string.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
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
  return fail(ErrorCode::kInvalidArgument,
              fmt::format("in --etcd: {:?} is not http://HOST:PORT or https://HOST:PORT", url));
}

class Gateway final : public EtcdClient {
 public:
  Gateway(const EtcdOptions& options, std::vector<EtcdMember> members)
      : timeout_(options.timeout), members_(std::move(members)) {
    tls_.set_verify_mode(asio::ssl::verify_peer);
    if (!options.ca_file.empty()) tls_.load_verify_file(options.ca_file);
    if (options.cert_file.empty()) return;
    tls_.use_certificate_chain_file(options.cert_file);
    tls_.use_private_key_file(options.key_file, asio::ssl::context::pem);
  }

  Result<nlohmann::json> post(const std::string& method, const nlohmann::json& request) override {
    const std::string body = request.dump();
    std::vector<std::string> failures;
    for (std::size_t tries = 0; tries < members_.size(); ++tries) {
      const Time began = os::now();
      try {
        nlohmann::json reply = exchange(members_.front(), method, body);
        patience_ = std::clamp(4 * (os::now() - began), ticks_length(timeout_, kBriefly), timeout_);
        return reply;
      } catch (const boost::system::system_error& error) {
        failures.push_back(members_.front().name + ": " + error.code().message());
      } catch (const std::exception& error) {
        failures.push_back(members_.front().name + ": " + error.what());
      }
      stream_.reset();
      std::ranges::rotate(members_, members_.begin() + 1);
    }
    patience_ = std::min(2 * patience_, timeout_);
    return fail(ErrorCode::kNodeUnreachable, "etcd at " + boost::join(failures, "; "));
  }

 private:
  // Runs one asynchronous operation, since only those heed the stream's deadline.
  template <class Begin>
  void await(Begin begin) {
    beast::error_code result;
    begin([&](beast::error_code error, auto... /*count*/) { result = error; });
    loop_.restart();
    loop_.run();
    if (result) throw boost::system::system_error(result);
  }

  void connect(const EtcdMember& member) {
    const Result<Address> address = os::resolve(member.name);
    if (!address) throw std::runtime_error(address.error().message);
    const auto ip = asio::ip::make_address(os::split_name(address->to_string())->host);
    beast::tcp_stream& plain = stream_.emplace(loop_, tls_).next_layer();
    plain.expires_after(patience_);
    await([&](auto done) { plain.async_connect({ip, address->port}, done); });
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
    http::response_parser<http::string_body> response;
    response.body_limit(256 << 20);
    beast::flat_buffer buffer;
    const auto talk = [&](auto& stream) {
      await([&](auto done) { http::async_write(stream, request, done); });
      await([&](auto done) { http::async_read(stream, buffer, response, done); });
    };
    stream_->next_layer().expires_after(patience_);
    member.has_tls ? talk(*stream_) : talk(stream_->next_layer());
    const std::string& text = response.get().body();
    nlohmann::json reply = nlohmann::json::parse(text, nullptr, false);
    if (response.get().result() != http::status::ok || !reply.contains("header"))
      throw std::runtime_error(
          fmt::format("status {}: {:.200}", response.get().result_int(), text));
    if (!response.keep_alive()) stream_.reset();
    return reply;
  }

  const Duration timeout_;
  Duration patience_ = ticks_length(timeout_, kBriefly);  // Grows while etcd is slow.
  std::vector<EtcdMember> members_;
  asio::io_context loop_;
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  std::optional<asio::ssl::stream<beast::tcp_stream>> stream_;
};

}  // namespace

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
