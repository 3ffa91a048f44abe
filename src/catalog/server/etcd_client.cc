#include "catalog/server/etcd_client.h"

#include <fmt/core.h>

#include <boost/algorithm/string.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <map>
#include <nlohmann/json.hpp>

#include "base/timeouts.h"
#include "base/units.h"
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

// One request at a time to one member. It must outlive its handlers in the loop.
class Connection {
 public:
  using Request = http::request<http::string_body>;

  Connection(asio::io_context& loop, asio::ssl::context& tls, std::size_t index,
             const EtcdMember& member)
      : index_(index), member_(member), stream_(loop, tls) {}

  std::size_t index() const { return index_; }
  Time began() const { return began_; }
  const std::optional<Result<nlohmann::json>>& outcome() const { return outcome_; }
  bool is_open() const { return stream_.next_layer().is_open(); }
  void close() {
    beast::error_code ignored;
    std::ignore = stream_.next_layer().close(ignored);
  }

  void ask(Request request) {
    began_ = os::now();
    outcome_.reset();
    request_ = std::move(request);
    request_.set(http::field::host, member_.name);
    response_.emplace().body_limit(256 << 20);
    if (is_open()) return write();
    const Result<Address> address = os::resolve(member_.name);
    if (!address) return end(address.error().message);
    const auto ip = asio::ip::make_address(os::split_name(address->to_string())->host);
    stream_.next_layer().async_connect({ip, address->port}, Then{this, &Connection::shake_hands});
  }

 private:
  struct Then {
    void operator()(beast::error_code error, std::size_t /*bytes*/ = 0) const {
      error ? of->end(error.message()) : (of->*next)();
    }

    Connection* of;
    void (Connection::*next)();
  };

  void end(std::string why) { outcome_ = fail(ErrorCode::kNodeUnreachable, std::move(why)); }

  void shake_hands() {
    beast::error_code ignored;
    std::ignore = stream_.next_layer().set_option(asio::ip::tcp::no_delay(true), ignored);
    if (!member_.has_tls) return write();
    stream_.set_verify_callback(asio::ssl::host_name_verification(member_.host));
    stream_.async_handshake(asio::ssl::stream_base::client, Then{this, &Connection::write});
  }

  void write() {
    const Then then{this, &Connection::read};
    member_.has_tls ? http::async_write(stream_, request_, then)
                    : http::async_write(stream_.next_layer(), request_, then);
  }

  void read() {
    const Then then{this, &Connection::parse};
    member_.has_tls ? http::async_read(stream_, buffer_, *response_, then)
                    : http::async_read(stream_.next_layer(), buffer_, *response_, then);
  }

  void parse() {
    const auto response = response_->release();
    nlohmann::json reply = nlohmann::json::parse(response.body(), nullptr, false);
    if (!response.keep_alive()) close();
    if (response.result() != http::status::ok || !reply.contains("header"))
      return end(fmt::format("status {}: {:.200}", response.result_int(), response.body()));
    outcome_ = std::move(reply);
  }

  const std::size_t index_;
  const EtcdMember& member_;
  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  Request request_;
  beast::flat_buffer buffer_;
  std::optional<http::response_parser<http::string_body>> response_;
  Time began_;
  std::optional<Result<nlohmann::json>> outcome_;
};

// etcd drops a request that it has passed to a leader which is lost, and says so only after
// seconds. So a late request is sent again to the next member, the earlier ones stay open, and the
// first answer counts.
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
    Connection::Request message(http::verb::post, "/v3/kv/" + method, 11, request.dump());
    message.prepare_payload();
    const bool is_bulky = message.body().size() > 16 * kKiB || request.contains("limit");
    const Connection* winner = race(message, is_bulky ? patience_ / 4 : late_after_);
    Result<nlohmann::json> reply = winner != nullptr ? *winner->outcome() : failure();
    const Duration took = winner != nullptr ? os::now() - winner->began() : patience_ / 8;
    patience_ = std::clamp(16 * took, least_patience(), 2 * timeout_);
    if (winner != nullptr) next_ = winner->index();
    if (winner != nullptr && !is_bulky) late_after_ = std::max(2 * took, tick_length(timeout_) / 2);
    for (Connection& each : connections_) {
      if (&each != winner) each.close();
    }
    loop_.restart();
    loop_.run();
    connections_.remove_if(std::not_fn(&Connection::is_open));
    return reply;
  }

 private:
  Duration least_patience() const { return ticks_length(timeout_, kConnectWithin); }

  // Null once every member has refused, or none has answered in time.
  const Connection* race(const Connection::Request& request, Duration late_after) {
    const Time gives_up_at = os::now() + patience_;
    Time asks_at = os::now();
    for (std::size_t asked = 0; os::now() < gives_up_at;) {
      const auto has_answer = [](const Connection& at) { return at.outcome() && *at.outcome(); };
      const auto winner = std::ranges::find_if(connections_, has_answer);
      if (asked > 0 && winner != connections_.end()) return &*winner;
      const bool have_all_failed = std::ranges::all_of(
          connections_, [](const Connection& at) { return at.outcome().has_value(); });
      if (have_all_failed && asked >= members_.size()) break;
      if (have_all_failed || os::now() >= asks_at) {
        if (asked++ > 0 || connections_.empty())
          connections_.emplace_back(loop_, tls_, next_, members_[next_]);
        connections_.back().ask(request);
        next_ = (next_ + 1) % members_.size();
        asks_at = os::now() + late_after;
        continue;
      }
      loop_.restart();
      loop_.run_one_for(std::min(asks_at, gives_up_at) - os::now());
    }
    return nullptr;
  }

  Result<nlohmann::json> failure() const {
    std::map<std::string, std::string> causes;
    for (const Connection& each : connections_) {
      std::string& cause = causes.emplace(members_[each.index()].name, "no answer").first->second;
      if (each.outcome() && !*each.outcome()) cause = each.outcome()->error().message;
    }
    std::vector<std::string> all;
    all.reserve(causes.size());
    for (const auto& [name, cause] : causes) all.push_back(fmt::format("{}: {}", name, cause));
    return fail(ErrorCode::kNodeUnreachable, "etcd at " + boost::join(all, "; "));
  }

  const Duration timeout_;
  // Both grow while etcd is slow.
  Duration patience_ = least_patience();
  Duration late_after_ = tick_length(timeout_) / 2;
  const std::vector<EtcdMember> members_;
  std::size_t next_ = 0;
  asio::io_context loop_;
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  std::list<Connection> connections_;  // Between requests, only the last winner's.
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
