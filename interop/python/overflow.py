"""Django's cache on default options, for eviction_test.go. Each request caches a page of 20 kB under each of its keys."""

import json
import sys

from django.conf import settings
from django.core.cache import cache
from driver import serve

url = "redis://" + json.loads(sys.argv[1])["addrs"][0]
settings.configure(CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": url}})


def cache_pages(keys: list[str], **_: object) -> None:
    pages = {key: key.ljust(20_000) for key in keys}
    cache.set(keys[0], pages[keys[0]])
    assert cache.set_many({key: pages[key] for key in keys[1:]}) == []
    assert cache.get_many(keys).items() <= pages.items()


serve(cache_pages)
