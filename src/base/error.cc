#include "plasmid/error.h"

namespace plasmid {

std::string_view name_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kObjectLost:
      return "ObjectLost";
    case ErrorCode::kOwnerDied:
      return "OwnerDied";
    case ErrorCode::kObjectFreed:
      return "ObjectFreed";
    case ErrorCode::kObjectCorrupt:
      return "ObjectCorrupt";
    case ErrorCode::kStoreFull:
      return "StoreFull";
    case ErrorCode::kNodeUnreachable:
      return "NodeUnreachable";
    case ErrorCode::kTimeout:
      return "Timeout";
    case ErrorCode::kCancelled:
      return "Cancelled";
    case ErrorCode::kInvalidArgument:
      return "InvalidArgument";
    case ErrorCode::kSystem:
      break;
  }
  return "System";
}

}  // namespace plasmid
