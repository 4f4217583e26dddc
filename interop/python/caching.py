"""redis-py with its client-side cache, as docs/recipes.md has it, for drivers/process.go."""

import json
import sys
from typing import Any

import redis
from redis.cache import CacheConfig  # type: ignore[import]  # Debian's stubs predate the cache

host, port = json.loads(sys.argv[1])["addrs"][0].split(":")
options: dict[str, Any] = {"protocol": 3, "cache_config": CacheConfig(), "decode_responses": True}
client = redis.Redis(host, int(port), **options)
for line in sys.stdin:
    request = json.loads(line)
    try:
        answer = {"reply": client.get(request["keys"][0])}
    except redis.RedisError as error:
        answer = {"error": str(error)}
    print(json.dumps({"id": request["id"], **answer}), flush=True)
