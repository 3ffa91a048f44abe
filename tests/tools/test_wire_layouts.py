"""The rules by which a release works beside the one before it. See docs/protocol.md."""

import json
import shutil
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tools"))

import next_release  # noqa: E402
import wire_layouts  # noqa: E402

CANCEL = "kKind = 70;\n  Tag tag;\n"


@pytest.fixture(scope="module")
def layouts():
    return wire_layouts.find_layouts()


def layouts_after(directory: Path, *changes: tuple[str, str]) -> dict:
    for folder in ("include", "src/base", "src/secure", "src/wire"):
        shutil.copytree(ROOT / folder, directory / folder)
    for old, new in changes:
        [header] = [each for each in directory.glob("src/wire/*.h") if old in each.read_text()]
        header.write_text(header.read_text().replace(old, new))
    return wire_layouts.find_layouts(directory)


def test_the_layouts_work_beside_those_of_the_last_release(layouts):
    """`python tools/wire_layouts.py --pin` records them, for a release."""
    assert wire_layouts.breaches(json.loads(wire_layouts.PINNED.read_text()), layouts) == []


def test_what_the_rules_allow_needs_only_a_new_version(layouts, tmp_path):
    later = layouts_after(
        tmp_path,
        (CANCEL, CANCEL + "  static constexpr std::size_t kFirstSize = 8;\n  Tag more = 0;\n"),
        ("\n};\n\n// Why something did not work", "\n  kFurther = 200,\n};\n\n// Why it failed"),
        ("std::uint32_t unused_too = 0;", "std::uint32_t more = 0;"),
    )
    [complaint] = wire_layouts.breaches(layouts, later)
    assert "kProtocolVersion must rise" in complaint
    assert wire_layouts.breaches(layouts, later | {"protocol": layouts["protocol"] + 1}) == []


def test_each_way_to_break_the_release_before_is_found(layouts, tmp_path):
    later = layouts_after(
        tmp_path,
        (CANCEL, CANCEL + "  Tag more = 0;\n"),
        ("kKind = 136;", "kKind = 9136;"),
        ("kKind = 68;\n  using Item = std::uint64_t;", "kKind = 68;\n  using Item = Extent;"),
        ("{ kLive, kDamaged, kFreed }", "{ kLive, kFreed, kDamaged }"),
        ("  Tag tag;\n  std::uint64_t is_for_all;", "  std::uint64_t is_for_all;\n  Tag tag;"),
        ("  std::uint64_t most_holders;\n", "  std::uint64_t most_holders;\n  Tag more;\n"),
    )
    found = wire_layouts.breaches(layouts, later | {"protocol": layouts["protocol"] + 1})
    assert found == [
        "Cancel must declare kFirstSize = 8",
        "Fate::kDamaged has moved, changed or gone",
        "Fate::kFreed has moved, changed or gone",
        "Release has another item",
        "Sought is no message, so it cannot grow",
        "Stop::is_for_all has moved, changed or gone",
        "Stop::tag has moved, changed or gone",
        "Sync has another kind",
    ]


def test_no_two_messages_have_one_kind(layouts):
    kinds = [each["kind"] for each in layouts.values() if isinstance(each, dict) and "kind" in each]
    assert len(set(kinds)) == len(kinds) > 200


def test_the_next_release_can_be_made_from_these_sources():
    assert b"std::uint64_t further" in next_release.changed_sources()["src/wire/peer_messages.h"]
