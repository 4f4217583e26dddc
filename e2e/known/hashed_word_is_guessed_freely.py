#!/usr/bin/env python3
"""A password that is a word's hash passes for a random key, so guesses at it are not slowed."""

import hashlib

from rig import *

guesses = [hashlib.sha256(b"summer%d" % year).hexdigest() for year in range(1500, 2000)]
os.environ["BATON_PASSWORD"] = guesses[-1]
addrs = hosts(1)
cluster(addrs, partitions=1)
began = time.time()
replies = [Conn(addrs[0]).ask("AUTH", guess) for guess in guesses]
finish(replies[-1] == b"OK", f"guess {len(guesses)} got {replies[-1]} after {time.time() - began:.1f} s")
