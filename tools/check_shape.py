"""Holds the shape of the code: the direction of includes, sizes, and one class to a name."""

import ast
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SOURCE_DIRECTORIES = ("include", "src", "c", "python", "tests", "tools", "bench", "examples")
MAX_FILE_LINES = 500
MAX_FUNCTION_LINES = 60

# These decide and do no I/O, so that the simulator can run them: no system calls, threads or
# unseeded randomness.
PURE_LAYERS = (
    *("store", "ownership/directory", "cluster/membership", "cluster", "cluster/detector"),
    *("catalog", "ownership/holder"),
    *("transfer/flow", "transfer/broadcast", "transfer/pull", "transfer/push", "replication"),
    *("transfer", "requests", "requests/owners", "requests/get", "requests/put", "jobs", "core"),
    "datasets/core",
)
IMPURE_HEADER = re.compile(r"sys/.*|netinet/.*|unistd\.h|fcntl\.h|thread|mutex|fstream|sodium\.h")
NODE_LAYERS = ("secure", "datasets/node", "node", "catalog/server")
CLIENT_LAYERS = ("client", "s3", "datasets/client", "client/archive")

# A layer is a folder of src/, less the folders in it that are layers too. It includes only itself
# and the layers before it. "plasmid" is include/plasmid.
LAYERS = ("plasmid", "base", "wire", *PURE_LAYERS, "os", *NODE_LAYERS, *CLIENT_LAYERS, "cli")
FORBIDDEN = {
    *(("os", layer) for layer in ("wire", *PURE_LAYERS)),
    *(
        (client, layer)
        for client in CLIENT_LAYERS
        for layer in (*PURE_LAYERS, *NODE_LAYERS)
        if layer != "ownership/directory"
    ),
}

# Each line is a layer, and a header of a later layer that it still includes. The list only shrinks.
UPWARD_INCLUDES = Path("tools/upward_includes.txt")
EXCEPTIONS = [tuple(line.split()) for line in (ROOT / UPWARD_INCLUDES).read_text().splitlines()]

INCLUDE = re.compile(r'^\s*#\s*include\s*["<]([^">]+)[">]', re.MULTILINE)
NOT_CODE = re.compile(
    r"""//[^\n]* | /\*.*?\*/ | R"(\w*)\(.*?\)\1" | "(?:\\.|[^"\\])*" | (?<!\w)'(?:\\.|[^'\\])+'""",
    re.DOTALL | re.VERBOSE,
)
OPENS_A_SCOPE = re.compile(r"\b(namespace|class|struct|union|enum|extern)\b[^()]*$")
NAMESPACE = re.compile(r"^namespace (\S+) {", re.MULTILINE)
CLASS = re.compile(r"^(?:class|struct) (\w+) [^;]*?{", re.MULTILINE)

Problem = tuple[int, str]  # A line number, and what is wrong there.


def line_of(text: str, offset: int) -> int:
    return text.count("\n", 0, offset) + 1


def layer_of_header(header: Path) -> str:
    folders = (str(folder) for folder in header.parents)
    return next((folder for folder in folders if folder in LAYERS), header.parts[0])


def layer_of(path: Path) -> str | None:
    return layer_of_header(Path(*path.parts[1:])) if path.parts[0] in ("include", "src") else None


def include_problems(layer: str, text: str) -> Iterator[Problem]:
    if layer not in LAYERS:
        yield 1, f"{layer} is not a known layer: give it a place in tools/check_shape.py"
        return
    for include in INCLUDE.finditer(text):
        header = include[1]
        target = layer_of_header(Path(header))
        is_later = target in LAYERS and LAYERS.index(target) > LAYERS.index(layer)
        points_up = is_later and (layer, header) not in EXCEPTIONS
        does_io = layer in PURE_LAYERS and IMPURE_HEADER.fullmatch(header)
        if points_up or does_io or (layer, target) in FORBIDDEN or ".." in header:
            yield line_of(text, include.start(1)), f"{layer} may not include {header}"


def cpp_functions(text: str) -> Iterator[tuple[int, int]]:
    """Gives the first and last line of every outermost block that is not a namespace or a type."""
    code = NOT_CODE.sub(lambda match: "\n" * match[0].count("\n"), text)
    depth = start = statement = 0
    for mark in re.finditer(r"[{};]", code):
        if mark[0] == "{" and depth > 0:
            depth += 1
        elif mark[0] == "{" and not OPENS_A_SCOPE.search(code[statement : mark.start()]):
            depth, start = 1, mark.start()
        elif mark[0] == "}" and depth > 0:
            depth -= 1
            if depth == 0:
                yield line_of(code, start), line_of(code, mark.start())
        statement = mark.end()


def python_functions(text: str) -> Iterator[tuple[int, int]]:
    for node in ast.walk(ast.parse(text)):
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
            yield node.lineno, node.end_lineno


def problems(path: Path, text: str) -> Iterator[Problem]:
    """Checks one file. `path` is relative to the root of the repository."""
    if (lines := len(text.splitlines())) > MAX_FILE_LINES:
        yield 1, f"the file has {lines} lines, and the limit is {MAX_FILE_LINES}"
    for first, last in python_functions(text) if path.suffix == ".py" else cpp_functions(text):
        if (lines := last - first + 1) > MAX_FUNCTION_LINES:
            yield first, f"the function has {lines} lines, and the limit is {MAX_FUNCTION_LINES}"
    if layer := layer_of(path):
        yield from include_problems(layer, text)


def namesakes(texts: dict[Path, str]) -> Iterator[tuple[Path, Problem]]:
    """Two classes of one name link without a word, and then one gets the other's functions."""
    homes: dict[tuple[str, str], Path] = {}
    for path, text in texts.items():
        if path.suffix != ".h" or not layer_of(path) or not (namespace := NAMESPACE.search(text)):
            continue
        for found in CLASS.finditer(text):
            if (home := homes.setdefault((namespace[1], found[1]), path)) != path:
                yield path, (line_of(text, found.start()), f"{home} has a {found[1]} too")


def unused_exceptions(texts: dict[Path, str]) -> Iterator[tuple[Path, Problem]]:
    used = {
        (layer_of(path), header) for path, text in texts.items() for header in INCLUDE.findall(text)
    }
    for line, exception in enumerate(EXCEPTIONS, 1):
        if exception not in used:
            yield UPWARD_INCLUDES, (line, "nothing needs this exception any more: delete it")


def main() -> int:
    texts = {
        path.relative_to(ROOT): path.read_text()
        for directory in SOURCE_DIRECTORIES
        for path in sorted((ROOT / directory).rglob("*"))
        if path.suffix in (".h", ".cc", ".py")
    }
    found = [(path, problem) for path, text in texts.items() for problem in problems(path, text)]
    found += namesakes(texts)
    found += unused_exceptions(texts)
    for path, (line, message) in found:
        print(f"{path}:{line}: {message}")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
