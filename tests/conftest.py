import signal


def pytest_configure():
    """Let subprocesses receive SIGINT, which a shell's background job inherits as ignored."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
