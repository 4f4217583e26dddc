"""Django's cache on default options, for applications_test.go. set_many is a transaction, and clear is FLUSHDB."""

import json
import sys
import threading

from django.conf import settings
from django.core.cache import cache
from driver import serve

url = "redis://" + json.loads(sys.argv[1])["addrs"][0]
settings.configure(CACHES={"default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": url}})
turn = threading.Lock()  # since each round clears the others' keys too


def fill_and_clear(keys: list[str], **_: object) -> None:
    values = {key: key for key in keys}
    with turn:
        assert cache.set_many(values, 60) == []
        assert cache.get_many(keys) == values
        cache.clear()
        assert cache.get_many(keys) == {}


serve(fill_and_clear)
