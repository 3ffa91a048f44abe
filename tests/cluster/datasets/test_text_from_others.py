"""Names, labels and keys that somebody else chose stay text."""

import pytest

import plasmid
from plasmid import datasets
from support import PROGRAM, run

ESCAPES = "\x1b]0;title\x07\x9b2J\n"


@pytest.fixture
def plasmid_run(cluster, scratch):
    socket = cluster.nodes[0].socket
    return lambda *words: run(PROGRAM, "run", "--socket", socket, *words, cwd=scratch)


@pytest.mark.parametrize("name", ["a$(touch ran)", "a`touch ran`", "a;touch ran", "a\ntouch ran"])
def test_a_stored_name_never_runs_as_code(plasmid_run, here, scratch, name):
    (scratch / name).write_text("GATTACA")
    given = "-i", f"F={datasets.put(here, scratch / name)}", "--"
    for script in ("cat {F}", 'cat "{F}"'):
        done = plasmid_run(*given, "sh", "-c", script)
        assert done.returncode == 125 and '"$F"' in done.stderr
    for command in (["sh", "-c", 'cat "$F"'], ["sh", "-c", 'cat "${F}"'], ["cat", "{F}"]):
        assert plasmid_run(*given, *command).stdout == "GATTACA"
    assert plasmid_run(*given, "printf", "%s", "--in={F}").stdout.endswith(f"/{name}")
    assert not (scratch / "ran").exists()


def test_a_plain_or_typed_name_may_be_in_a_script(plasmid_run, here, scratch):
    (scratch / "é_1.fq").write_text("GATTACA")
    here.put(b"GATTACA", job=here.job("cohort"), key="my reads/a")
    put = datasets.put(here, scratch / "é_1.fq")
    given = "-i", f"F={put}", "-s", "D=plasmid://cohort/my reads"
    assert plasmid_run(*given, "--", "sh", "-c", 'cat {F} "{D}/a"').stdout == "GATTACA" * 2


def test_errors_show_a_labels_and_a_keys_escapes_as_text(plasmid_run, here):
    job = here.job(ESCAPES)
    here.put(b"A", job=job, key=f"d/{ESCAPES}/../x")
    with pytest.raises(plasmid.Timeout) as raised:
        here.lookup(job, "absent", timeout=0)
    said = plasmid_run("-s", f"D=plasmid://{job.id}/d", "--", "true").stderr
    for text in (str(raised.value), said.removesuffix("\n")):
        assert text.isprintable() and "\\x1b]0;title" in text
