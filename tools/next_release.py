"""Builds a make-believe next release in build/next, for the test of rolling upgrades.

It is these sources with the next protocol: each message and each row of the catalog has a further
field, the catalog has a further table, and a further kind of message travels on each kind of link.
It follows the rules in docs/protocol.md, so its changes also serve as their example. Each of its
processes notes what it has met of all that in a file under $PLASMID_NEXT_TRACES.

To be cheap, it is built by Clang, with precompiled headers and without optimization.
"""

import argparse
import hashlib
import re
import subprocess
import sys
from pathlib import Path

import wire_layouts

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build/next"
SOURCES = BUILD / "sources"
PROGRAM = BUILD / "bin/plasmid"
PYTHON_PATH = SOURCES / "python"
_STAMP = BUILD / "stamp"

_PRELUDE = """
inline constexpr std::uint16_t kFurtherSince = kProtocolVersion;

struct Further {
  static constexpr std::uint32_t kKind = 9000;
  static constexpr std::size_t kFirstSize = 0;
  std::uint64_t further = 0;
};

inline void trace(const std::string& what) {
  const char* directory = std::getenv("PLASMID_NEXT_TRACES");
  std::ofstream(std::string(directory) + "/" + std::to_string(getpid()), std::ios::app) \
<< what + "\\n";
}
#define TRACE_ONCE(what) [[maybe_unused]] static const bool kTraced = (wire::trace(what), true)

// Senders set the further field to this, and a receiver finds either this or the default.
constexpr std::uint64_t stamp_of(std::uint32_t kind) { return 0x5eed00000000 + kind; }

template <class M>
M stamped(M message) {
  message.further = stamp_of(M::kKind);
  return message;
}

// A message may have grown in this release too, so growth alone does not show the further field.
template <class M>
void check_stamp(const M& message, std::size_t head) {
  const bool has_field = head >= sizeof(M);
  if (message.further != (has_field ? stamp_of(M::kKind) : 0)) std::abort();
  if (!has_field) {
    TRACE_ONCE("without the field: " + std::to_string(M::kKind));
  } else {
    TRACE_ONCE("with the field: " + std::to_string(M::kKind));
  }
}
"""

_FURTHER_TO_OWNER = """
struct FurtherToOwner {
  static constexpr std::uint32_t kKind = 9001;
  static constexpr std::size_t kFirstSize = sizeof(Route);
  Route route;
  std::uint64_t further = 0;
};
"""

# Each is a file, a pattern that occurs once in it, and the code to insert after that.
INSERTIONS = (
    (
        "CMakeLists.txt",
        r"\Z",
        """
        target_precompile_headers(plasmid_core PRIVATE src/core/core.h src/jobs/jobs.h)
        target_precompile_headers(plasmid_node PRIVATE src/core/core.h)
        target_precompile_headers(plasmid_client PRIVATE src/client/client_state.h)""",
    ),
    ("src/wire/codec.h", r"#pragma once\n", "#include <unistd.h>\n#include <fstream>\n"),
    ("src/wire/codec.h", r"kAlignment = 8;\n", _PRELUDE),
    (
        "src/wire/codec.h",
        r"std::min\(head, kHeadSize<M>\)\);\n",
        "check_stamp<M>(message, head);",
    ),
    ("src/wire/route.h", r"\nstruct Route \{(?s:.*?)\n\};\n", _FURTHER_TO_OWNER),
    (
        "src/core/core.cc",
        r"bool Core::on_peer_message\(PeerId link, const wire::Message& message\) \{",
        """
        const bool is_next = transfer_.peers().links().protocol_of(link) >= wire::kFurtherSince;
        if (wire::Kinds<wire::Grant, wire::Heartbeat>::include(message))
          check(is_next == (message.growth != 0), "a node knows its peer's protocol");
        if (message.as<wire::Further>()) {
          TRACE_ONCE("kind: node to node");
          return true;
        }
        if (const auto further = message.as<wire::FurtherToOwner>()) {
          Worker* owner = find_stable(workers_, further->route.owner);
          if (owner != nullptr && owner->protocol() >= wire::kFurtherSince)
            wire::append(owner->outbox(), message);
          return true;
        }
        if (is_next && link != kSelf && message.kind == wire::Report::kKind)
          transfer_.peers().send(link, wire::Further{});
        if (!is_next && message.growth != 0 && wire::FromOwnerKinds::include(message)) {
          TRACE_ONCE("field: from an owner, through an old node");
        }""",
    ),
    (
        "src/requests/worker.cc",
        r"bool Worker::on_message\(const wire::Message& message\) \{",
        """
        if (message.as<wire::Further>()) {
          TRACE_ONCE("kind: worker to node");
          return true;
        }
        if (const auto further = message.as<wire::FurtherToOwner>()) {
          Peers& peers = tools_.transfer.peers();
          const PeerId node = peers.id_of(further->route.node);
          if (node != kSelf && peers.links().protocol_of(node) >= wire::kFurtherSince)
            peers.send(node, message);
          return true;
        }
        if (message.kind == wire::Get::kKind && process() != 0) {
          const bool is_next = protocol() >= wire::kFurtherSince;
          check(is_next == (message.growth != 0), "a node knows its worker's protocol");
          if (is_next) wire::append(outbox(), wire::Further{});
        }""",
    ),
    (
        "src/client/session.cc",
        r"bool Session::on_message\(const wire::Message& message\) \{",
        """
        if (message.as<wire::Further>()) {
          TRACE_ONCE("kind: node to worker");
          return true;
        }
        if (message.as<wire::FurtherToOwner>()) {
          TRACE_ONCE("kind: worker to worker");
          return true;
        }
        if (protocol() >= wire::kFurtherSince) {
          if (message.kind == wire::Got::kKind) wire::append(outbox(), wire::Further{});
        } else if (message.growth != 0 && wire::ToOwnerKinds::include(message)) {
          TRACE_ONCE("field: to an owner, through an old node");
        }""",
    ),
    (
        "src/client/session.h",
        r"    is_scatter_ = .*;\n",
        """
        if constexpr (std::is_same_v<M, wire::Get>) {
          for (const Ref& ref : std::span<const Ref>(items...)) {
            if (!ref.is_of_job() && session_.protocol() >= wire::kFurtherSince)
              wire::append(session_.outbox(), wire::FurtherToOwner{wire::route_of(ref)});
          }
        }""",
    ),
    (
        "src/catalog/enrolment.cc",
        r"void Enrolment::on_catalog_notice\(const wire::Message& notice\) \{",
        """
        if (notice.as<wire::Further>()) {
          TRACE_ONCE("kind: catalog to node");
        }
        if (notice.kind == wire::Verdict::kKind && client_.protocol() >= wire::kFurtherSince)
          further_ = client_.ask(wire::Further{}, Patience::kForever, [](const Reply&) {});""",
    ),
    ("src/catalog/enrolment.h", r"  Pending request_;.*\n", "Pending further_;"),
    (
        "src/catalog/members_part.cc",
        r"bool MembersPart::on_request\(const Call& call, const wire::Message& request\) \{",
        """
        if (request.as<wire::Further>()) {
          TRACE_ONCE("kind: node to catalog");
          host_.put(Table{240}, Fields().add(call.incarnation), Fields().add(call.node));
          host_.reply(call, wire::MembersDone{});
          return true;
        }
        if (call.protocols.newest >= wire::kFurtherSince)
          host_.notify(call.session, wire::Further{});""",
    ),
    (
        "src/catalog/machine.cc",
        r"const auto table = key.take<Table>\(\);\n",
        """
        if (row_value.ends_with("further!")) {
          TRACE_ONCE("row: with the field");
        } else if (table != kHead) {
          TRACE_ONCE("row: without the field");
        }
        if (table == Table{240}) {
          TRACE_ONCE("row: of the further table");
          continue;
        }""",
    ),
    ("src/catalog/machine.cc", r"  row = value != nullptr .*\n", 'if (row) *row += "further!";'),
)

# The same, but the code replaces what the pattern matches.
REPLACEMENTS = (
    ("src/wire/codec.h", r"kOldestProtocolVersion = \d+", "kOldestProtocolVersion = {protocol}"),
    ("src/wire/codec.h", r" kProtocolVersion = \d+", " kProtocolVersion = {protocol} + 1"),
    (
        "src/wire/codec.h",
        r"&message, kHeadSize<M>\)",
        "bytes_of(stamped(message)).data(), sizeof(M))",
    ),
    ("src/wire/codec.h", r"bytes_of\(message\)", "bytes_of(stamped(message))"),
    ("src/catalog/machine.cc", r"bytes_of\(ping\)", "bytes_of(wire::stamped(ping))"),
)


def _read_sources() -> dict[str, bytes]:
    folders = (ROOT / name for name in ("c", "cmake", "include", "python", "src"))
    files = [ROOT / "CMakeLists.txt", *(each for folder in folders for each in folder.rglob("*"))]
    return {
        str(file.relative_to(ROOT)): file.read_bytes()
        for file in sorted(files)
        if "__pycache__" not in file.parts and file.suffix != ".so" and file.is_file()
    }


def _digest() -> str:
    return hashlib.sha256(repr(_read_sources()).encode() + Path(__file__).read_bytes()).hexdigest()


def is_built() -> bool:
    """From the present sources."""
    return _STAMP.exists() and _STAMP.read_text() == _digest()


def changed_sources() -> dict[str, bytes]:
    sources, layouts = _read_sources(), wire_layouts.find_layouts()

    def grow(struct: re.Match[str]) -> str:
        if " kKind = " not in struct[2]:
            return struct[0]
        first = f"static constexpr std::size_t kFirstSize = {layouts[struct[1]]['first']};"
        more = f"{first * ('kFirstSize' not in struct[2])} std::uint64_t further = 0;"
        return f"struct {struct[1]} {{\n{struct[2]}{more}\n}};\n"

    def change(path: str, pattern: str, code: str, keeps: bool) -> None:
        text, count = re.subn(
            pattern, lambda found: found[0] * keeps + code, sources[path].decode()
        )
        if count != 1:
            raise LookupError(f"{path} has {pattern!r} {count} times; update {__file__}")
        sources[path] = text.encode()

    for path in filter(lambda path: path.startswith("src/wire/"), sources):
        sources[path] = wire_layouts.STRUCT.sub(grow, sources[path].decode()).encode()
    for path, pattern, code in REPLACEMENTS:
        change(path, pattern, code.format(protocol=layouts["protocol"]), keeps=False)
    for path, pattern, code in INSERTIONS:
        change(path, pattern, code + "\n", keeps=True)
    return sources


def build(jobs: int) -> None:
    digest, sources = _digest(), changed_sources()
    for file in list(SOURCES.rglob("*")):
        if file.is_file() and str(file.relative_to(SOURCES)) not in sources:
            file.unlink()
    for path, text in sources.items():
        if not (file := SOURCES / path).exists() or file.read_bytes() != text:
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(text)
    binaries = BUILD / "binaries"
    options = [
        "-DCMAKE_BUILD_TYPE=None",
        "-DCMAKE_CXX_FLAGS=-O0 -DNDEBUG -w",
        "-DPLASMID_PYTHON=ON",
    ]
    options += ["-DCMAKE_CXX_COMPILER=clang++-19", "-DPLASMID_FETCH_CIPHERS=OFF"]
    for arguments in (
        [
            "-S",
            SOURCES,
            "-B",
            binaries,
            "-GNinja",
            *options,
            f"-DPython_EXECUTABLE={sys.executable}",
        ],
        ["--build", binaries, "--parallel", jobs, "--target", "plasmid", "_native"],
        ["--install", binaries, "--component", "command", "--prefix", BUILD],
        ["--install", binaries, "--component", "python", "--prefix", PYTHON_PATH],
    ):
        subprocess.run(["cmake", *map(str, arguments)], check=True)
    _STAMP.write_text(digest)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1)
    build(parser.parse_args().jobs)
