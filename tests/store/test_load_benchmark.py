"""The mock generators of benchmarks.store_load keep up with the interfaces of the stream code."""

import re
import subprocess
import sys
from pathlib import Path

PROGRAM = "from benchmarks import store_load; store_load.RAMP_S = 0; store_load.main()"


def test_small_load_has_no_error_and_bills_every_token(tmp_path):
    options = ["--stations=2", "--token-rate=40", "--duration-s=2", "--window-s=2", "--retention-s=60"]
    command = [sys.executable, "-c", PROGRAM, *options, "--preload", f"--store-directory={tmp_path}"]
    # The exit status also depends on the latency.
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert re.search(r" 0 errors, ([1-9]\d*) tokens sent\n\1 tokens billed", result.stdout), result
