"""Files and directories as objects, for tools that open their inputs by path.

>>> ref = plasmid.files.put(store, "index/")
>>> with plasmid.files.paths(store, {"index": ref}) as paths:  # On any node.
...     subprocess.run(["bowtie2", "-x", paths["index"] / "genome", ...])
>>> plasmid.files.free(store, ref)

A file becomes an object of the kind 'file'. A directory becomes one of those for each file in it,
and a 'bundle', which is a small object that lists them by name.
"""

from plasmid.files.bundle import Bundle, free
from plasmid.files.opening import paths
from plasmid.files.saving import put

__all__ = ["Bundle", "free", "paths", "put"]
