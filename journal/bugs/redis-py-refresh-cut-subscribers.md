# The recommended settings made redis-py's subscribers miss messages

**Found by** an independent tester of direct clients (a model).

**How it showed.** On a healthy cluster, a subscriber with redis-py 7.4 silently reconnected 46 times in 12 s, and missed 4 messages.

**Cause.** The settings refresh the map twice a second. In that version a refresh marks every connection to the node that it asked for replacement.

**Fix.** The settings pass `disconnect_startup_nodes_pools=False` to every refresh, the library's own included, where the version has that argument. The tester's script then shows no renewal and no loss.

**Test.** The `refresh` check of `TestRedisPysSettingsKeepAPipelinesOrderAndAQuietSubscriber`, in `interop`.

**Cost.** An application must copy the settings again.
