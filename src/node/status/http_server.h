// Serves GET and HEAD on a thread of its own. Clients get a bounded number of connections, bytes
// and seconds, and when there are too many the oldest goes, so idle ones cannot keep others out.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "os/fd.h"

namespace plasmid::status {

struct HttpReply {
  unsigned status = 200;
  std::string_view type;
  std::string_view body;
  std::shared_ptr<const void> keeps_body{};  // Clients share a body, however slowly they read it.
};

class HttpServer {
 public:
  // May be called from any thread, for as long as the server lives.
  using Respond = std::function<void(HttpReply)>;
  // Called on the server's thread. It must not block.
  using Handler = std::function<void(std::string_view path, const Respond& respond)>;

  HttpServer(os::Fd listening, Handler handler);
  ~HttpServer();

 private:
  class Implementation;  // Beast is slow to compile.
  std::unique_ptr<Implementation> implementation_;
};

// A file of page/. cmake/Page.cmake builds them into the program, and defines find_page_file().
struct PageFile {
  std::string_view path;
  std::string_view type;
  std::string_view text;
};

const PageFile* find_page_file(std::string_view path);

}  // namespace plasmid::status
