"""RQ on default options, for queues_test.go. Each result is kept in a Redis stream, and awaited with XREAD BLOCK."""

import json
import os
import subprocess
import sys
import tempfile

from driver import serve
from redis import Redis
from rq import Queue, get_current_job

WORKERS = 4


def work(key: str) -> str:
    get_current_job().connection.incr("runs:" + key)
    return key


def main(options: str) -> None:
    url = "redis://" + json.loads(options)["addrs"][0]
    server = Redis.from_url(url)
    queue = Queue(connection=server)
    with tempfile.TemporaryFile() as troubles:
        worker = [sys.executable, "-m", "rq.cli", "worker", "--url", url, "--logging_level", "WARNING"]
        for _ in range(WORKERS):
            subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *worker],
                cwd=os.path.dirname(__file__),
                stdin=subprocess.DEVNULL,
                stdout=troubles,
                stderr=troubles,
            )

        def run_jobs(keys: list[str], **_: object) -> None:
            jobs = [queue.enqueue("queued.work", key) for key in keys]
            assert [job.latest_result(timeout=60).return_value for job in jobs] == keys
            assert [server.get("runs:" + key) for key in keys] == [b"1"] * len(keys)
            logged = os.pread(troubles.fileno(), 2000, 0)
            assert not logged, logged

        serve(run_jobs)


if __name__ == "__main__":
    main(sys.argv[1])
