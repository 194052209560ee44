"""Runs the test process from source, so that tests can patch methods. Clusters that it starts are compiled.

ORBITMESH_INTERPRETED=0 runs the test process compiled too.
"""

import importlib
import os
from unittest.mock import patch

with patch.dict(os.environ, ORBITMESH_INTERPRETED=os.environ.get("ORBITMESH_INTERPRETED", "1")):
    importlib.import_module("orbitmesh")
