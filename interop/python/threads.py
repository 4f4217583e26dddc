"""Has threads share a single-server client, while settings_test.go kills a node and restarts the gateway at this address."""

import sys
import threading
import time

import redis

THREADS = 8
host, port = sys.argv[1].split(":")
client = redis.Redis(host, int(port))
answered, failed = [0] * THREADS, [0] * THREADS
crossed: list[object] = []


def read(thread: int) -> None:
    key = f"thread{thread}"
    while True:
        try:
            if (value := client.get(key)) != key.encode():
                crossed.append((key, value))
            answered[thread] += 1
        except redis.RedisError:
            failed[thread] += 1


def await_rise(counts: list[int]) -> None:
    before, deadline = list(counts), time.monotonic() + 30
    while any(now < then + 100 for now, then in zip(counts, before, strict=True)):
        assert time.monotonic() < deadline, (answered, failed)
        time.sleep(0.01)


for thread in range(THREADS):
    client.set(f"thread{thread}", f"thread{thread}")
    threading.Thread(target=read, args=(thread,), daemon=True).start()
await_rise(answered)
for outcome in answered, failed, answered:  # of the test's steps
    print(flush=True)
    input()
    await_rise(outcome)
assert not crossed, crossed[:10]
