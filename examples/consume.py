"""Prints every change as a member of the consumer "audit". Usage: consume.py redis://GATEWAY"""
import json
import sys
import time

import redis

gateway = redis.Redis.from_url(sys.argv[1], socket_timeout=15)  # or it waits for good for a machine that was reset
cursor = "0"
while True:  # sending a batch's cursor back acknowledges the batch
    try:
        cursor, lines = gateway.execute_command("CHANGES.CONSUME", "audit", cursor)
    except redis.RedisError as error:  # a call is safe to repeat
        if type(error) not in (redis.ConnectionError, redis.TimeoutError) and "UNAVAILABLE" not in str(error):
            raise
        print("trying again:", error, file=sys.stderr)
        time.sleep(1)
        continue
    for line in lines:
        print(json.dumps(json.loads(line)) + "\n", end="", flush=True)  # one write, so that a kill tears no line
