// The node's log, on standard error: a line of key=value pairs for each event.
//
//     time=2027-01-04T18:00:00.000Z level=warn event=peer_refused msg="..." peer=10.0.0.8:7000
//
// `event` is a literal, which programs may match on; `message` is for people. Empty fields are left
// out. No event is written more than ten times a minute, so a stranger cannot fill a disk with
// them.
//
// A thread does the writing, since standard error may block: a pipe that nobody reads, a stopped
// terminal, a file on a hung server. That thread exists only while there are lines to write.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

namespace plasmid::log {

struct Field {
  std::string_view key;
  std::string value;
};

using Fields = std::initializer_list<Field>;

void info(std::string_view event, std::string_view message, Fields fields = {});
void warn(std::string_view event, std::string_view message, Fields fields = {});

// Waits briefly for all lines to be written. False if the log is blocked.
bool flush();

}  // namespace plasmid::log
