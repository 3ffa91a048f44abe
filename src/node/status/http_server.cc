#include "node/status/http_server.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/span_body.hpp>
#include <boost/beast/http/write.hpp>
#include <list>
#include <thread>

#include "base/time.h"
#include "base/units.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid::status {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr std::size_t kMostConnections = 64;
constexpr std::uint32_t kLongestRequest = 8 * kKiB;
constexpr int kSocketBufferBytes = 64 * kKiB;
constexpr Duration kLongestConnection = 20s;  // A survey of 1,000 silent nodes takes 12.
constexpr Duration kRestFromAccepting = 100ms;

// A web site can point its own name at loopback, and then read from a browser on this machine or at
// the end of a tunnel. Its name has a dot, and is not an address.
bool could_be_a_web_site(std::string_view host_and_port) {
  const std::string host(host_and_port.substr(0, host_and_port.find(':')));
  error_code is_not_address;
  asio::ip::make_address(host, is_not_address);
  error_code ignored;
  return host.find('.') != std::string::npos && is_not_address &&
         host != asio::ip::host_name(ignored);
}

// One request, and its reply. It lives for as long as it waits for its socket or its timer.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(asio::io_context& loop, tcp::socket socket, const HttpServer::Handler& handler)
      : loop_(loop), socket_(std::move(socket)), timer_(loop), handler_(handler) {}

  void start() {
    error_code ignored;
    socket_.set_option(tcp::socket::send_buffer_size(kSocketBufferBytes), ignored);
    parser_.header_limit(kLongestRequest);
    timer_.expires_after(kLongestConnection);
    timer_.async_wait([self = shared_from_this()](error_code) { self->close(); });
    http::async_read_header(
        socket_, buffer_, parser_, [self = shared_from_this()](error_code error, std::size_t) {
          error ? self->reply({400, "text/plain", "this is not an HTTP request of a fair size\n"})
                : self->on_request();
        });
  }

  void close() {
    error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
  }

 private:
  void on_request() {
    const http::verb method = parser_.get().method();
    if (method != http::verb::get && method != http::verb::head) {
      return reply({405, "text/plain", "only GET and HEAD are served\n"});
    }
    const auto host = parser_.get()[http::field::host];
    if (could_be_a_web_site({host.data(), host.size()}) &&
        os::remote_host(socket_.native_handle()).is_loopback()) {
      return reply({403, "text/plain", "on loopback, ask by address or as localhost\n"});
    }
    const std::string_view target(parser_.get().target().data(), parser_.get().target().size());
    handler_(target.substr(0, target.find('?')),
             [&loop = loop_, weak = weak_from_this()](HttpReply given) {
               asio::post(loop, [weak, answer = std::move(given)] {
                 if (const auto self = weak.lock()) self->reply(answer);
               });
             });
  }

  void reply(const HttpReply& given) {
    keeps_body_ = given.keeps_body;
    response_.result(given.status);
    response_.set(http::field::content_type, std::string(given.type));
    response_.set(http::field::allow, "GET, HEAD");
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; img-src data:");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.keep_alive(false);
    response_.content_length(given.body.size());
    if (parser_.get().method() != http::verb::head) {
      response_.body() = {given.body.data(), given.body.size()};
    }
    http::async_write(socket_, response_,
                      [self = shared_from_this()](error_code, std::size_t) { self->close(); });
  }

  asio::io_context& loop_;
  tcp::socket socket_;
  asio::steady_timer timer_;
  const HttpServer::Handler& handler_;
  boost::beast::flat_buffer buffer_{kLongestRequest};
  http::request_parser<http::empty_body> parser_;
  http::response<http::span_body<const char>> response_;
  std::shared_ptr<const void> keeps_body_;
};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(const os::Fd& listening, Handler handler) : handler_(std::move(handler)) {
    acceptor_.assign(tcp::v6(), dup(listening.get()));  // It accepts alike for either family.
    accept();
    thread_ = std::jthread([this] { loop_.run(); });
  }
  ~Implementation() { loop_.stop(); }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) return rest();
      admit(std::move(socket));
      accept();
    });
  }

  // Out of descriptors, it would otherwise spin.
  void rest() {
    resting_.expires_after(kRestFromAccepting);
    resting_.async_wait([this](error_code) { accept(); });
  }

  void admit(tcp::socket socket) {
    open_.remove_if([](const auto& exchange) { return exchange.expired(); });
    if (open_.size() == kMostConnections ||
        (!open_.empty() && !os::has_descriptor_to_spare(open_.size()))) {
      open_.front().lock()->close();
      open_.pop_front();
    }
    const auto exchange = std::make_shared<Exchange>(loop_, std::move(socket), handler_);
    open_.push_back(exchange);
    exchange->start();
  }

  Handler handler_;
  asio::io_context loop_{1};
  tcp::acceptor acceptor_{loop_};
  asio::steady_timer resting_{loop_};
  std::list<std::weak_ptr<Exchange>> open_;  // Oldest first.
  std::jthread thread_;
};

HttpServer::HttpServer(os::Fd listening, Handler handler)
    : implementation_(std::make_unique<Implementation>(listening, std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace plasmid::status
