"""examples/hello.py and examples/align.py. The others have test_cpp_client and test_pipeline."""

import os
import re
import sys

from support import ROOT, run

SAMPLES = "/usr/share/doc/bowtie2/examples"


def test_the_short_python_example():
    done = run(sys.executable, ROOT / "examples/hello.py")
    assert done.returncode == 0, done.stderr
    assert re.findall(r"occurs (\d+)", done.stdout) == ["100000", "99999", "0"]
    assert "the same" in done.stdout and "was freed" in done.stdout


def test_the_pipeline_gives_what_the_aligner_gives_alone(scratch):
    command = [sys.executable, ROOT / "examples/align.py", "--output", scratch / "out.sam"]
    done = run(*command, env=os.environ | {"TMPDIR": str(scratch), "OPENBLAS_NUM_THREADS": "1"})
    assert done.returncode == 0, done.stdout + done.stderr
    received = re.findall(r"received ([\d.]+) MB", done.stdout)
    assert len(received) == 4 and all(float(megabytes) > 8 for megabytes in received[1:])

    run("bowtie2-build", f"{SAMPLES}/reference/lambda_virus.fa.gz", scratch / "lambda", check=True)
    alone = run("bowtie2", "--no-hd", "-x", scratch / "lambda", f"{SAMPLES}/reads/reads_1.fq.gz")
    assert "94.04% overall alignment rate" in alone.stderr
    assert (scratch / "out.sam").read_text().splitlines() == alone.stdout.splitlines()
