"""Copies the docstrings of the compiled module into its stub, where editors look for them.

The bindings are their one source. `make format` runs this, and a test checks that it was run.
"""

import ast
import inspect
import re
from pathlib import Path

from plasmid import _native

STUB = Path(__file__).resolve().parent.parent / "python/plasmid/_native.pyi"
HEADER = "# The types of python/bindings. `make format` copies the docstrings from there.\n\n"


def docstring_of(member: object) -> str:
    """A binding's own words, without the signature that nanobind puts before them."""
    text = getattr(member, "fget", member).__doc__ or member.__doc__ or ""
    return inspect.cleandoc(re.sub(r"\A\w*\(.*\)( -> .*)?$", "", text, flags=re.M))


def document(body: list[ast.stmt], namespace: object) -> None:
    for node in body:
        if not isinstance(node, ast.ClassDef | ast.FunctionDef) or node.name.startswith("__"):
            continue
        member = getattr(namespace, node.name)
        members = [line for line in node.body if not isinstance(line, ast.Expr)]
        if isinstance(node, ast.ClassDef):
            document(members, member)
        if text := docstring_of(member):
            ending = "\n" if "\n" in text else ""
            node.body = [ast.Expr(ast.Constant(text + ending)), *members]
        else:
            node.body = members or [ast.Expr(ast.Constant(...))]


def documented(stub: str) -> ast.Module:
    tree = ast.parse(stub)
    document(tree.body, _native)
    return tree


if __name__ == "__main__":
    STUB.write_text(HEADER + ast.unparse(documented(STUB.read_text())))
