"""The site that `make docs` builds with Sphinx.

Its source is the whole repository, so that one relative link works both here and on a git host.
"""

import hashlib
import re
import shutil
import subprocess
import sys
from pathlib import Path

import mermaidx
from docutils import nodes
from docutils.parsers.rst import Directive
from pygments.lexers import PythonLexer

ROOT = Path(__file__).resolve().parent.parent
READMES = ["examples", "tests/sim", "tests/fuzz", "bench/plasmid_bench/faults"]


def output_of(*arguments: str) -> str:
    program = Path(sys.executable).with_name("plasmid")
    return subprocess.check_output([program, *arguments], text=True)


project = "Plasmid"
release = output_of("--version").split()[-1]
extensions = ["autoapi.extension", "breathe", "myst_parser", "sphinx.ext.autodoc"]
root_doc = "README"
include_patterns = ["*.md", "docs/**", "journal/**", *(f"{folder}/README.md" for folder in READMES)]
default_role = "literal"
highlight_language = "none"
smartquotes = False

myst_heading_anchors = 6
myst_fence_as_directive = ["mermaid"]

autoapi_dirs = [ROOT / "python/plasmid"]
autoapi_file_patterns = ["*.pyi", "*.py"]
autoapi_generate_api_docs = False
autodoc_default_options = {"undoc-members": True, "member-order": "bysource"}
toc_object_entries_show_parents = "hide"

breathe_projects = {"plasmid": ROOT / "build/doxygen"}
breathe_default_project = "plasmid"
breathe_default_members = ("members", "undoc-members")

html_theme = "furo"
html_title = f"Plasmid {release}"
html_static_path = ["site.css"]
html_css_files = ["site.css"]
html_copy_source = False
html_show_copyright = False

SIDEBAR = {
    "Getting started": "docs/guide docs/pipelines docs/installing examples/README",
    "How-to guides": "docs/python docs/runtimes docs/datasets docs/jobs docs/durability "
    "docs/memory docs/catalog docs/operations docs/kubernetes docs/benchmarks",
    "Explanations": "docs/architecture docs/membership docs/failures docs/performance "
    "docs/testing journal/README",
    "Reference": "docs/guarantees docs/reference/python docs/reference/cpp "
    "docs/reference/command docs/protocol docs/queues docs/fault-test SECURITY",
    "Project": "CHANGELOG CONTRIBUTING",
}


class Mermaid(Directive):
    """Draws a diagram during the build, so a mistake in one fails it and pages need no script."""

    has_content = True

    def run(self) -> list[nodes.Node]:
        text = "\n".join(self.content)
        options = {"theme": "neutral", "config": {"sequence": {"mirrorActors": False}}}
        try:
            svg = mermaidx.render(text, **options).svg()
        except RuntimeError as error:
            raise self.error(str(error)) from error
        # Its styles select it by id, and a page may have several.
        name = "diagram-" + hashlib.sha256(text.encode()).hexdigest()[:8]
        html = f'<div class="diagram">{svg.replace("my-svg", name)}</div>'
        return [nodes.raw("", html, format="html")]


def sidebar() -> str:
    return "".join(
        f"\n```{{toctree}}\n:hidden:\n:caption: {caption}\n" + "\n".join(pages.split()) + "\n```\n"
        for caption, pages in SIDEBAR.items()
    )


def help_of_commands() -> str:
    usage = output_of("--help")
    return f"\n```text\n{usage}```\n" + "".join(
        f"\n## plasmid {command}\n```text\n{output_of(command, '--help')}```\n"
        for command in re.findall(r"^  (\w+)  ", usage, re.M)
    )


def prepare_page(app, name: str, source: list[str]) -> None:
    def unlink_directory(link: re.Match) -> str:  # A git host lists a directory. A site cannot.
        return link[1] if ((ROOT / name).parent / link[2]).is_dir() else link[0]

    source[0] = re.sub(r"\[([^\]]+)\]\(([\w./-]+)\)", unlink_directory, source[0])
    if name == root_doc:
        source[0] += sidebar()
    elif name == "docs/reference/command":
        source[0] += help_of_commands()
    elif name.startswith("journal/"):  # Its index leads to each entry, and search skips history.
        source[0] = "---\norphan: true\nno-search: true\n---\n" + source[0]
    elif name not in " ".join(SIDEBAR.values()).split():
        source[0] = "---\norphan: true\n---\n" + source[0]


def shorten_types(app, kind: str, name: str, member, options, *signature: str | None) -> tuple:
    """Writes `Iterable[Ref]` for `collections.abc.Iterable[plasmid._native.Ref]`."""
    modules = r"\b(?:(?:collections|abc|plasmid|_native|store|typing_extensions)\.)+"
    return tuple(part and re.sub(modules, "", part) for part in signature)


def add_index(app, exception: Exception | None) -> None:
    if exception is None:
        shutil.copy(app.outdir / f"{root_doc}.html", app.outdir / "index.html")


def setup(app) -> None:
    app.add_directive("mermaid", Mermaid)
    app.add_lexer("snakemake", PythonLexer)
    app.connect("source-read", prepare_page)
    app.connect("autodoc-process-signature", shorten_types)
    app.connect("build-finished", add_index)
