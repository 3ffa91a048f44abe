"""The lint's own check can fail."""

import runpy
from pathlib import Path

import pytest

check_shape = runpy.run_path(Path(__file__).parents[2] / "tools/check_shape.py")
problems, namesakes = check_shape["problems"], check_shape["namesakes"]


def function(lines: int) -> str:
    return (
        "int f(struct a b) const {\n" + '  if (x) { g("}", 1\'0); }  // }\n' * (lines - 2) + "}\n"
    )


@pytest.mark.parametrize(
    ("path", "text", "complaint"),
    [
        ("src/node/a.cc", '#include "os/fd.h"\n#include <unistd.h>', None),
        ("src/store/a.cc", '#include "os/fd.h"', "store may not include os/fd.h"),
        ("src/store/a.cc", "#include <unistd.h>", "store may not include unistd.h"),
        ("src/client/a.cc", '#include "node/node.h"', "client may not include node/node.h"),
        ("src/transfer/pull/a.cc", '#include "transfer/flow/a.h"', None),
        ("src/transfer/flow/a.cc", '#include "transfer/pull/a.h"', "may not include transfer/pull"),
        ("src/datasets/client/a.cc", '#include "datasets/core/a.h"', "may not include datasets"),
        ("include/plasmid/a.h", '#include "base/units.h"', "plasmid may not include base/units.h"),
        ("tests/a.cc", "\n" * 501, "the file has 501 lines"),
        ("tests/a.cc", f"namespace n {{ class C {{ {function(60) * 2} }}; }}", None),
        ("tests/a.cc", f"namespace n {{ class C {{ {function(61)} }}; }}", "has 61 lines"),
        ("tests/a.py", "def f():\n" + "    pass\n" * 60, "has 61 lines"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_what_breaks_the_shape_is_flagged_and_nothing_else(path, text, complaint):
    found = [message for _, message in problems(Path(path), text)]
    assert [complaint in message for message in found] == ([True] if complaint else [])


def test_two_classes_of_one_name_in_one_namespace_are_flagged():
    texts = {
        Path("include/plasmid/a.h"): "namespace n {\nclass A {};\nclass B;\n}",
        Path("src/core/b.h"): "namespace n {\nclass A final : Base {};\nclass B {};\n}",
        Path("src/wire/c.h"): "namespace n::wire {\nstruct A {};\n}",
    }
    assert [(path.name, line) for path, (line, _) in namesakes(texts)] == [("b.h", 2)]


def test_an_exception_that_nothing_needs_is_flagged():
    (layer, header), *others = check_shape["EXCEPTIONS"]
    texts = {Path("src", layer, "a.cc"): f'#include "{header}"'}
    assert len(list(check_shape["unused_exceptions"](texts))) == len(others)
