// Errors are values: every call that can fail returns a Result.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace plasmid {

enum class ErrorCode : std::uint8_t {
  kObjectLost = 1,   // The owner lives, and no copy can be reached.
  kOwnerDied,        // The owner has ended or is silent.
  kObjectFreed,      // Someone freed the object.
  kObjectCorrupt,    // Every copy that can be reached fails its checksum.
  kStoreFull,        // It can never fit, or nothing made room in time.
  kNodeUnreachable,  // The worker's own node, a push's destination, or one that a list needs.
  kTimeout,          // The caller's own limit passed.
  kCancelled,        // The caller cancelled or interrupted the call.
  kInvalidArgument,  // The call makes no sense as it was made.
  kSystem,           // The operating system refused something.
  kJobEnded,         // The job has ended, or no member knows of it.
  kKeyExists,        // The key names an object with other bytes.
};

// "ObjectLost", "OwnerDied" and so on.
std::string_view name_of(ErrorCode code);

struct PartialList;
struct Ref;

struct Error {
  ErrorCode code;
  std::string message;                           // Names the object, the node and the cause.
  std::shared_ptr<const PartialList> results{};  // Only of a listing that may be incomplete.
  std::shared_ptr<const Ref> existing{};         // Only with kKeyExists: what the key names.
};

template <class T = void>
using Result = tl::expected<T, Error>;

inline tl::unexpected<Error> fail(ErrorCode code, std::string message) {
  return tl::unexpected(Error{code, std::move(message)});
}

inline tl::unexpected<Error> fail(Error error) { return tl::unexpected(std::move(error)); }

}  // namespace plasmid
