"""Waiting for conditions on processes and files."""

import time

import psutil


def wait_until(predicate, timeout_s=300):
    """Return the first truthy result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"condition still false after {timeout_s} s"
        time.sleep(0.02)
    return result


def is_stopped(process):
    return process.status() == psutil.STATUS_STOPPED
