"""Finds the layout of everything on the wire, and compares it with the last release's.

    python tools/wire_layouts.py          says what has changed, and what breaks the rules
    python tools/wire_layouts.py --pin    records the present layouts. Do that for each release

docs/protocol.md has the rules.
"""

import argparse
import json
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
PINNED = ROOT / "tests/tools/wire_layouts.json"
# What travels outside messages.
OTHER_RECORDS = ["wire::Prefix", "wire::FrameHeader", "wire::Piece"]
OTHER_RECORDS += [f"secure::Handshake::{name}" for name in ("Hello", "Acceptor", "Answer")]
STRUCT = re.compile(r"^struct (\w+) \{\n((?:.*\n)*?)\};\n", re.M)

Layouts = dict[str, Any]


def headers_in(root: Path) -> list[Path]:
    others = ("src/secure/handshake.h", "include/plasmid/error.h", "include/plasmid/ref.h")
    return [*sorted(root.glob("src/wire/*.h")), *(root / each for each in others)]


def code_in(root: Path) -> str:
    return re.sub(r" *//.*", "", "".join(header.read_text() for header in headers_in(root)))


def _dump(root: Path, messages: dict[str, str]) -> str:
    """Clang prints the layout of a probe for each message. Its arrays' sizes are the constants."""
    lines = [f'#include "{header}"' for header in headers_in(root)]
    lines.append("using namespace plasmid;")
    probes = {f"Other{i}": f"{name} record;" for i, name in enumerate(OTHER_RECORDS)}
    for name, body in messages.items():
        probes[name] = f"""wire::{name} record; char kind[wire::{name}::kKind];
            char size[1 + wire::kHeadSize<wire::{name}>];
            char first[1 + wire::kFirstHeadSize<wire::{name}>];"""
        if "using Item" in body:
            probes[name] += f"std::type_identity_t<wire::{name}::Item> item;"
    for name, fields in probes.items():
        lines.append(f"struct Of_{name} {{ {fields} }}; static_assert(sizeof(Of_{name}));")
    command = ["clang++-19", "-std=c++20", "-fsyntax-only", "-fno-access-control", "-xc++", "-"]
    command += ["-Xclang", "-fdump-record-layouts-canonical", "-Xclang", "-fdump-record-layouts"]
    command += [f"-I{root}/src", f"-I{root}/include"]
    source = "\n".join(lines)
    return subprocess.run(
        command, input=source, stdout=subprocess.PIPE, text=True, check=True
    ).stdout


def _short(kind: str) -> str:
    return re.sub(r"\b(struct |class |enum |plasmid::|wire::)", "", kind)


def _records_in(dump: str) -> Layouts:
    """The size of each, and the offset, type and name of each field."""
    records = {}
    for block in dump.split("*** Dumping AST Record Layout")[1:]:
        name = re.search(r"\| (.*?)( \(empty\))?$", block, re.M)
        size = re.search(r"sizeof=(\d+)", block)
        assert name and size
        fields = re.findall(r"^ *(\d+) \|   (\S.*) (\w+)(?: \(empty\))?$", block, re.M)
        records[_short(name[1])] = {
            "size": int(size[1]),
            "fields": {field: [int(offset), _short(kind)] for offset, kind, field in fields},
        }
    return records


def _enums_in(code: str) -> Layouts:
    enums: Layouts = {}
    outer = ""
    for found in re.finditer(
        r"^struct (\w+)|^( *)enum (?:class )?(\w+)[^{]*\{([^}]*)\}", code, re.M
    ):
        outer = found[1] or outer
        value, values = -1, {}
        for name, given in re.findall(r"(k\w+)(?: = (\d+))?", found[4] or ""):
            value = values[name] = int(given) if given else value + 1
        if values:
            enums[f"{outer}::{found[3]}" if found[2] else found[3]] = {"values": values}
    return enums


def find_layouts(root: Path = ROOT) -> Layouts:
    code = code_in(root)
    messages = {name: body for name, body in STRUCT.findall(code) if " kKind = " in body}
    known = _records_in(_dump(root, messages)) | _enums_in(code)
    layouts: Layouts = {}

    def add(kind: str) -> None:
        for name in re.findall(r"[\w:]+", kind):
            if name in known and name not in layouts:
                layouts[name] = known[name]
                for _, of_field in known[name].get("fields", {}).values():
                    add(of_field)

    for name in ("Purpose", *map(_short, OTHER_RECORDS), *messages):
        add(name)
    for name in messages:
        probe = {field: kind for field, (_, kind) in known[f"Of_{name}"]["fields"].items()}
        kind, size, first = (int(probe[each][5:-1]) for each in ("kind", "size", "first"))
        layouts[name] |= {"kind": kind, "size": size - 1, "first": first - 1}
        layouts[name]["item"] = probe.get("item")
        add(probe.get("item", ""))
    version = re.search(r"kProtocolVersion = (\d+)", code)
    assert version
    return {"protocol": int(version[1]), **dict(sorted(layouts.items()))}


def _breaches_of(name: str, old: Layouts, new: Layouts) -> list[str]:
    found = [
        f"{name} has another {key}" for key in ("kind", "item") if old.get(key) != new.get(key)
    ]
    for part in ("fields", "values"):
        for member, was in old.get(part, {}).items():
            if new.get(part, {}).get(member) != was and not member.startswith(("unused", "spare")):
                found.append(f"{name}::{member} has moved, changed or gone")
    if "kind" not in old and old.get("size") != new.get("size"):
        found.append(f"{name} is no message, so it cannot grow")
    elif old.get("first") != new.get("first"):
        found.append(f"{name} must declare kFirstSize = {old['first']}")
    return found


def breaches(old: Layouts, new: Layouts) -> list[str]:
    """What would keep a build with the `new` layouts from working beside one with the `old`."""
    found = []
    for name in old.keys() - {"protocol"}:
        found += _breaches_of(name, old[name], new[name]) if name in new else [f"{name} has gone"]
    if new != old and new["protocol"] <= old["protocol"]:
        found.append("kProtocolVersion must rise, or if it is unreleased, pin the layouts again")
    return sorted(found)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pin", action="store_true")
    layouts = find_layouts()
    if parser.parse_args().pin:
        lines = (f"{json.dumps(name)}: {json.dumps(each)}" for name, each in layouts.items())
        PINNED.write_text("{\n" + ",\n".join(lines) + "\n}\n")
    pinned = json.loads(PINNED.read_text())
    print("Changed:", *(name for name in layouts if layouts[name] != pinned.get(name)))
    print(*(found := breaches(pinned, layouts)), sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
