# A pipeline that published crashed a starting node

**Found by** an independent tester of odd input (a model), at 4f054195.

**How it showed.** A client sent `MULTI`, `PUBLISH`, `EXEC` and then a script with a key to a node that had no map yet. The node panicked, at 15 of 15 starts. The transaction alone got `UNKNOWN`, where a bare `PUBLISH` got `UNAVAILABLE`.

**Cause.** A job without keys ran with no map, and its reply was held for its messages. The code that orders a later job behind held replies takes the map for granted.

**Fix.** A job without keys that may publish waits for the map, as `PUBLISH` does.

**Test.** `TestAPipelineThatPublishesIsAnsweredByANodeWithNoMap`.
