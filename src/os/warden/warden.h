// A process outside a cover's user namespace, which answers the calls that the namespace would make
// go wrong. It lasts until the cover has ended, and so has every program that has entered it.
#pragma once

#include <string>
#include <string_view>

#include "os/warden/trapped_call.h"

namespace plasmid::os {

class Warden {
 public:
  static constexpr std::string_view kArgument = "--warden";

  // It is the `plasmid` command, which calls run() for that argument. See CoverOptions.
  static Result<Warden> start(const std::string& command);
  static int run();

  // For this process and all that it starts. False, with errno, if it fails. It may be called
  // between fork and exec. REQUIRES: the process has just entered the namespace.
  bool submit() const noexcept;
  // Fails if the warden has had to end a program.
  Result<> check() const;

 private:
  explicit Warden(Fd line) : line_(std::move(line)) {}

  Fd line_;
  CallFilter filter_;
};

}  // namespace plasmid::os
