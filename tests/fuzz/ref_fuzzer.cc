// Parses refs, as bytes and as text: any at all, and real ones with a piece spliced in. A ref comes
// back as it was or is refused, and whatever size it claims can be laid out.
#include "base/layout.h"
#include "input.h"
#include "plasmid/ref.h"

namespace plasmid::fuzz {
namespace {

Result<Ref> from_string(const std::string& bytes) {
  return Ref::from_bytes(std::as_bytes(std::span(bytes)));
}

std::string spliced(Input& input, std::string text) {
  const std::size_t start = input.below(text.size() + 1);
  const std::size_t cut = input.one_in(8) ? text.size() : input.below(4);
  const Buffer piece = input.bytes(input.one_in(8) ? 200 : input.below(4));
  text.erase(start, cut);
  for (const std::byte byte : piece) text.insert(start, 1, static_cast<char>(byte));
  return text;
}

void check_layout(std::uint64_t size, Input& input) {
  const Layout layout(size);
  const auto block = static_cast<std::uint32_t>(input.below(layout.all_blocks()));
  const Extent extent = layout.extent(block);
  check(extent.end() <= layout.stored_size() && layout.stored_size() <= layout.footprint(),
        "every block lies within the object's room");
  check(layout.stored_size() >= std::min(size, Layout::kLargestObject), "all of it has room");
  check(extent.length < std::numeric_limits<std::uint32_t>::max(), "a piece can hold any block");
}

}  // namespace

void run(Input& input) {
  Buffer fields = input.bytes(sizeof(Ref));
  fields.resize(sizeof(Ref));
  auto ref = load<Ref>(fields);
  if (!input.one_in(8)) ref.kind = input.one_in(2) ? RefKind::kOfJob : RefKind::kOfWorker;
  check_layout(ref.size >> input.below(64), input);
  check(!ref.home.to_string().empty(), "any address has a name");

  const bool as_text = input.one_in(2);
  const std::string form = as_text ? ref.to_string() : ref.to_bytes();
  const std::string given = spliced(input, form);
  const Result<Ref> parsed = as_text ? Ref::parse(given) : from_string(given);
  if (parsed) {
    check(parsed->to_bytes() == ref.to_bytes() && ref.kind <= RefKind::kOfJob,
          "an altered ref is refused");
  } else {
    check(given != form || ref.kind > RefKind::kOfJob, "an intact ref is taken");
    check(parsed.error().code == ErrorCode::kInvalidArgument, "a bad ref is an invalid argument");
  }
}

}  // namespace plasmid::fuzz
