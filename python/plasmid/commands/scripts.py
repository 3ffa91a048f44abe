"""What can be foreseen of a command: its words, and those of the scripts that they name."""

import contextlib
import os
import re
import shutil
import stat

MOST_SCRIPTS, MOST_WORDS, LONGEST_SCRIPT = 32, 4000, 1 << 18
WORD = re.compile(r"[\w./~+@-]+")
VARIABLE = re.compile(r"\$\{?(\w+)\}?")
ENGINES = {"make": "GNUmakefile makefile Makefile", "snakemake": "Snakefile workflow/Snakefile"}
# No mount can be hidden from these.
ONE_FILESYSTEM = re.compile(
    r"--one-file-system|\bfind\s[^;|&\n]*(?<!\S)-(?:xdev|mount)\b|\bismount\(|\bis_mount\("
    r"|(?<![\w.-])(?:cp|du|ncdu|rsync|tree)(?=\s)[^;|&\n]*\s-[a-zA-Z]*x"
)


class Foreseen:
    def __init__(self, command: list[str], inputs: list[str]) -> None:
        self._inputs = tuple(os.path.abspath(each) + "/" for each in inputs)
        self.paths: list[str] = []
        self._texts = [" ".join(command)]
        seen: set[str] = set()
        for number, text in enumerate(self._texts):
            filled = VARIABLE.sub(lambda found: os.environ.get(found[1], found[0]), text)
            for word in WORD.findall(filled):
                if word not in seen and len(seen) < MOST_WORDS:
                    seen.add(word)
                    self._add(os.path.expanduser(word), is_typed=number == 0)

    def why_not_to_mount(self) -> str | None:
        text = re.sub(r"""\\\n|["',\[\]]""", " ", "\n".join(self._texts))
        if found := ONE_FILESYSTEM.search(text):
            return f"`{' '.join(found[0].split())}` would pass over covered files"
        hidden = set(os.getgroups()) - {os.getegid()} if os.geteuid() else set()
        if len(hidden) > 1 and "rsync" in text and os.environ.get("PLASMID_HIDE_GROUPS") != "1":
            return "`rsync` could not tell your groups apart in a user namespace"
        return None

    def _add(self, word: str, is_typed: bool) -> None:
        if is_typed and word in ENGINES:
            self._texts.append(ENGINES[word])
        exists = os.path.exists(word)
        is_input = (os.path.abspath(word) + "/").startswith(self._inputs)
        if is_input and os.path.isfile(word) and not word.endswith((".sh", ".py")):
            return  # Only one machine is to read it.
        if exists or (os.path.dirname(word).strip("/") and os.path.isdir(os.path.dirname(word))):
            self.paths.append(word)
        script = word if exists else is_typed and shutil.which(word)
        if script and len(self._texts) < MOST_SCRIPTS and (text := _text_of(script)):
            self._texts.append(text)


def _text_of(path: str) -> str:
    with contextlib.suppress(OSError):
        status = os.stat(path)
        if stat.S_ISREG(status.st_mode) and status.st_blocks and status.st_size <= LONGEST_SCRIPT:
            with open(path, "rb") as file:
                data = file.read()
            if b"\0" not in data and max(map(len, data.split(b"\n"))) < 4096:
                return os.fsdecode(data)
    return ""
