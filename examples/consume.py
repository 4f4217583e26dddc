"""Prints every change as a member of the consumer "audit". Usage: consume.py redis://GATEWAY"""
import json
import sys

import redis

gateway = redis.Redis.from_url(sys.argv[1])
cursor = "0"
while True:  # sending a batch's cursor back acknowledges the batch
    cursor, lines = gateway.execute_command("CHANGES.CONSUME", "audit", cursor)
    for line in lines:
        print(json.dumps(json.loads(line)) + "\n", end="", flush=True)  # one write, so that a kill tears no line
