"""`python -m plasmid_bench`: the same as `plasmid bench`, for the Python of any build."""

import sys

from plasmid_bench import main

sys.exit(main(sys.argv[1:]))
