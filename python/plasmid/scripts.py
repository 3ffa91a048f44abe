"""What can be foreseen of a command: its words, and those of the scripts that they name."""

import contextlib
import os
import re
import shutil
import stat

MOST_WORDS = 4000
MOST_SCRIPTS, LONGEST_SCRIPT = 32, 1 << 18
WORD = re.compile(r"[\w./~+@-]+")
VARIABLE = re.compile(r"\$\{?(\w+)\}?")
SUFFIXES = (".sh", ".py", ".pl", ".smk", ".mk")
# No mount can be hidden from these.
ONE_FILESYSTEM = re.compile(
    r"--one-file-system|\bfind\s[^;|&\n]*(?<!\S)-(?:xdev|mount)\b|\bismount\(|\bis_mount\("
    r"|(?<![\w.-])(?:cp|du|ncdu|rsync|tree)(?=\s)[^;|&\n]*\s-[a-zA-Z]*x"
)
INODES = re.compile(r"\bgit\s[^;|&\n]*\bdiff-(?:index|files)\b")  # Its other commands rehash.
LOCKS = re.compile(r"\b(?:flock|lockf)\b")
# As a command, and not as a word of a comment or of a path such as .snakemake/conda.
ENGINES = re.compile(
    r"(?:^|[;|&(]|\s-(?:\w*c|m)\s|\b(?:do|env|exec|nice|nohup|srun|then|time|timeout)\s)[ \t]*"
    r"(?:(?:[-\d]|[A-Za-z_]\w*=)\S*[ \t]+){0,16}(?:[\w./-]*/)?"
    r"([bg]?make|ninja|snakemake|rake|bpipe)(?![^\s;)&|])",
    re.MULTILINE,
)
# A script that is its own engine. Outside a test, -nt is a count of threads.
NEWER = re.compile(
    r"(?:(?<![^\s!(;&|])\[\[?|(?<![\w./-])test)\s[^]\n;&|]{0,200}\s(-nt|-ot)\s"
    r"|(?<![\w.-])(?:cp|rsync)(?=\s)[^;|&\n]{0,200}\s(--update|-[a-zA-Z]*u[a-zA-Z]*)(?![\w-])"
)


def why_not_to_mount(texts: list[str]) -> str | None:
    text = re.sub(r"""\\\n|["',\[\]]""", " ", "\n".join(texts))
    if found := ONE_FILESYSTEM.search(text):
        return f"`{' '.join(found[0].split())}` would pass over covered files"
    if found := INODES.search(text):
        return f"`{' '.join(found[0].split())}` would take covered files for changed ones"
    if found := LOCKS.search(text):
        return f"`{found[0]}` on a covered file would keep nobody out"
    if found := ENGINES.search(text):
        return f"`{found[1]}` could keep results of an old input: put `plasmid run` in its rules"
    if found := NEWER.search("\n".join(texts)):
        return f"`{found[1] or found[2]}` could keep results of an old input"
    return None


def with_its_scripts(command: list[str], inputs: list[str]) -> list[str]:
    """Not for a library: to read a file ends this process's locks on it."""
    unread = tuple(os.path.realpath(each) + "/" for each in inputs)
    texts = [" ".join(command)]
    seen: set[str] = set()
    for number, text in enumerate(texts):
        for word in words_of(text):
            if word in seen or len(seen) >= MOST_WORDS or len(texts) >= MOST_SCRIPTS:
                continue
            seen.add(word)
            path = os.path.expanduser(word)
            if (number == 0 or word.endswith(SUFFIXES)) and not os.path.exists(path):
                path = shutil.which(word) or path
            if not os.path.isfile(path):
                continue
            is_input = f"{os.path.realpath(path)}/".startswith(unread)  # One machine reads those.
            if (path.endswith(SUFFIXES) or not is_input) and (script := _text_of(path)):
                texts.append(script)
    return texts


def words_of(text: str) -> list[str]:
    return WORD.findall(VARIABLE.sub(lambda found: os.environ.get(found[1], found[0]), text))


def _text_of(path: str) -> str:
    with contextlib.suppress(OSError):
        status = os.stat(path)
        if stat.S_ISREG(status.st_mode) and status.st_blocks and status.st_size <= LONGEST_SCRIPT:
            with open(path, "rb") as file:
                data = file.read()
            if b"\0" not in data and max(map(len, data.split(b"\n"))) < 4096:
                return re.sub(r"(?m)^[ \t]*#.*", "", os.fsdecode(data))
    return ""
