# Letting rueidis connect without letting it cache

Baton sends no invalidations, so no client may cache a value. But rueidis and valkey-go send `CLIENT TRACKING ON OPTIN` as they connect, and give up if it fails.

`OPTIN` tracks nothing until `CLIENT CACHING YES` asks for the next read. The first idea was to accept the one and refuse the other. The source of rueidis 1.0.80
shows that this is not enough. `DoCache` sends `CLIENT CACHING YES`, `MULTI`, `PTTL`, the read and `EXEC` in one write, never looks at the first reply, and caches
whatever `EXEC` returns. With a static time to live it sends just the read behind the request, and caches that.

So the refusal also covers what follows: the next read, or each read of the next transaction, which aborts it. Against the real client with default options, plain
commands worked, and `DoCache` returned "client-side caching is not supported" twice in a row, with no cache hit.

The other honest answer is to serve the read and push an invalidation right behind it. `DoCache` would then work, and always miss. It was not built: it needs push
messages ordered with replies that wait for a commit, and it would hide from the application that its cache does nothing.
