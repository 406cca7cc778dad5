from known.marks import BugShown


def pytest_configure(config):
    config.addinivalue_line("markers", "takes(seconds): about how long the test takes")
    config.addinivalue_line("markers", "simulated: gives the same verdict on any machine, so CI runs it")


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: -sum(mark.args[0] for mark in item.iter_markers("takes")))


def pytest_runtest_makereport(call):
    """pytest says nothing of how an expected failure came about."""
    if call.excinfo and call.excinfo.errisinstance(BugShown):
        print(f"\nThe bug showed: {call.excinfo.value}")
