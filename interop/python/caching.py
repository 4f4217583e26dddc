"""redis-py with its client-side cache, as docs/recipes.md has it, for drivers/process.go."""

import json
import sys

import redis
from redis.cache import CacheConfig

host, port = json.loads(sys.argv[1])["addrs"][0].split(":")
client = redis.Redis(host, int(port), protocol=3, cache_config=CacheConfig(), decode_responses=True)
for line in sys.stdin:
    request = json.loads(line)
    try:
        answer = {"reply": client.get(request["keys"][0])}
    except redis.RedisError as error:
        answer = {"error": str(error)}
    print(json.dumps({"id": request["id"], **answer}), flush=True)
