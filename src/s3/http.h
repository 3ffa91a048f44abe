// HTTP by the machine's own libcurl, which is loaded at the first use. So a worker that uses no
// bucket does not pay for its thirty libraries, and the wheel trusts the machine's certificates.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "plasmid/error.h"

namespace plasmid::s3 {

struct Response {
  int status = 0;  // Zero if the exchange did not end.
  std::string why_broken;
  bool is_hopeless = false;                    // It broke in a way that no retry will mend.
  std::map<std::string, std::string> headers;  // By their names in lower case.
  std::string body;
  int attempts = 1;  // For the Bucket.

  std::string header(const std::string& name) const;
};

struct Request {
  std::string method = "GET";
  std::string url{};
  std::vector<std::string> headers{};
  // The body, for PUT and POST. `read` fills its room from that offset, or fails.
  std::uint64_t size = 0;
  std::function<bool(std::uint64_t offset, MutableBytes room)> read{};
  // If it is given, it gets the body of a success in place of Response::body, or ends the exchange.
  std::function<bool(const Response& so_far, std::uint64_t offset, Bytes)> take{};
  std::function<bool()> goes_on{};  // Is asked at least once a second.

  // The rest is for the Bucket.
  std::vector<std::string> signed_headers{};  // As "name:value", in lower case.
  bool is_exclusive = false;                  // It must replace no object.
  const char* needs = nullptr;  // A sound answer has this field, or if that is empty, any.
};

// It is kept open from one request to the next. Redirections are not followed.
class Connection {
 public:
  static Result<Connection> open(const std::string& ca_bundle);

  Response send(const Request& request);

 private:
  Connection(std::shared_ptr<void> handle, std::string ca_bundle)
      : handle_(std::move(handle)), ca_bundle_(std::move(ca_bundle)) {}

  std::shared_ptr<void> handle_;
  std::string ca_bundle_;
};

}  // namespace plasmid::s3
