"""Celery on default options, for applications_test.go. A request fails unless a job for each of its keys runs once."""

import json
import logging
import os
import sys
import threading
import warnings

from celery import Celery
from driver import serve

url = "redis://" + json.loads(sys.argv[1])["addrs"][0]
app = Celery("jobs", broker=url, backend=url)
app.conf.worker_redirect_stdouts = False  # which carries the answers

done: set[str] = set()
troubles: list[str] = []


class Troubles(logging.Handler):
    """Keeps the errors that Celery logs and carries on from."""

    def emit(self, record: logging.LogRecord) -> None:
        troubles.append(self.format(record))


@app.task(name="work")
def work(key: str) -> str:
    if key in done:
        troubles.append(f"{key} ran twice")
    done.add(key)
    return key


def run_jobs(keys: list[str], **_: object) -> None:
    results = [work.delay(key) for key in keys]
    # The worker shares this process, which makes Celery think that a task is waiting for another.
    assert [result.get(disable_sync_subtasks=False) for result in results] == keys
    assert not troubles, troubles[0]


def answer_requests() -> None:
    serve(run_jobs)
    os._exit(0)


warnings.filterwarnings("ignore", "You're running the worker with superuser")
for library in ("celery", "kombu"):
    logging.getLogger(library).addHandler(Troubles(logging.WARNING))
threading.Thread(target=answer_requests).start()
app.worker_main(["--quiet", "worker", "--pool=solo"])
