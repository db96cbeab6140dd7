"""What a test needs of the machine. Each decorates a case or a class, and becomes a label in CTest."""


def quiet(test):
    """The test bounds real time, so it runs when few other tests do."""
    test.needs_quiet = True
    return test


def on_disk(test):
    """The test is about what a real file system does. Others keep their clusters in memory."""
    test.needs_disk = True
    return test
