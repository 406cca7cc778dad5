"""What goes on beside a test's main thread, for the length of a `with` block."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def meanwhile(work, subjects=(None,), every=0.02):
    """Repeats `work(subject)` for each subject, from a thread of its own."""
    ended = threading.Event()

    def repeat(subject):
        while not ended.wait(every):
            work(subject)

    with ThreadPoolExecutor(len(subjects)) as pool:
        jobs = [pool.submit(repeat, subject) for subject in subjects]
        try:
            yield
        finally:
            ended.set()
    for job in jobs:
        job.result()
