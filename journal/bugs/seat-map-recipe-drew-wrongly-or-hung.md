# The cached seat map was drawn wrongly, or hung

**Found by** an independent tester of the recipes (a model).

**How it showed.** With node-redis, 15 free seats of 64 showed as sold. With redis-py, threads that shared a client hung after a sale, and a lone thread hung after an `UNAVAILABLE`.

**Cause.** node-redis decodes replies as UTF-8 unless told otherwise. redis-py 7.4 marks a cached read as under way. A read that finds the mark sends nothing and waits for a reply, and an error leaves the mark in place. Its threads hang with Redis too. The recipe's test had its own copy of the options, one thread, and ASCII values.

**Fix.** The recipe asks node-redis for buffers, and gives each thread its own redis-py client, with a timeout.

**Test.** `TestTheSeatMapRecipeGivesNodeRedisEveryBit` and `TestTheSeatMapRecipeHangsNoThreadOfRedisPy` run the page's own text.

**Cost.** After an error, redis-py's next read of that key can take the 3 s.
