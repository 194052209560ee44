"""Client libraries against Granite on real processes.

Set ORBITMESH_CLIENT_PYTHON to an interpreter that has requirements.txt installed.
"""

import os
import subprocess
from pathlib import Path

import pytest
from huggingface_hub import hf_hub_download

from tests.clients import jobs
from tests.support.cluster import RunningCluster

MODEL_ID = "ibm-granite/granite-3.1-1b-a400m-instruct"
CLIENT_PYTHON = os.environ.get("ORBITMESH_CLIENT_PYTHON")

pytestmark = [pytest.mark.skipif(not CLIENT_PYTHON, reason="downloads 2.7 GB"), pytest.mark.timeout(1800)]


@pytest.fixture(scope="module")
def station_url(tmp_path_factory):
    with RunningCluster(tmp_path_factory.mktemp("granite"), MODEL_ID, scenario="granite") as cluster:
        cluster.wait_until_ready()
        yield cluster.station_urls[0]


@pytest.mark.parametrize("name", jobs.JOBS)
def test_client_completes_its_job(station_url, name, tmp_path):
    tokenizer_directory = Path(hf_hub_download(MODEL_ID, "tokenizer.json")).parent
    command = [Path(CLIENT_PYTHON).absolute(), jobs.__file__, name, station_url, tokenizer_directory]
    assert subprocess.run(command, cwd=tmp_path).returncode == 0
