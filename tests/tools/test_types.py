"""The stubs are true of the compiled module, and all that is public says what it is for."""

import ast
import importlib
import inspect
import re
import runpy
from collections.abc import Iterator
from pathlib import Path

import pytest

from plasmid import Store, _native, aio, datasets

STUB = Path(__file__).resolve().parents[2] / "python/plasmid/_native.pyi"
PUBLIC_MODULES = [
    "plasmid",
    "plasmid.aio",
    "plasmid.dask",
    "plasmid.datasets",
    "plasmid.proxystore",
    "plasmid.values",
]

# Every object has these, so a stub need not list them.
IMPLIED = {*vars(object), "__dict__", "__module__", "__weakref__"} - {"__init__"}


def shape_of(function: ast.FunctionDef) -> str:
    """Its parameters with their defaults. The binding knows most of them only as objects."""
    for node in ast.walk(function.args):
        if isinstance(node, ast.arg):
            node.annotation = None
    return ast.unparse(function.args)


def stubbed(body: list[ast.stmt], prefix: str = "") -> Iterator[tuple[str, str | None]]:
    for node in body:
        if isinstance(node, ast.ClassDef):
            yield node.name, None
            yield from stubbed(node.body, f"{node.name}.")
        elif isinstance(node, ast.FunctionDef):
            is_property = "property" in map(ast.unparse, node.decorator_list)
            if node.name not in IMPLIED:
                yield prefix + node.name, None if is_property else shape_of(node)


def compiled(namespace: object, prefix: str = "") -> Iterator[tuple[str, str | None]]:
    for name, member in vars(namespace).items():
        if isinstance(member, type) and not prefix:
            yield name, None
            yield from compiled(member, f"{name}.")
        elif isinstance(member, property):
            yield prefix + name, None
        elif hasattr(member, "__nb_signature__") and name not in IMPLIED:
            ((text, _, defaults),) = member.__nb_signature__
            for number, default in enumerate(defaults or ()):
                text = text.replace(f"\\{number}", repr(default))
            text = re.sub(r" -> .*", "", text)
            yield prefix + name, shape_of(ast.parse(f"{text}: ...").body[0])


def test_the_stub_has_the_names_parameters_and_defaults_of_the_module():
    assert dict(stubbed(ast.parse(STUB.read_text()).body)) == dict(compiled(_native))


def test_the_stub_has_the_docstrings_of_the_module():
    """If not, run `make format`."""

    def docstrings(tree: ast.Module) -> list[str | None]:
        named = (n for n in ast.walk(tree) if isinstance(n, ast.ClassDef | ast.FunctionDef))
        return [(ast.get_docstring(node) or "").strip() for node in named]

    tool = runpy.run_path(STUB.parents[2] / "tools/stub_docstrings.py")
    found = docstrings(ast.parse(STUB.read_text()))
    assert found == docstrings(tool["documented"](STUB.read_text()))
    assert any(text.startswith("Copies a contiguous buffer") for text in found)


def test_a_timeout_is_never_keyword_only():
    sources = [STUB, *map(Path, map(inspect.getfile, (Store.put_value, aio, datasets)))]
    for source in sources:
        for node in ast.walk(ast.parse(source.read_text())):
            if isinstance(node, ast.arguments):
                assert "timeout" not in [argument.arg for argument in node.kwonlyargs], source


@pytest.mark.parametrize("name", PUBLIC_MODULES)
def test_all_that_is_public_has_a_docstring(name):
    module = importlib.import_module(name)
    public = {name: getattr(module, name) for name in module.__all__ if name != "__version__"}
    for name, kind in list(public.items()):
        ours = [c for c in getattr(kind, "__mro__", ()) if c.__module__.startswith("plasmid")]
        if name not in ("Worker", "Key"):  # Their members are Dask's, and a tuple's.
            public |= {
                f"{name}.{m}": getattr(kind, m) for c in ours for m in vars(c) if m[0] != "_"
            }
    for name, member in public.items():
        if callable(member) or isinstance(member, property):
            lines = (member.__doc__ or "").splitlines()  # A binding's begin with its signature.
            assert any(line and not re.match(r"\w*\(", line) for line in lines), name
