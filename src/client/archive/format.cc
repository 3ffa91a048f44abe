// A manifest is a line of text, the fields of a SavedJob in order, and a checksum of all that. A
// number has eight bytes, and a list or a text begins with its length.
#include "client/archive/format.h"

#include <fmt/core.h>

#include <boost/pfr/core.hpp>
#include <charconv>

namespace plasmid::archive {
namespace {

constexpr std::string_view kSaveMagic = "plasmid save ";

std::string first_line() { return fmt::format("{}{}\n", kSaveMagic, kSaveFormat); }

template <class T>
void encode_field(Buffer& out, const T& field) {
  if constexpr (std::is_same_v<T, std::uint64_t> || std::is_same_v<T, KeyTag> ||
                std::is_same_v<T, char>) {
    extend(out, bytes_of(field));
  } else if constexpr (std::ranges::range<T>) {
    encode_field(out, std::uint64_t{field.size()});
    for (const auto& item : field) encode_field(out, item);
  } else {
    boost::pfr::for_each_field(field, [&](const auto& each) { encode_field(out, each); });
  }
}

template <class T>
bool decode_field(Bytes& rest, T& field) {
  bool is_whole = true;
  if constexpr (std::is_same_v<T, std::uint64_t> || std::is_same_v<T, KeyTag> ||
                std::is_same_v<T, char>) {
    if (rest.size() < sizeof field) return false;
    field = load<T>(std::exchange(rest, rest.subspan(sizeof field)));
  } else if constexpr (std::ranges::range<T>) {
    std::uint64_t count = 0;
    for (is_whole = decode_field(rest, count); is_whole && count > 0; --count) {
      field.resize(field.size() + 1);
      is_whole = decode_field(rest, field.back());
    }
  } else {
    boost::pfr::for_each_field(
        field, [&](auto& each) { is_whole = is_whole && decode_field(rest, each); });
  }
  return is_whole;
}

}  // namespace

std::string SavedJob::prefix() const { return fmt::format("{}{:016x}-", kFilePrefix, id); }

std::optional<std::uint64_t> SavedJob::id_in(std::string_view name) {
  SavedJob job;
  if (name.starts_with(kFilePrefix))
    std::from_chars(name.begin() + kFilePrefix.size(), name.end(), job.id, 16);
  const bool is_ours = name.starts_with(job.prefix()) && name.find('/') == std::string_view::npos;
  return is_ours ? std::optional(job.id) : std::nullopt;
}

std::string SavedJob::name_of(const SavedPack& pack) const {
  return fmt::format("{}{}.pack", prefix(), pack.number);
}

Buffer SavedJob::encode() const {
  Buffer out;
  const std::string line = first_line();
  extend(out, std::as_bytes(std::span(line)));
  encode_field(out, *this);
  encode_field(out, checksum_of(out));
  return out;
}

Result<SavedJob> SavedJob::decode(Bytes bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const std::size_t end = bytes.size() - std::min(bytes.size(), sizeof(std::uint64_t));
  const auto damaged = fail(ErrorCode::kObjectCorrupt, "it is damaged or cut off");
  if (end < first_line().size() || !text.starts_with(kSaveMagic) ||
      checksum_of(bytes.first(end)) != load<std::uint64_t>(bytes.subspan(end))) {
    return damaged;
  }
  if (!text.starts_with(first_line())) {
    return fail(ErrorCode::kInvalidArgument,
                fmt::format("its format is not {}; load it with a newer Plasmid", kSaveFormat));
  }
  Bytes rest = bytes.first(end).subspan(first_line().size());
  SavedJob job;
  if (!decode_field(rest, job) || !rest.empty()) return damaged;
  return job;
}

}  // namespace plasmid::archive
