"""The platform requirements of tests."""

import os
import sys

import pytest

requires_virtual_hosts = pytest.mark.skipif(
    sys.platform != "linux" or os.geteuid() != 0, reason="virtual hosts need root on Linux"
)
